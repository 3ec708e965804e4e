package dev.tidemark.core.planner;

import dev.tidemark.core.catalog.ChangeRules;
import dev.tidemark.core.catalog.Waiting;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Copy;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says which compactions one collection needs. Its segments are in two tiers:
 *
 * <ul>
 *   <li>The <em>fresh</em> tier is small seals. They are <em>gathered</em> into a few segments that
 *       span all shards, so a search pays for a handful however often rows are written.
 *   <li>The <em>base</em> tier is about one segment for each <em>group</em>: a run of shards that
 *       is on the same nodes and small enough, or one larger shard.
 * </ul>
 *
 * A segment that is <em>due</em> is merged into the base tier, one group at a time.
 */
final class Compactions {
  /** The fresh tier is drained at this fraction of the collection. */
  private static final int FRESH_SHARE = 24;

  private static final long MIN_FRESH_BYTES = 256 << 10;

  /** A job that reads no more rows than this is quick. */
  static final int QUICK_ROWS = 5_000;

  /** A gather takes any segment of up to this many rows. */
  private static final int TINY_ROWS = 512;

  /** A job takes a segment that is not due only if it is at most this many times the rest. */
  private static final int GATHER_RATIO = 4;

  private static final int MERGE_RATIO = 32;
  private static final int MAX_GATHERS = 2;

  private final Plan plan;
  private final PlannerSettings settings;
  private final BuildRules rules;
  private final List<Piece> pieces;
  private final boolean tight;
  private final Headroom headroom;
  private final boolean starved;
  private final long freshLimit;

  /** The shards that running and waiting compactions have taken from each segment. */
  private final Map<Long, ShardSet> taken;

  /** The base tier, by shard. */
  private final List<List<Piece>> base = new ArrayList<>();

  private ShardSet merging = ShardSet.EMPTY;
  private int gathers;

  Compactions(Plan plan, PlannerSettings settings, BuildRules rules) {
    this.plan = plan;
    this.settings = settings;
    this.rules = rules;
    pieces = plan.state.current().pieces();
    tight = plan.holders.values().stream().anyMatch(holder -> holder.node.ledger.tight());
    headroom = new Headroom(plan);
    starved = headroom.starved();
    long limit =
        Math.min(
            rules.maxSpanningBytes(),
            Math.max(MIN_FRESH_BYTES, bytes(pieces, plan.allShards()) / FRESH_SHARE));
    freshLimit = tight ? limit / 4 : limit;
    for (int shard = 0; shard < plan.state.spec().shards(); shard++) {
      base.add(new ArrayList<>(2));
    }
    for (Piece piece : pieces) {
      ShardSet shards = isBase(piece) ? piece.shards() : ShardSet.EMPTY;
      for (int shard = shards.first(); shard >= 0; shard = shards.next(shard + 1)) {
        base.get(shard).add(piece);
      }
    }
    taken = ChangeRules.taken(plan.state);
    for (Waiting change : plan.state.waiting()) {
      // One that cannot fit must not keep another from making the room.
      boolean stuck =
          plan.shortage != null && plan.shortage.lasting() && !plan.ticket(change).reserved;
      if (change instanceof Waiting.Compaction waiting
          && !stuck
          && waiting.outputs().stream()
              .noneMatch(output -> output.origin() == Segment.Origin.GATHER)) {
        waiting.inputs().forEach(input -> merging = merging.union(input.shards()));
      }
    }
    for (Job job : plan.jobs.values()) {
      if (job instanceof Job.Compact running) {
        gathers += running.gather() ? 1 : 0;
        for (Piece input : running.inputs()) {
          taken.merge(input.id(), input.shards(), ShardSet::union);
          merging = running.gather() ? merging : merging.union(input.shards());
        }
      }
    }
    startDrainIfFull();
  }

  /** The compactions that could start now, the most urgent first. */
  Stream<Job> wanted() {
    List<Piece> due = pieces.stream().filter(this::isDue).toList();
    Stream<Job> merges =
        due.isEmpty()
            ? Stream.empty()
            : groups().stream().flatMap(group -> merge(group, due).stream());
    return Stream.concat(gather().stream(), merges);
  }

