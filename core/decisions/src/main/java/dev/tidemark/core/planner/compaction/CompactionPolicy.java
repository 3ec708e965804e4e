package dev.tidemark.core.planner.compaction;

import dev.tidemark.core.planner.memory.Ledger;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The one compaction policy: a pure function from a collection's segments to the runs to rewrite.
 * It weighs the bytes that a rewrite gains against those that it spends.
 *
 * <p>Segments are sorted into buckets. The <em>fresh</em> bucket has the small seals, whatever
 * their shards. Each of the {@link Groups} has another. Within a bucket, smallest first, a run is:
 *
 * <ol>
 *   <li>a segment that is <em>due</em>, with all that are smaller. It is due if a user has ordered
 *       that, if its hidden rows and idle deletes are worth the {@link Pressure}'s price, or if it
 *       is too large for its nodes' slots; or
 *   <li>a full tier: many segments of about one size, so that a row is rewritten only a few times
 *       however fast rows arrive; or
 *   <li>eagerly, as many of the smallest as come to a good deal more than the largest of them. No
 *       byte is then rewritten again until its segment has grown by as much.
 * </ol>
 *
 * A run of the fresh bucket becomes one segment. Once that bucket is large, it is split by group,
 * or by a coarser {@link Cut} where the nodes lack the room for that.
 */
final class CompactionPolicy {
  /** Segments of up to this length count as being of one size. */
  private static final long TINY_BYTES = 128 << 10;

  /** With tiers of so many segments, an imported row is compacted about twice. */
  private static final int TIER = 32;

  /** A backlog is cut into runs of this many segments, so that all workers share it. */
  private static final int MAX_INPUTS = 64;

  /** The segments of a tier are at most this many times its smallest. */
  private static final int TIER_RATIO = 4;

  /** An eager run comes to this many times its largest segment, in a group and when fresh. */
  private static final double GROUP_GROWTH = 1.5;

  private static final int FRESH_GROWTH = 4;

  /** Seals that are in the log share one upload with at least this many others. */
  private static final int LOGGED_RUN = 16;

  /** Fresh vectors are scanned, so they are split at this share of their collection. */
  private static final int UNREFINED_SHARE = 16;

  /**
   * Writers wait once fresh segments take this many steps of a node's ledger. A shard can move only
   * with all of them, and a full node has no room to split them (MemoryTest).
   */
  private static final int FRESH_STEPS = 4;

  private final Situation now;
  private final Pressure pressure;
  private final Set<Long> taken;
  private final Map<Long, ReplicaReport.Waste> waste;
  private final Map<Long, Cut> finest;
  private final Predicate<Piece> rewrittenInVain;
  private final List<Piece> pieces;
  private final List<ShardSet> nodeRuns;
  private final List<ShardSet> groups;
  private final long freshLimit;
  private final long maxRunBytes;
  private final List<Run> runs = new ArrayList<>();
  private int debt;

  /**
   * Chooses the runs.
   *
   * @param taken the segments that a job or a waiting change has already
   * @param finest for the segments whose last rewrite found no room, the finest cut left to try
   * @param rewrittenInVain whether a job made a segment from one that was just the same
   */
  CompactionPolicy(
      Situation now,
      Set<Long> taken,
      Map<Long, ReplicaReport.Waste> waste,
      Map<Long, Cut> finest,
      Predicate<Piece> rewrittenInVain) {
    this.rewrittenInVain = rewrittenInVain;
    this.now = now;
    this.taken = taken;
    this.waste = waste;
    this.finest = finest;
    pressure = now.conditions().pressure();
    pieces = now.state().current().rowPieces();
    nodeRuns = Groups.byNodes(now.state());
    groups = Groups.bySize(nodeRuns, pieces, now.rules().maxSpanningBytes());
    maxRunBytes = maxRunBytes(now.rules().maxSegmentBytes());
    freshLimit = freshLimit();

    var fresh = new ArrayList<Piece>();
    var buckets = new LinkedHashMap<ShardSet, List<Piece>>();
    for (Piece piece : pieces) {
      ShardSet home = homeOf(piece);
      (home == null ? fresh : buckets.computeIfAbsent(home, _ -> new ArrayList<>())).add(piece);
    }
    // A group that has since been halved keeps a segment or two, as splitting them would only add
    // objects. More would keep its shards from moving apart.
    buckets.forEach(
        (shards, bucket) -> {
          if (bucket.size() > 2 && length(bucket) > maxRunBytes && !groups.contains(shards)) {
            bucket.removeIf(piece -> canSplit(List.of(piece)) && fresh.add(piece));
          }
        });
    if (!fresh.isEmpty() && canSplit(fresh)) {
      long over = Math.max(0, length(fresh) - freshLimit);
      debt +=
          (int) (Compaction.MAX_DEBT * over / Math.max(1, FRESH_STEPS * now.step() - freshLimit));
    }
    choose(fresh, true);
    // The groups would otherwise be rewritten twice: now, and with their part of the fresh bucket.
    if (pressure.isTight()
        || fresh.stream().noneMatch(piece -> isOrdered(piece) && canSplit(List.of(piece)))) {
      buckets.values().forEach(bucket -> choose(bucket, false));
    }
    runs.sort(Comparator.comparing(Run::minor).thenComparingDouble(Run::gain).reversed());
  }

