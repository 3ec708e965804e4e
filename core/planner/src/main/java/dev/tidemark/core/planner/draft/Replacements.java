package dev.tidemark.core.planner.draft;

import dev.tidemark.core.catalog.ChangeRules;
import dev.tidemark.core.catalog.collection.Alterations;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Draft;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.catalog.collection.Step;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.catalog.collection.Withdrawal;
import dev.tidemark.model.Change;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.Version;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds what a pipeline's change of a collection's segments is in a draft that shares its files.
 */
record Replacements(CollectionState collection, CollectionState draft) {
  /** No segment has this id. */
  private static final long NO_TWIN = 0;

  /**
   * What makes two segments the same. Swaps enter in any order, and so may leave indexes in any.
   */
  private record Twin(ShardSet shards, Set<StoredObject> objects) {
    static Twin of(Piece piece) {
      return new Twin(piece.shards(), Set.copyOf(piece.content().objects()));
    }
  }

  /**
   * Empty unless the draft has all the change's inputs just as the collection did, replaces none,
   * has none of its own segments between them, and could be given the change now.
   */
  Optional<Change> inDraft(Change change) {
    return change instanceof Change.Withdraw(long seal)
        ? ofWithdrawn(Withdrawal.of(collection, seal).orElseThrow())
        : renamed(change).filter(this::isAllowed);
  }

  /**
   * Whether the draft has saved each segment that a change names, however much of that it serves.
   */
  boolean hasSavedAllNamedBy(Change change) {
    Set<Twin> saved =
        SavedRows.asVersion(draft).pieces().stream().map(Twin::of).collect(Collectors.toSet());
    Version named = nameable(collection);
    return !(change instanceof Change.Withdraw)
        && Alterations.namedBy(change).stream()
            .allMatch(id -> saved.contains(Twin.of(named.piece(id).orElseThrow())));
  }

  /**
   * A swap goes with a segment that is being compacted, which the draft may have done already. The
   * withdrawal of an empty seal only moves positions.
   */
  boolean isMoot(Change change) {
    if (change instanceof Change.Withdraw(long number)) {
      Waiting.Seal seal = Withdrawal.of(collection, number).orElseThrow().from();
      return seal.segments().isEmpty() && seal.alterations().isEmpty();
    }
    return change instanceof Change.Swap swap
        && collection.takenByCompactions().containsKey(swap.segment());
  }

  private Optional<Change> renamed(Change change) {
    var ids = new HashMap<Twin, Long>();
    nameable(draft)
        .pieces()
        .forEach(piece -> ids.merge(Twin.of(piece), piece.id(), (_, _) -> NO_TWIN));
    Version named = nameable(collection);
    return Optional.of(
            Alterations.renamed(
                change, id -> ids.getOrDefault(Twin.of(named.piece(id).orElseThrow()), NO_TWIN)))
        .filter(own -> !Alterations.namedBy(own).contains(NO_TWIN));
  }

  /** The segments that a change can name, with the indexes that have been saved for them. */
  private static Version nameable(CollectionState state) {
    List<Waiting> changes =
        state.waiting().stream().filter(it -> !(it instanceof Waiting.Compaction)).toList();
    return Step.from(state.current(), 0, changes).version();
  }

  private boolean isAllowed(Change own) {
    try {
      ChangeRules.checkShared(draft, own);
      return draft.waiting().size() < Draft.MAX_WAITING;
    } catch (TidemarkException _) {
      return false;
    }
  }

  /** A copy that was made while the seal waited has its alterations for good. */
  private Optional<Change> ofWithdrawn(Withdrawal withdrawal) {
    List<StoredObject> objects = withdrawal.objects();
    return objects.stream()
        .findFirst()
        .flatMap(any -> Withdrawal.of(draft, any))
        .filter(Withdrawal::isWhole)
        .filter(twin -> twin.objects().equals(objects) && twin.builtOnBy(draft).isEmpty())
        .filter(twin -> twin.from().alterations().size() == withdrawal.from().alterations().size())
        .map(twin -> new Change.Withdraw(twin.number()));
  }
}