  /** Whether a compaction is about to rewrite the piece, indexes and all. */
  boolean willRewrite(Piece piece) {
    return taken.containsKey(piece.id()) || isDue(piece);
  }

  private List<Piece> gatherable() {
    return pieces.stream().filter(piece -> !isBase(piece) && !willRewrite(piece)).toList();
  }

  private void startDrainIfFull() {
    List<Piece> fresh = gatherable();
    if (bytes(fresh, plan.allShards()) > freshLimit) {
      plan.drainThrough =
          fresh.stream().mapToLong(piece -> piece.segment().change()).max().orElseThrow();
    }
  }

  private Optional<Job> gather() {
    var inputs = new ArrayList<Piece>();
    long rows = 0;
    long bytes = 0;
    for (Piece piece :
        gatherable().stream().sorted(Comparator.comparingInt(Compactions::rows)).toList()) {
      bytes += length(piece);
      if (starved
          ? bytes <= rules.maxSpanningBytes()
          : rows(piece) <= Math.max(TINY_ROWS, GATHER_RATIO * rows)) {
        inputs.add(piece);
        rows += rows(piece);
      }
    }
    boolean worthIt =
        gathers < MAX_GATHERS && inputs.size() >= (tight ? 2 : Math.max(2, settings.gatherAt()));
    return worthIt
        ? Optional.of(new Job.Compact(rules, inputs, null, true, true))
        : Optional.empty();
  }

  private Optional<Job> merge(ShardSet group, List<Piece> due) {
    if (group.intersects(merging)
        || due.stream()
            .noneMatch(piece -> piece.shards().intersects(group) && isFree(piece, group))) {
      return Optional.empty();
    }
    Set<Long> dueIds = due.stream().map(Piece::id).collect(Collectors.toSet());
    var all = new ArrayList<>(plan.state.current().piecesOf(group));
    all.sort(
        Comparator.comparing((Piece piece) -> !dueIds.contains(piece.id()))
            .thenComparingLong(this::liveBytes));
    boolean alone =
        all.stream().anyMatch(piece -> headroom.gainsFrom(piece) && isFree(piece, group));
    int started = 0;
    long startedCharge = 0;
    var inputs = new ArrayList<Piece>();
    var context = new ArrayList<Piece>();
    long bytes = 0;
    for (Piece piece : all) {
      boolean wanted =
          dueIds.contains(piece.id())
              || (isBase(piece)
                  && liveBytes(piece) <= Math.max(MIN_FRESH_BYTES, MERGE_RATIO * bytes));
      if (wanted
          && isFree(piece, group)
          && Headroom.starts(plan.state.current().piece(piece.id()).orElseThrow())) {
        startedCharge += piece.content().charge();
        wanted = !alone && headroom.allows(++started, startedCharge);
      }
      if (wanted
          && isFree(piece, group)
          && (inputs.isEmpty() || bytes + liveBytes(piece) <= rules.maxSegmentBytes() * 7 / 8)) {
        inputs.add(piece);
        bytes += liveBytes(piece);
      } else {
        context.add(piece);
      }
    }
    boolean quick = all.stream().mapToLong(Compactions::rows).sum() <= QUICK_ROWS;
    return Optional.of(new Job.Compact(rules, inputs, context, false, quick));
  }

  private boolean isFree(Piece piece, ShardSet group) {
    return !taken.getOrDefault(piece.id(), ShardSet.EMPTY).intersects(group);
  }

  private boolean isBase(Piece piece) {
    return piece.segment().origin() == Segment.Origin.COMPACT
        || (piece.content().shards().size() == 1 && isLarge(piece));
  }

  private boolean isLarge(Piece piece) {
    return length(piece) > freshLimit;
  }

  private boolean isDue(Piece piece) {
    if (starved && Headroom.starts(piece)) {
      return false;
    }
    Segment segment = piece.segment();
    boolean begun = !piece.shards().equals(piece.content().shards());
    if (begun || headroom.gainsFrom(piece) || segment.change() <= plan.state.counters().rewrite()) {
      return true;
    }
    if (!isBase(piece)) {
      return isLarge(piece) || segment.change() <= plan.drainThrough;
    }
    int hidden = plan.waste.getOrDefault(piece.id(), 0);
    return (hidden > 0 && hidden >= rows(piece) / (tight ? 32 : 5))
        || (segment.origin() != Segment.Origin.COMPACT && fitsWithNeighbour(piece))
        || lacksGraph(piece)
        || (isMostlyDeletes(piece) && mayDropDeletes(piece));
  }