  /** A run's rows are a little less than the largest segment, which is charged more than that. */
  static long maxRunBytes(long maxSegmentBytes) {
    return maxSegmentBytes * 7 / 8;
  }

  /**
   * Fresh rows are split once they are about as much of the collection as waste may be. Their parts
   * then reach each group when it is about due anyway.
   */
  private long freshLimit() {
    boolean unrefined =
        now.state().spec().indexes().values().stream().anyMatch(IndexSettings::refinedByCompaction);
    int share = Math.clamp(pressure.bytesPerByteFreed(), unrefined ? UNREFINED_SHARE : 0, 64);
    long most = Math.min(now.step(), FRESH_GROWTH * now.rules().maxSpanningBytes());
    return Math.min(most, Math.max(2 * TINY_BYTES, length(pieces) / share))
        / (pressure.isTight() ? 4 : 1);
  }

  /** The runs that could start now, those with the best yield first. No two share a segment. */
  List<Run> runs() {
    return runs;
  }

  /** How many more segments there are than compaction would leave if it kept up. */
  int debt() {
    return debt;
  }

  /** The shards of a piece's bucket, or null for the fresh one. */
  private @Nullable ShardSet homeOf(Piece piece) {
    Segment.Origin origin = piece.segment().origin();
    boolean compacted = origin == Segment.Origin.COMPACT;
    if (origin == Segment.Origin.GATHER
        || !piece.shards().equals(piece.content().shards())
        || (!compacted && (length(piece) <= TINY_BYTES || piece.content().loggedBytes() > 0))) {
      return null;
    }
    ShardSet group = containing(groups, piece);
    return group != null
        ? group
        : compacted && containing(nodeRuns, piece) != null ? piece.shards() : null;
  }

  private static @Nullable ShardSet containing(List<ShardSet> sets, Piece piece) {
    for (ShardSet set : sets) {
      if (set.containsAll(piece.shards())) {
        return set;
      }
    }
    return null;
  }

  private void choose(List<Piece> bucket, boolean fresh) {
    if (bucket.size() == 1 && !fresh && !isDue(bucket.getFirst(), false)) {
      return;
    }
    int small =
        (int) bucket.stream().filter(piece -> length(piece) <= maxRunBytes / TIER_RATIO).count();
    debt += Math.max(0, small - (fresh ? 0 : 2 * TIER));
    var free = new ArrayList<>(bucket);
    boolean busy = free.removeIf(piece -> taken.contains(piece.id()));
    free.removeIf(piece -> finest.get(piece.id()) == Cut.NEVER && !isOrdered(piece));
    free.sort(Comparator.comparingLong(this::liveBytes));
    if (fresh) {
      takeTiers(free, true);
    }
    for (Piece piece : List.copyOf(free.reversed())) {
      if (isDue(piece, fresh) && free.remove(piece)) {
        add(withSmaller(piece, free, fresh), fresh, false);
        busy = true;
      }
    }
    if (!fresh) {
      busy |= takeTiers(free, false);
    }
    if (fresh && !busy && splitIfLarge(free)) {
      return;
    }
    if (fresh || !busy) {
      takeEagerly(free, fresh);
    }
  }

  /** Says whether it found any. */
  private boolean takeTiers(List<Piece> free, boolean fresh) {
    int before = runs.size();
    for (int from = 0; from < free.size(); ) {
      long largest = TIER_RATIO * Math.max(TINY_BYTES / TIER_RATIO, liveBytes(free.get(from)));
      long bytes = 0;
      int to = from;
      boolean full = false;
      while (to < free.size() && liveBytes(free.get(to)) <= largest && !full) {
        bytes += liveBytes(free.get(to));
        full = bytes > maxRunBytes || to - from == MAX_INPUTS;
        to += full ? 0 : 1;
      }
      List<Piece> tier = free.subList(from, to);
      // A full fresh run is split once whenever that is, so waiting gains nothing.
      int least = !full ? TIER : fresh ? 2 : TIER_RATIO;
      if (tier.size() >= least && add(List.copyOf(tier), fresh, false)) {
        tier.clear();
      } else {
        from = Math.max(to, from + 1);
      }
    }
    return runs.size() > before;
  }

