package dev.tidemark.core.catalog.collection;

import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the place of a compaction's outputs in a collection of an own engine.
 *
 * <p>Such an engine knows which of two segments is newer only by their {@link Segment#change}. An
 * output with its compaction's own number would bring back the rows that a later seal had hidden.
 * So it takes a number from its inputs, which must be neighbours in their shard's order.
 *
 * <p>The inputs are all in current, or all in one waiting seal. The outputs then take their place
 * in that seal, and the inputs are never served. That is how a writer withdraws a file that its
 * engine refuses. See {@code OpaqueCompactionTest}.
 */
public final class OpaqueCompaction {
  private final Set<Long> inputs;
  private final Optional<Waiting.Seal> seal;

  /** The numbers of the inputs of each shard. */
  private final Map<ShardSet, LongSummaryStatistics> runs = new HashMap<>();

  /** The segments that a version may have beside the outputs, but for those of later seals. */
  private final Map<ShardSet, List<Segment>> others = new HashMap<>();

  public OpaqueCompaction(CollectionState state, List<Change.Input> named) {
    inputs = named.stream().map(Change.Input::segment).collect(Collectors.toSet());
    seal = sealWith(state, named);
    // Waiting compactions enter in any order, so both their inputs and their outputs count.
    Stream<Piece> served =
        Stream.concat(
            state.current().pieces().stream(),
            state.waiting().stream()
                .filter(it -> it instanceof Waiting.Compaction c && !c.inputs().equals(named))
                .flatMap(it -> it.pieces().stream()));
    seal.map(it -> it.pieces().stream()).orElse(served).forEach(this::note);
  }

  private void note(Piece piece) {
    if (inputs.contains(piece.id())) {
      runs.computeIfAbsent(piece.shards(), _ -> new LongSummaryStatistics())
          .accept(piece.segment().change());
    } else {
      others.computeIfAbsent(piece.shards(), _ -> new ArrayList<>()).add(piece.segment());
    }
  }

  /** The waiting seal from which a change takes segments, if it is such a compaction. */
  public static Optional<Waiting.Seal> sealAmendedBy(CollectionState state, Change change) {
    return state.spec().opaque() && change instanceof Change.Compact compact
        ? sealWith(state, compact.inputs())
        : Optional.empty();
  }

  private static Optional<Waiting.Seal> sealWith(CollectionState state, List<Change.Input> inputs) {
    var named = Set.copyOf(inputs);
    for (Waiting change : state.waiting()) {
      long found =
          change.pieces().stream()
              .filter(piece -> named.contains(new Change.Input(piece.id(), piece.shards())))
              .count();
      if (change instanceof Waiting.Seal seal && found > 0 && found == inputs.size()) {
        return Optional.of(seal);
      }
    }
    return Optional.empty();
  }

  /** A segment that would change places with some of the inputs' rows, if there is one. */
  public Optional<Segment> inTheWayOf(List<Content> outputs) {
    return outputs.stream().map(Content::shards).distinct().flatMap(this::inTheWay).findFirst();
  }

  /**
   * Whether an output would join rows of a seal that a copy can still withdraw with other rows. The
   * withdrawal would then take served rows with it ({@code OpaqueHistoryTest}).
   */
  public boolean mixesAWaitingSealInto(List<Content> outputs) {
    return !sealsMixedInto(outputs).isEmpty();
  }

  private List<Long> sealsMixedInto(List<Content> outputs) {
    List<LongSummaryStatistics> joined =
        outputs.stream()
            .flatMap(output -> Stream.ofNullable(runs.get(output.shards())))
            .filter(run -> run.getMin() < run.getMax())
            .toList();
    return seal.map(Waiting.Seal::transfer).map(Transfer::withdrawable).orElse(List.of()).stream()
        .filter(it -> joined.stream().anyMatch(run -> run.getMin() <= it && it <= run.getMax()))
        .toList();
  }

  private Stream<Segment> inTheWay(ShardSet shard) {
    LongSummaryStatistics run = runOf(shard);
    long number = numberFor(shard);
    return othersOf(shard)
        .filter(
            other ->
                (run.getMin() < other.change() && number >= other.change())
                    || (run.getMax() > other.change() && number <= other.change()));
  }

  /**
   * The newest input's number. If another segment of that input's seal stays behind, it must go on
   * hiding the older inputs' rows, so the outputs go just below it.
   */
  private long numberFor(ShardSet shard) {
    LongSummaryStatistics run = runOf(shard);
    boolean shared = othersOf(shard).anyMatch(other -> other.change() == run.getMax());
    return shared && run.getMin() < run.getMax() ? run.getMax() - 1 : run.getMax();
  }

  private LongSummaryStatistics runOf(ShardSet shard) {
    return Objects.requireNonNull(runs.get(shard), "an output's shard has an input");
  }

  private Stream<Segment> othersOf(ShardSet shard) {
    return others.getOrDefault(shard, List.of()).stream();
  }

  /** The waiting changes, once the compaction that is the last of them is in its place. */
  public static List<Waiting> positioned(CollectionState state) {
    var waiting = new ArrayList<>(state.waiting());
    var saved = (Waiting.Compaction) waiting.removeLast();
    var compaction = new OpaqueCompaction(state, saved.inputs());
    List<Segment> outputs = saved.outputs().stream().map(compaction::numbered).toList();
    List<Long> mixed = compaction.sealsMixedInto(outputs.stream().map(Segment::content).toList());
    compaction.seal.ifPresentOrElse(
        seal ->
            waiting.set(waiting.indexOf(seal), compaction.amended(seal, outputs).keeping(mixed)),
        () ->
            waiting.add(
                new Waiting.Compaction(
                    saved.number(), saved.inputs(), outputs, saved.external(), 0)));
    return waiting;
  }

  private Segment numbered(Segment output) {
    long number = numberFor(output.content().shards());
    return new Segment(output.id(), number, output.origin(), output.content());
  }

  private Waiting.Seal amended(Waiting.Seal old, List<Segment> outputs) {
    List<Segment> segments =
        Stream.concat(
                old.segments().stream().filter(it -> !inputs.contains(it.id())), outputs.stream())
            .toList();
    return old.with(segments, old.alterations());
  }
}
