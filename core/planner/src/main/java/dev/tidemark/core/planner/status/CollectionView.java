package dev.tidemark.core.planner.status;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Sources;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.protocol.SliceRows;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Copy;
import dev.tidemark.model.Index;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Residency;
import dev.tidemark.model.Segment;
import dev.tidemark.model.Served;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.CollectionStatus.CopyStatus;
import dev.tidemark.model.status.CollectionSummary;
import dev.tidemark.model.status.Problem;
import dev.tidemark.model.status.RecentFreshness;
import dev.tidemark.model.status.State;
import dev.tidemark.model.status.Target;
import dev.tidemark.model.status.Wait;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that status says of one collection, as it was at one moment. It is immutable, so any thread
 * may read it. Taking it costs in proportion to the copies, and reading it to the segments.
 *
 * @param waits the most serious first
 * @param entries the URLs of those that can answer now
 * @param crowded whether some shard has two copies on one machine or in one zone
 */
public record CollectionView(
    CollectionState catalog,
    Served served,
    State state,
    @Nullable Wait blocked,
    List<Wait> waits,
    List<Problem> problems,
    long lagMs,
    List<CopyStatus> copies,
    List<Copy> inSync,
    List<String> entries,
    List<SliceRows> rows,
    long tailBytes,
    boolean crowded,
    long ignoredLines) {

  static CollectionView ofDormant(CollectionState state) {
    return new CollectionView(
        state,
        state.served(),
        State.ASLEEP,
        null,
        List.of(),
        List.of(),
        0,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        state.tail().log().charge(),
        false,
        0);
  }

  public boolean isDraft() {
    return catalog.draft() != null;
  }

  /** Whether it is asleep on no node, and has nothing wrong. Only a listing reads those. */
  boolean isQuiet() {
    return !isDraft() && state == State.ASLEEP && copies.isEmpty() && problems.isEmpty();
  }

  /** The charge of current and the tail on its copies that are up. */
  long memoryBytes() {
    long bytes = 0;
    for (CopyStatus copy : copies) {
      if (copy.state() != CollectionStatus.CopyState.DOWN) {
        bytes += tailBytes * copy.shards().size() / catalog.spec().shards();
        bytes +=
            catalog.current().piecesOf(copy.shards()).stream()
                .mapToLong(piece -> piece.content().charge())
                .sum();
      }
    }
    return bytes;
  }

  public CollectionSummary summary() {
    CollectionSpec spec = catalog.spec();
    return new CollectionSummary(
        spec.name(),
        spec.shards(),
        spec.copies(),
        Target.of(served),
        catalog.next() == null ? null : Target.of(catalog.newest()),
        catalog.counters().seal(),
        state,
        blocked,
        lagMs,
        catalog.current().all().segments(),
        catalog.current().all().charge() + tailBytes,
        spec.quotaBytes(),
        problems,
        RecentFreshness.NONE,
        null,
        ignoredLines,
        spec.onDemand() ? Residency.ON_DEMAND : Residency.MEMORY);
  }

  public CollectionStatus status() {
    CollectionSummary line = summary();
    CollectionSpec spec = catalog.spec();
    return new CollectionStatus(
            spec.name(),
            spec.id(),
            spec.shards(),
            spec.copies(),
            spec.fields(),
            spec.indexes(),
            line.current(),
            line.next(),
            line.saved(),
            state,
            blocked,
            lagMs,
            line.segments(),
            line.bytes(),
            waits,
            retained(),
            (int) indexes().filter(index -> !spec.wants(index)).count(),
            copies,
            entries,
            ignoredLines,
            line.residency(),
            catalog.tail().log().rows())
        .withRows(
            catalog.isWhole(catalog.current()) ? SliceRows.total(catalog.current(), rows) : null)
        .withHealth(spec.quotaBytes(), problems)
        .withSources(Sources.positions(catalog.sources()), Sources.historyOf(catalog));
  }

  /** Current goes by the number that its answers have. */
  private List<Long> retained() {

    return catalog.versions().stream()
        .map(each -> each.number() == served.base() ? served.version() : each.number())
        .sorted()
        .toList();
  }

  /** Those of current, and those that waiting changes would bring into it. */
  private Stream<Index> indexes() {
    Stream<Segment> segments =
        Stream.concat(
            catalog.current().pieces().stream().map(Piece::segment),
            catalog.waiting().stream().flatMap(change -> change.added().stream()));
    Stream<Index> swapped =
        catalog.waiting().stream()
            .flatMap(
                change ->
                    change instanceof Waiting.Swap swap ? Stream.of(swap.index()) : Stream.empty());
    return Stream.concat(
        segments.flatMap(segment -> segment.content().indexes().stream()), swapped);
  }

  ShardSet shardsOn(String node) {
    return Copy.shardsOf(
        catalog.placement().all().stream().filter(copy -> copy.node().equals(node)).toList());
  }
}