  /**
   * Deletes can go once the rows that they hide have, so try whenever those were rewritten. What
   * made a compaction keep them is older than its output, and trying again changes nothing while
   * that stays.
   */
  private boolean mayDropDeletes(Piece piece) {
    List<Piece> hiddenIn = neighbours(piece).filter(other -> !isMostlyDeletes(other)).toList();
    boolean tried =
        piece.segment().origin() == Segment.Origin.COMPACT
            && pieces.stream()
                .anyMatch(
                    other -> other.id() < piece.id() && other.shards().intersects(piece.shards()));
    return (hiddenIn.isEmpty() && !tried)
        || hiddenIn.stream().anyMatch(other -> other.segment().change() > piece.segment().change());
  }

  /** {@code piece} has one shard. */
  private boolean fitsWithNeighbour(Piece piece) {
    for (Piece other : base.get(piece.shards().first())) {
      if (other.id() != piece.id()
          && length(piece) + length(other) <= rules.maxSegmentBytes() * 7 / 8) {
        return true;
      }
    }
    return false;
  }

  private Stream<Piece> neighbours(Piece piece) {
    return piece.shards().stream()
        .mapToObj(base::get)
        .flatMap(List::stream)
        .filter(other -> other.id() != piece.id());
  }

  /** A seal's vectors have no graph, which would keep its writer waiting. A compaction's do. */
  private static boolean lacksGraph(Piece piece) {
    return piece.segment().origin() != Segment.Origin.COMPACT
        && piece.content().indexes().stream()
            .anyMatch(index -> index.settings() instanceof IndexSettings.Vector);
  }

  private static boolean isMostlyDeletes(Piece piece) {
    return piece.content().deleteCount() > rows(piece) / 5;
  }

  private List<ShardSet> groups() {
    var groups = new ArrayList<ShardSet>();
    List<Copy> serving = plan.state.placement().serving();
    int shards = plan.state.spec().shards();
    long[] bytesOf = new long[shards];
    for (Piece piece : pieces) {
      long each = length(piece) / piece.content().shards().size();
      ShardSet read = piece.shards();
      for (int shard = read.first(); shard >= 0; shard = read.next(shard + 1)) {
        bytesOf[shard] += each;
      }
    }
    int from = 0;
    for (int shard = 1; shard <= shards; shard++) {
      int at = shard;
      if (at == shards
          || serving.stream()
              .anyMatch(copy -> copy.shards().contains(at) != copy.shards().contains(at - 1))) {
        halve(from, at, bytesOf, groups);
        from = at;
      }
    }
    return groups;
  }

  private void halve(int from, int to, long[] bytesOf, List<ShardSet> groups) {
    ShardSet run = ShardSet.range(from, to);
    if (to - from == 1
        || Arrays.stream(bytesOf, from, to).sum()
            < Math.min(settings.spanBytes(), rules.maxSpanningBytes())) {
      groups.add(run);
    } else {
      halve(from, (from + to) / 2, bytesOf, groups);
      halve((from + to) / 2, to, bytesOf, groups);
    }
  }

  /** The bytes that belong to {@code shards}, taking a spanning segment's rows as evenly spread. */
  private static long bytes(List<Piece> pieces, ShardSet shards) {
    long bytes = 0;
    for (Piece piece : pieces) {
      bytes +=
          length(piece)
              * piece.shards().intersection(shards).size()
              / piece.content().shards().size();
    }
    return bytes;
  }

  private long liveBytes(Piece piece) {
    double hidden = (double) plan.waste.getOrDefault(piece.id(), 0) / Math.max(1, rows(piece));
    return (long) (bytes(List.of(piece), piece.shards()) * (1 - hidden));
  }

  private static long length(Piece piece) {
    long length = piece.content().rows().length();
    for (Index index : piece.content().indexes()) {
      length += index.object().length();
    }
    return length;
  }

  private static int rows(Piece piece) {
    return piece.content().rowCount();
  }
}