  /** What nodes have built from patches counts as fresh, since a split is what settles those. */
  private boolean splitIfLarge(List<Piece> free) {
    boolean edits = free.stream().anyMatch(piece -> piece.content().editCount() > 0);
    if (length(free) + (edits ? now.conditions().patchedBytes() : 0) <= freshLimit) {
      return false;
    }
    var splittable = new ArrayList<>(free.stream().filter(it -> canSplit(List.of(it))).toList());
    if (splittable.isEmpty()) {
      return false;
    }
    List<Piece> run = withSmaller(splittable.removeLast(), splittable, true);
    split(canSplit(run) ? run : run.subList(0, 1), !edits && length(free) <= maxRunBytes);
    return true;
  }

  private void takeEagerly(List<Piece> free, boolean fresh) {
    long most = fresh ? now.rules().maxSpanningBytes() : maxRunBytes;
    double growth = fresh && !pressure.isTight() ? FRESH_GROWTH : GROUP_GROWTH;
    if (!fresh && pressure.equals(Pressure.DEMAND)) {
      growth = 1; // Each segment has its overhead, and waste that is too little to be reported.
    }
    long bytes = 0;
    int count = 0;
    for (int at = 0; at < Math.min(free.size(), MAX_INPUTS); at++) {
      long largest = liveBytes(free.get(at));
      bytes += largest;
      if (bytes <= most && (largest <= TINY_BYTES || bytes >= growth * largest)) {
        count = at + 1;
      }
    }
    List<Piece> run = List.copyOf(free.subList(0, count));
    boolean logged = run.stream().anyMatch(piece -> piece.content().loggedBytes() > 0);
    if (count >= (!fresh || pressure.isTight() ? 2 : logged ? LOGGED_RUN : FRESH_GROWTH)) {
      add(run, fresh, true);
    }
  }

  /** Starts a run with one piece, and moves to it the smaller ones of {@code free} that fit. */
  private List<Piece> withSmaller(Piece first, List<Piece> free, boolean fresh) {
    long most = fresh && !canSplit(List.of(first)) ? now.rules().maxSpanningBytes() : maxRunBytes;
    long largest = Math.max(TINY_BYTES, liveBytes(first));
    var run = new ArrayList<>(List.of(first));
    long bytes = liveBytes(first);
    while (!free.isEmpty() && run.size() < MAX_INPUTS) {
      long next = liveBytes(free.getFirst());
      if (next > largest || bytes + next > most) {
        break;
      }
      run.add(free.removeFirst());
      bytes += next;
    }
    return run;
  }

  /** Says whether the run is one that can be done. */
  private boolean add(List<Piece> inputs, boolean fresh, boolean eager) {
    ShardSet shards = inputs.stream().map(Piece::shards).reduce(ShardSet.EMPTY, ShardSet::union);
    boolean due = inputs.stream().anyMatch(piece -> isOrdered(piece) || isWasteful(piece, fresh));
    Segment first = inputs.getFirst().segment();
    boolean redone =
        first.origin() != Segment.Origin.SEAL
            && inputs.stream().allMatch(piece -> piece.segment().change() == first.change());
    long freed = inputs.stream().mapToLong(this::hiddenBytes).sum();
    if (redone && inputs.stream().noneMatch(piece -> isDue(piece, fresh))) {
      return false; // A job has cut these itself. It would do so again, for ever.
    } else if (inputs.stream().anyMatch(this::isOversize)) {
      // No finer than need be, since each segment has its overhead and the nodes may be full.
      List<ShardSet> parts = Groups.bySize(nodeRuns, inputs, 2 * maxRunBytes);
      runs.add(Run.split(inputs, parts.stream().filter(shards::intersects).toList(), false));
    } else if (!fresh) {
      long dirty = freed + inputs.stream().mapToLong(CompactionPolicy::unresolvedBytes).sum();
      Run merge = Run.merge(inputs, shards, eager);
      boolean cleans = due || dirty * TIER >= length(inputs) || pressure.equals(Pressure.DEMAND);
      runs.add(cleans ? merge.cleaning(freed) : merge);
    } else if ((due || length(inputs) > Math.min(freshLimit, now.rules().maxSpanningBytes()))
        && canSplit(inputs)) {
      split(inputs, eager);
    } else if (due || inputs.size() == 1 || length(inputs) <= now.rules().maxSpanningBytes()) {
      Run minor = Run.gather(inputs, shards, eager);
      runs.add(due ? minor.cleaning(freed) : minor);
    } else {
      return false;
    }
    return true;
  }

