package dev.tidemark.core.planner.draft;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.ChangesSinceFork;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Draft;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.model.Change;
import dev.tidemark.model.StoredObject;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Gives an opaque draft its collection's changes that name older segments, with their positions.
 * Only a copy that follows has the collection's files in their order, so any other misses them.
 */
record OpaqueMirror(CollectionRuntime draft) {

  /** Takes or misses the change that led the collection from {@code before} to {@code after}. */
  void take(CollectionState before, Change change, CollectionState after) {
    if (kind().mirrors() && repeat(before, change, after)) {
      followPositionsOf(after);
      return;
    }
    followPositionsOf(before);
    String what =
        switch (change) {
          case Change.Seal _ -> "seal that removes or reindexes";
          case Change.Withdraw _ -> "withdrawal";
          default -> "compaction or swap";
        };
    CarryOver.miss(draft, "a pipeline's %s, change %d".formatted(what, after.counters().change()));
  }

  private boolean repeat(CollectionState before, Change change, CollectionState after) {
    discardSuperseded(before, after);
    var twins = new Replacements(before, draft.state());
    Optional<Change> own = twins.inDraft(change);
    if (own.isEmpty() && twins.isMoot(change)) {
      return true;
    }
    if (own.isEmpty() && twins.hasSavedAllNamedBy(change)) {
      // It is only slower than its collection. A publish got 409 for that (OpaqueHistoryTest).
      draft
          .unloaded()
          .skipFollowed(
              before.waiting().stream()
                  .filter(Waiting.Seal.class::isInstance)
                  .flatMap(it -> it.objects().stream())
                  .collect(Collectors.toSet()));
      own = new Replacements(before, draft.state()).inDraft(change);
    }
    Boolean external = change instanceof Change.Compact ? true : null;
    own.ifPresent(
        it ->
            draft.save(
                new CatalogRecord.Saved(
                    draft.name(), it, List.of(), 0, List.of(), Map.of(), external)));
    return own.isPresent();
  }

  /** A bad compaction or swap that has given way in the collection gives way here too. */
  private void discardSuperseded(CollectionState before, CollectionState after) {
    Set<Long> left = after.waiting().stream().map(Waiting::number).collect(Collectors.toSet());
    Set<StoredObject> gone =
        before.waiting().stream()
            .filter(it -> !left.contains(it.number()))
            .flatMap(it -> it.objects().stream())
            .collect(Collectors.toSet());
    draft.state().waiting().stream()
        .filter(
            it -> !(it instanceof Waiting.Seal) && it.objects().stream().anyMatch(gone::contains))
        .forEach(draft.losses()::discard);
  }

  /** To be called only with a state of the collection whose every change the draft has. */
  void followPositionsOf(CollectionState collection) {
    if (hasOtherPositionsThan(collection)) {
      draft
          .replicas()
          .record(new CatalogRecord.FollowedPositions(draft.name(), collection.sources()));
    }
  }

  /** A publish that discards changes gives the collection the draft's positions. */
  void updatePositions(CollectionState collection) {
    if (kind().takesWritesOf(collection)) {
      followPositionsOf(collection);
    }
  }

  private boolean hasOtherPositionsThan(CollectionState collection) {
    ChangesSinceFork sinceFork = kind().sinceFork();
    return kind().mirrors()
        && sinceFork != null
        && !followed(collection, sinceFork).equals(followed(draft.state(), sinceFork));
  }

  private static Map<String, Long> followed(CollectionState state, ChangesSinceFork sinceFork) {
    var positions = new HashMap<>(state.sources());
    sinceFork.ownSources().forEach(positions::remove);
    return positions;
  }

  private Draft kind() {
    return Objects.requireNonNull(draft.state().draft());
  }
}
