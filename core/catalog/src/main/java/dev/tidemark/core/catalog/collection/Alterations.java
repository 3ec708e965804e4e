package dev.tidemark.core.catalog.collection;

import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.Reindex;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which segments of an opaque collection a new seal may remove, or give other indexes.
 *
 * <p>Seals enter in order, so one may alter whatever the seals before it leave. Compactions and
 * swaps enter in any order. One that passed a seal would take a segment from under it, and bring
 * back the rows that the seal removed. So no segment waits for both kinds at once ({@code
 * OpaqueCompactionTest}).
 */
public final class Alterations {
  public static final String BEING_REPLACED =
      "all of its rows are being replaced, by a publish or a rollback";

  private final CollectionState state;
  private final Version sealed;

  public Alterations(CollectionState state) {
    this.state = state;
    List<Waiting> seals = state.waiting().stream().filter(Waiting.Seal.class::isInstance).toList();
    sealed = Step.from(state.current(), 0, seals).version();
  }

  /** Current with every waiting seal. */
  public Version sealed() {
    return sealed;
  }

  /** The ids of the older segments that a pipeline's change names. */
  public static List<Long> namedBy(Change change) {
    return switch (change) {
      case Change.Seal seal ->
          Stream.concat(seal.remove().stream(), seal.reindex().stream().map(Reindex::segment))
              .toList();
      case Change.Compact compact -> compact.inputs().stream().map(Change.Input::segment).toList();
      case Change.Swap swap -> List.of(swap.segment());
      case Change.Withdraw _, Change.Fold _, Change.Flush _ -> List.of();
    };
  }

  /** The same of all the waiting seals. */
  public static Set<Long> waitingIn(CollectionState state) {
    return state.waiting().stream()
        .flatMap(change -> change.alterations().stream())
        .map(Alteration::segment)
        .collect(Collectors.toSet());
  }

  /** The same change, for segments that have other ids. */
  public static Change renamed(Change change, UnaryOperator<Long> id) {
    return switch (change) {
      case Change.Seal seal ->
          new Change.Seal(
              seal.segments(),
              seal.remove().stream().map(id).toList(),
              seal.reindex().stream()
                  .map(it -> new Reindex(id.apply(it.segment()), it.add(), it.remove()))
                  .toList());
      case Change.Compact compact ->
          new Change.Compact(
              compact.inputs().stream()
                  .map(it -> new Change.Input(id.apply(it.segment()), it.shards()))
                  .toList(),
              compact.outputs(),
              compact.gather());
      case Change.Swap swap -> new Change.Swap(id.apply(swap.segment()), swap.index());
      case Change.Withdraw _, Change.Fold _, Change.Flush _ -> change;
    };
  }

  /**
   * The seal that fills an opaque draft, if it waits. That may be for good, for a bad file in it,
   * so its segments can be changed as served ones can ({@code RefusedFilesTest}).
   */
  private static Optional<Waiting.Seal> fillingOf(CollectionState state) {
    return state.sinceFork().filter(_ -> state.spec().opaque()).map(_ -> state.opening());
  }

  /** That seal, if the change is a swap of one of its segments. The index goes straight into it. */
  public static Optional<Waiting.Seal> fillingSwappedBy(CollectionState state, Change change) {
    return fillingOf(state)
        .filter(
            seal ->
                change instanceof Change.Swap swap
                    && seal.segments().stream().anyMatch(it -> it.id() == swap.segment()));
  }

  /** Why the seal cannot be saved now, if it cannot. */
  public Optional<String> obstacleTo(Change.Seal seal) {
    if (state.opening() != null && fillingOf(state).isEmpty()) {
      return Optional.of(BEING_REPLACED);
    }
    Set<Long> taken = state.takenByCompactions().keySet();
    Set<Long> swapped =
        state.waiting().stream()
            .filter(Waiting.Swap.class::isInstance)
            .map(it -> ((Waiting.Swap) it).segment())
            .collect(Collectors.toSet());
    for (long id : namedBy(seal)) {
      if (sealed.piece(id).isEmpty() || taken.contains(id)) {
        return Optional.of("segment " + id + " is gone, or is part of a compaction that waits");
      }
      if (swapped.contains(id)) {
        return Optional.of("segment " + id + " waits for a swap");
      }
    }
    for (Reindex reindex : seal.reindex()) {
      Content content = sealed.piece(reindex.segment()).orElseThrow().content();
      for (String name : reindex.remove()) {
        if (content.index(name).isEmpty()) {
          return Optional.of("segment " + reindex.segment() + " has no index " + name);
        }
      }
    }
    return Optional.empty();
  }

  /** Those of a seal that has no obstacle. */
  public static List<Alteration> of(CollectionState state, Change.Seal seal) {
    if (!seal.alters()) {
      return List.of();
    }
    var rules = new Alterations(state);
    return Stream.concat(
            seal.remove().stream().map(id -> new Alteration(id, rules.shardsOf(id), null)),
            seal.reindex().stream()
                .map(it -> new Alteration(it.segment(), rules.shardsOf(it.segment()), it)))
        .toList();
  }

  private ShardSet shardsOf(long segment) {
    return sealed.piece(segment).orElseThrow().shards();
  }

  /**
   * All that such a seal needs room for, with each index of an older segment as if it were a
   * segment. What it removes is freed only once it is served, and so makes none of that room.
   */
  public static List<Content> loadedFor(CollectionState state, Change.Seal seal) {
    var contents = new ArrayList<>(seal.segments());
    for (Alteration each : of(state, seal)) {
      each.objects()
          .forEach(index -> contents.add(new Content(each.shards(), 0, 0, index, List.of())));
    }
    return contents;
  }
}