  private void split(List<Piece> inputs, boolean eager) {
    runs.add(Run.split(inputs, partsOf(inputs), eager));
  }

  private boolean canSplit(List<Piece> inputs) {
    return !partsOf(inputs).isEmpty();
  }

  /** The finest cut for which there may be room, or none if the inputs must stay fresh. */
  private List<ShardSet> partsOf(List<Piece> inputs) {
    ShardSet shards = ShardSet.EMPTY;
    Cut cut = Cut.BY_GROUP;
    for (Piece piece : inputs) {
      shards = shards.union(piece.shards());
      Cut its = finest.getOrDefault(piece.id(), Cut.BY_GROUP);
      cut = its.compareTo(cut) > 0 ? its : cut;
    }
    List<ShardSet> byGroup = groups.stream().filter(shards::intersects).toList();
    long overhead = inputs.getFirst().content().charge() - length(inputs.getFirst());
    if (groups.size() == 1 || (cut == Cut.BY_GROUP && byGroup.size() * overhead <= now.room())) {
      return byGroup;
    }
    boolean straddles = inputs.stream().anyMatch(piece -> containing(nodeRuns, piece) == null);
    return straddles && cut.compareTo(Cut.WHOLE) < 0
        ? nodeRuns.stream().filter(shards::intersects).toList()
        : List.of();
  }

  private boolean isDue(Piece piece, boolean fresh) {
    return isOrdered(piece)
        || isWasteful(piece, fresh)
        || isOversize(piece)
        || (fresh
            ? now.conditions().logDue() && piece.content().loggedBytes() > 0
            : isUnrefined(piece));
  }

  boolean isOrdered(Piece piece) {
    return piece.segment().change() <= now.state().counters().rewrite();
  }

  /** A segment from the days of a larger budget enlarges its nodes' slots, and moves only whole. */
  boolean isOversize(Piece piece) {
    return Ledger.isOversize(
            piece.content().charge(), Math.max(now.step(), now.rules().maxSegmentBytes()))
        && piece.content().rowCount() > 1
        && !rewrittenInVain.test(piece);
  }

  private boolean isWasteful(Piece piece, boolean fresh) {
    if (fresh
        && ((!pressure.isTight() && canSplit(List.of(piece)))
            || length(piece) <= TINY_BYTES / TIER_RATIO)) {
      return false; // It is soon rewritten anyway.
    }
    // Until a job has resolved an edit, every node works its row out on the heap.
    return (!fresh && piece.content().editCount() > 0)
        || pressure.isWorth(hiddenBytes(piece) + idleDeleteBytes(piece), length(piece));
  }

  /**
   * About what a piece's deletes which hide nothing come to. Each of the others hides a row of
   * another segment, and nodes report those once they are a thirty-second of it.
   */
  private long idleDeleteBytes(Piece piece) {
    long idle =
        now.conditions().reported() && !rewrittenInVain.test(piece)
            ? piece.content().deleteCount()
            : 0;
    for (Iterator<Piece> others = pieces.iterator(); idle > 0 && others.hasNext(); ) {
      Piece other = others.next();
      if (other.id() != piece.id() && other.shards().intersects(piece.shards())) {
        ReplicaReport.Waste its = waste.get(other.id());
        int rows = other.content().rowCount() - other.content().deleteCount();
        idle -= (its == null ? 0 : its.hiddenRows()) + rows / ReplicaReport.Waste.STEPS;
      }
    }
    return piece.content().lengthOf((int) Math.max(0, idle));
  }

  /** A seal's index may be a quick one, which keeps its writer waiting less. */
  private static boolean isUnrefined(Piece piece) {
    return piece.segment().origin() != Segment.Origin.COMPACT
        && piece.content().indexes().stream()
            .anyMatch(index -> index.settings().refinedByCompaction());
  }

  /** Its rows that stand for a change to rows elsewhere. */
  private static long unresolvedBytes(Piece piece) {
    return piece.content().lengthOf(piece.content().deleteCount() + piece.content().editCount());
  }

  private long hiddenBytes(Piece piece) {
    ReplicaReport.Waste its = waste.get(piece.id());
    return its == null ? 0 : Math.min(its.hiddenBytes(), length(piece));
  }

  /** What a piece adds to a run's output. A split drops no row that is hidden from outside it. */
  private long liveBytes(Piece piece) {
    return length(piece) - (homeOf(piece) == null ? 0 : hiddenBytes(piece));
  }

  static long length(List<Piece> pieces) {
    long length = 0;
    for (Piece piece : pieces) {
      length += length(piece);
    }
    return length;
  }

  static long length(Piece piece) {
    long length = piece.content().rows().length();
    for (Index index : piece.content().indexes()) {
      length += index.object().length();
    }
    return length;
  }
}
