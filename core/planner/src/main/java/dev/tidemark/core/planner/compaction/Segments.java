package dev.tidemark.core.planner.compaction;

import dev.tidemark.core.catalog.collection.Tail;
import dev.tidemark.core.planner.memory.Ledger;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one survey knows of a collection's segments: their groups, their waste, and which are due.
 */
public final class Segments {
  /** Segments of up to this length count as being of one size. */
  static final long TINY_BYTES = 128 << 10;

  final Situation situation;
  final Pressure pressure;

  /** Those of rows. The patch segments are apart. */
  final List<Piece> pieces;

  final List<StoredPatches> patches;

  /** The runs of shards that are on the same nodes, and those cut to size. */
  final List<ShardSet> nodeRuns;

  final List<ShardSet> groups;
  final long maxRunBytes;

  private final Set<Long> taken;
  private final Set<Long> stuck;
  private final Set<Long> toFold = new HashSet<>();
  private final Map<Long, ReplicaReport.Waste> waste;
  private final Map<Long, Cut> finest;
  private final boolean keepsSettings;
  private final Predicate<Piece> rewrittenInVain;

  /**
   * @param taken the segments that a job or a waiting change has already
   * @param stuck those of them whose waiting change lacks room
   * @param finest for the segments whose last rewrite found no room, the finest cut left to try
   * @param keepsSettings whether compactions leave outdated indexes as they are
   * @param rewrittenInVain whether a job made a segment from one that was just the same
   */
  Segments(
      Situation situation,
      Set<Long> taken,
      Set<Long> stuck,
      Map<Long, ReplicaReport.Waste> waste,
      Map<Long, Cut> finest,
      boolean keepsSettings,
      Predicate<Piece> rewrittenInVain) {
    this.situation = situation;
    this.taken = taken;
    this.stuck = stuck;
    this.waste = waste;
    this.finest = finest;
    this.keepsSettings = keepsSettings;
    this.rewrittenInVain = rewrittenInVain;
    pressure = situation.conditions().pressure();
    List<Piece> all = situation.state().current().rowPieces();
    pieces = all.stream().filter(piece -> !piece.content().isOfPatches()).toList();
    nodeRuns = ShardGroups.byNodes(situation.state(), situation.conditions().toPart());
    groups = ShardGroups.bySize(nodeRuns, pieces, situation.rules().maxSpanningBytes());
    maxRunBytes = maxRunBytes(situation.rules().maxSegmentBytes());
    var byGroup = new LinkedHashMap<ShardSet, List<Piece>>();
    for (Piece piece : all) {
      if (piece.content().isOfPatches()) {
        ShardSet group = Objects.requireNonNullElse(containing(groups, piece), ShardSet.EMPTY);
        byGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(piece);
      }
    }
    patches = byGroup.values().stream().map(its -> new StoredPatches(this, its)).toList();
    patches.forEach(each -> each.rowsToFold().forEach(piece -> toFold.add(piece.id())));
  }

  /** A run's rows are a little less than the largest segment, which is charged more than that. */
  static long maxRunBytes(long maxSegmentBytes) {
    return maxSegmentBytes * 7 / 8;
  }

  /** The shards of a piece's bucket, or null for the fresh one. */
  @Nullable ShardSet homeOf(Piece piece) {
    Segment.Origin origin = piece.segment().origin();
    boolean compacted = origin == Segment.Origin.COMPACT;
    if (origin == Segment.Origin.GATHER
        || !piece.shards().equals(piece.content().shards())
        || (!compacted && length(piece) <= TINY_BYTES)) {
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

  /** The outdated settings that a rewrite of it is to keep. Only segments that agree are joined. */
  Map<String, IndexSettings> keptSettings(Piece piece) {
    return keepsSettings ? situation.outdatedSettings(piece) : Map.of();
  }

  boolean isTaken(Piece piece) {
    return taken.contains(piece.id());
  }

  /** Whether it is taken by a rewrite that will end by itself. */
  boolean isBeingRewritten(Piece piece) {
    return isTaken(piece) && !stuck.contains(piece.id());
  }

  /** Whether no rewrite of it has found room, and no user has ordered one. */
  boolean isLeftAlone(Piece piece) {
    return finest.get(piece.id()) == Cut.NEVER && !isOrdered(piece);
  }

  boolean canBeRewritten(Piece piece) {
    return !isLeftAlone(piece) && !stuck.contains(piece.id());
  }

  boolean wasRewrittenInVain(Piece piece) {
    return rewrittenInVain.test(piece);
  }

  /** Whether its rows are due to take in their {@link StoredPatches}. */
  boolean isToFold(Piece piece) {
    return toFold.contains(piece.id());
  }

  boolean canSplit(List<Piece> inputs) {
    return !partsOf(inputs).isEmpty();
  }

  /** The finest cut for which there may be room, or none if the inputs must stay fresh. */
  List<ShardSet> partsOf(List<Piece> inputs) {
    ShardSet shards = ShardSet.EMPTY;
    Cut cut = Cut.BY_GROUP;
    for (Piece piece : inputs) {
      shards = shards.union(piece.shards());
      Cut its = finest.getOrDefault(piece.id(), Cut.BY_GROUP);
      cut = its.compareTo(cut) > 0 ? its : cut;
    }
    List<ShardSet> byGroup = groups.stream().filter(shards::intersects).toList();
    long overhead = inputs.getFirst().content().charge() - length(inputs.getFirst());
    // Patches have room of their own. It may be all that is left, and only a split gives it back.
    boolean edits = inputs.stream().anyMatch(piece -> piece.content().editCount() > 0);
    long room = situation.room() + (edits ? situation.conditions().patchedBytes() : 0);
    if (groups.size() == 1 || (cut == Cut.BY_GROUP && byGroup.size() * overhead <= room)) {
      return byGroup;
    }
    boolean straddles = inputs.stream().anyMatch(piece -> containing(nodeRuns, piece) == null);
    return straddles && cut.compareTo(Cut.WHOLE) < 0
        ? nodeRuns.stream().filter(shards::intersects).toList()
        : List.of();
  }

  /** A rewrite waits for the flush of the entries before its order, or it would be done twice. */
  boolean isOrdered(Piece piece) {
    long rewrite = situation.state().counters().rewrite();
    Tail tail = situation.state().tail();
    return piece.segment().change() <= rewrite
        && tail.log().lastThrough(Math.min(tail.length(), situation.state().counters().orderedAt()))
            == 0;
  }

  /** A segment from the days of a larger budget enlarges its nodes' slots, and moves only whole. */
  boolean isOversize(Piece piece) {
    return Ledger.isOversize(
            piece.content().charge(),
            Math.max(situation.step(), situation.rules().maxSegmentBytes()))
        && piece.content().rowCount() > 1
        && !rewrittenInVain.test(piece);
  }

  /** Whether patches are refused for rows that it may have, and a rewrite would say if it does. */
  boolean hidesRowSizes(Piece piece) {
    return situation.conditions().refusesPatches() && !piece.content().hasRowSizes();
  }

  /** Whether its hidden rows and idle deletes are worth a rewrite. */
  boolean isWasteful(Piece piece) {
    return pressure.isWorth(hiddenBytes(piece) + idleDeleteBytes(piece), length(piece));
  }

  /**
   * About what a piece's deletes which hide nothing come to. Each of the others hides a row of
   * another segment, which may have a thirty-second more of those than was reported.
   */
  private long idleDeleteBytes(Piece piece) {
    long idle =
        situation.conditions().reported() && !rewrittenInVain.test(piece)
            ? piece.content().deleteCount()
            : 0;
    for (Iterator<Piece> others = pieces.iterator(); idle > 0 && others.hasNext(); ) {
      Piece other = others.next();
      if (other.id() != piece.id() && other.shards().intersects(piece.shards())) {
        ReplicaReport.Waste its = waste.get(other.id());
        int rows = other.content().rowCount() - other.content().deleteCount();
        boolean clean = its == null && pressure.isLastResort();
        idle -= clean ? 0 : (its == null ? 0 : its.hiddenRows()) + rows / ReplicaReport.Waste.STEPS;
      }
    }
    return piece.content().lengthOf((int) Math.max(0, idle));
  }

  long hiddenBytes(Piece piece) {
    ReplicaReport.Waste its = waste.get(piece.id());
    long least = pressure.isLastResort() ? 1 : 0;
    return its == null ? 0 : Math.clamp(its.hiddenBytes(), least, length(piece));
  }

  /**
   * What a piece adds to a run's output. A split drops no row that is hidden from outside it, and a
   * deleted row may leave a revision of its own size. Runs that counted on those going outgrew the
   * slot, and waited for ever ({@code MemoryTest}). The run of an oversize piece is cut anyway.
   */
  long liveBytes(Piece piece) {
    boolean mayStay = piece.content().mayHaveRevisions() && !isOversize(piece);
    return length(piece) - (homeOf(piece) == null || mayStay ? 0 : hiddenBytes(piece));
  }

  /** Whether one more segment with a piece's overhead is much beside so many bytes. */
  static boolean overheadMatters(Piece piece, long bytes) {
    return Pressure.TIGHT.isWorth(piece.content().charge() - length(piece), bytes);
  }

  public static long length(List<Piece> pieces) {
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
