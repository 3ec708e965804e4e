package dev.tidemark.engine;

import dev.tidemark.engine.history.IdRange;
import dev.tidemark.engine.history.IdWalk;
import dev.tidemark.engine.history.IdWalk.Entry;
import dev.tidemark.engine.patch.Marks;
import dev.tidemark.engine.patch.Marks.Draft;
import dev.tidemark.engine.patch.PatchedRows;
import dev.tidemark.engine.tail.TailParts;
import dev.tidemark.model.Content;
import dev.tidemark.model.IgnoredLines;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which rows of some pieces are live. A row is <em>hidden</em> unless it is what all the writes of
 * its id come to under its {@link Layers}. Without edits that is the latest. It is <em>live</em> if
 * it is neither hidden nor a delete. Only a piece's own shards count.
 *
 * <p>It is immutable and needs none of the objects that it describes, so it outlasts them.
 */
public final class LiveRows {
  private final Map<Long, Marks> marks;
  private final long newestSeal;
  private final List<PatchedSegment> patched;
  private final @Nullable Layers layers;
  private final IgnoredLines ignored;

  private LiveRows(
      Map<Long, Marks> marks,
      long newestSeal,
      List<PatchedSegment> patched,
      @Nullable Layers layers,
      IgnoredLines ignored) {
    this.ignored = ignored;
    this.layers = layers;
    this.marks = marks;
    this.newestSeal = newestSeal;
    this.patched = patched;
  }

  /**
   * Works out the live rows of {@code pieces}, for an engine that takes no edits.
   *
   * <p>What {@code previous} hid stays hidden, provided that it has no later seal than these
   * pieces: whatever became of the row that hid it, a version has the rows of all seals up to its
   * newest. Then only the ids of the new pieces are visited. Any other {@code previous}, such as an
   * abandoned next, is passed over.
   */
  public static LiveRows of(List<PieceRows> pieces, @Nullable LiveRows previous) {
    return of(pieces, previous, null);
  }

  /** The same, with {@code patcher} to build the rows that patches give. */
  public static LiveRows of(
      List<PieceRows> pieces, @Nullable LiveRows previous, @Nullable Patcher patcher) {
    long newestSeal = pieces.stream().mapToLong(PieceRows::newestSeal).max().orElse(0);
    boolean usable =
        previous != null
            && previous.newestSeal <= newestSeal
            && (previous.layers == null
                || (patcher != null && previous.layers.suit(patcher.spec())))
            && previous.patched.stream().allMatch(segment -> segment.suits(patcher));
    LiveRows known =
        usable
            ? Objects.requireNonNull(previous)
            : new LiveRows(Map.of(), 0, List.of(), null, new IgnoredLines(newestSeal, Map.of()));

    Map<Long, Draft> drafts = HashMap.newHashMap(pieces.size());
    var leading = new ArrayList<PieceRows>();
    var others = new ArrayList<PieceRows>(pieces.size());
    for (PieceRows rows : pieces) {
      Marks old = known.marks.get(rows.piece().id());
      boolean kept = old != null && old.cover(rows.piece());
      drafts.put(rows.piece().id(), new Draft(rows, kept ? old : null));
      (kept ? others : leading).add(rows);
    }
    var patches =
        new PatchedRows(patcher, known.layers, drafts, usable ? known.newestSeal : newestSeal);
    leading.forEach(patches::startAfresh);
    var own = new ArrayList<PieceRows>();
    ShardSet adrift = ShardSet.EMPTY;
    for (PatchedSegment segment : known.patched) {
      adrift = adrift.union(patches.carry(segment, known.marks));
      own.add(segment.rows());
    }
    ShardSet bereft = known.shardsThatLostLiveRows(drafts);
    ShardSet changed = adrift.union(bereft);
    for (PieceRows rows : leading) {
      changed = changed.union(rows.piece().shards());
    }
    for (int shard = changed.first(); shard >= 0; shard = changed.next(shard + 1)) {
      List<PieceRows> leads = PieceRows.having(shard, leading);
      List<PieceRows> rest = PieceRows.having(shard, others);
      if (bereft.contains(shard)) {
        leads.addAll(rest.stream().filter(LiveRows::mayHaveRowsAmongSteps).toList());
        rest.removeIf(LiveRows::mayHaveRowsAmongSteps);
      }
      (adrift.contains(shard) ? leads : rest).addAll(PieceRows.having(shard, own));
      IdWalk walk = walk(shard, leads, rest);
      walk.passOver(hidingStepsThrough(known.carriedOutThrough(shard, drafts), shard, drafts));
      walk.askLast(rows -> isOfSmallWrites(rows.piece()), patches::needsNoEarlierSteps);
      while (walk.next()) {
        hideAllButOutcome(walk, drafts, patches);
      }
    }
    List<PatchedSegment> patched = patches.finish();
    Map<Long, Marks> marks = HashMap.newHashMap(drafts.size());
    drafts.forEach((id, draft) -> marks.put(id, draft.finish()));
    Layers layers = patches.finishLayers(id -> Objects.requireNonNull(marks.get(id)).hidden());
    return new LiveRows(marks, newestSeal, patched, layers, known.ignored.plus(patches.ignored));
  }

  /** The rows of a segment that are not live, which the caller must not change. */
  public BitSet dead(long segment) {
    return Objects.requireNonNull(marks.get(segment)).dead();
  }

  /** Those of them that are hidden. */
  public BitSet hidden(long segment) {
    return Objects.requireNonNull(marks.get(segment)).hidden();
  }

  /** {@link #dead} of every segment that has any such row, patched ones too. */
  public Map<Long, BitSet> allDead() {
    var all = new HashMap<Long, BitSet>();
    marks.forEach((segment, its) -> all.put(segment, its.dead()));
    all.values().removeIf(BitSet::isEmpty);
    return all;
  }

  /** How many rows of a segment are hidden, or 0 if it is not among the pieces. */
  public int hiddenRows(long segment) {
    Marks found = marks.get(segment);
    return found == null ? 0 : found.count();
  }

  /** How many live rows each of some shards has, in the order of the shards. */
  public List<Long> counts(ShardSet shards) {
    var byShard = new long[ShardSet.MAX_SHARDS];
    for (Marks each : marks.values()) {
      ShardSet own = each.piece().shards();
      for (int shard = own.first(); shard >= 0; shard = own.next(shard + 1)) {
        byShard[shard] += each.liveIn(shard);
      }
    }
    return shards.stream().mapToObj(shard -> byShard[shard]).toList();
  }

  /** Whether the live rows of a version with this piece can surely build on these. */
  public boolean precedes(Piece piece) {
    return piece.segment().origin() == Segment.Origin.SEAL
        && piece.segment().change() >= newestSeal;
  }

  /** The segments to search beside the pieces. {@link #dead} knows them too. */
  public List<PatchedSegment> patched() {
    return patched;
  }

  /** The lines that were ignored here, and in the live rows that these were built on. */
  public IgnoredLines ignored() {
    return ignored;
  }

  /** What column patches have made of the live rows, or null if nothing. */
  public @Nullable Layers layers() {
    return layers;
  }

  /** The pieces of {@link #patched} and {@link #layers}, which a {@link PatchStore} has. */
  public List<Piece> built() {
    var built = new ArrayList<Piece>(layers == null ? List.of() : layers.pieces());
    patched.forEach(segment -> built.add(segment.piece()));
    return built;
  }

  /** The shards in which a stored piece with live rows is no longer among these. */
  private ShardSet shardsThatLostLiveRows(Map<Long, Draft> now) {
    ShardSet lost = ShardSet.EMPTY;
    for (Marks old : marks.values()) {
      Piece piece = old.piece();
      Draft kept = now.get(piece.id());
      ShardSet gone =
          kept == null ? piece.shards() : piece.shards().minus(kept.rows.piece().shards());
      for (int shard = gone.first();
          shard >= 0 && !TailParts.is(piece);
          shard = gone.next(shard + 1)) {
        lost = old.liveIn(shard) > 0 ? lost.union(ShardSet.of(shard)) : lost;
      }
    }
    return lost;
  }

  /**
   * One compaction may drop a live row since another segment has it too, while a second joins that
   * twin with later steps. No new piece then has the id, so such a piece must be visited again
   * ({@code CopyHistoryTest}).
   */
  private static boolean mayHaveRowsAmongSteps(PieceRows rows) {
    Content content = rows.piece().content();
    return content.editCount() > 0 && !content.isOfPatches() && !TailParts.is(rows.piece());
  }

  /**
   * The seal through which the steps in a shard's new tail parts and patch segments only repeat
   * those of others that have gone. It is 0 if a live row has gone too, since that may now be among
   * the steps.
   */
  private long carriedOutThrough(int shard, Map<Long, Draft> now) {
    long through = 0;
    for (Marks old : marks.values()) {
      Piece piece = old.piece();
      Draft kept = now.get(piece.id());
      if (piece.shards().contains(shard)
          && (kept == null || !kept.rows.piece().shards().contains(shard))) {
        if (old.liveIn(shard) > 0 || !isOfSmallWrites(piece)) {
          return 0;
        }
        through = Math.max(through, old.newestSeal());
      }
    }
    return through;
  }

  private static boolean isOfSmallWrites(Piece piece) {
    return TailParts.is(piece) || piece.content().isOfPatches();
  }

  /** Hides such steps without a look at their ids' other rows, and says which they are. */
  private static Predicate<Entry> hidingStepsThrough(
      long seal, int shard, Map<Long, Draft> drafts) {
    return entry -> {
      Piece piece = entry.rows().piece();
      boolean known =
          entry.seal() <= seal
              && entry.mark().kind() == RowMark.Kind.STEPS
              && isOfSmallWrites(piece);
      if (known) {
        Objects.requireNonNull(drafts.get(piece.id())).setHidden(shard, entry.row(), true);
      }
      return known;
    };
  }

  private static IdWalk walk(int shard, List<PieceRows> leading, List<PieceRows> others) {
    leaveOutLonePieces(shard, leading, others);
    if (others.isEmpty() && leading.stream().noneMatch(PatchedRows::owns)) {
      // An id that only one piece has needs no visit, so the largest piece need not be read. But
      // a patched row gives way only to a piece that is seen to be new (RewriteSizeTest).
      leading.stream()
          .filter(LiveRows::isWhole)
          .max(Comparator.comparingInt(rows -> rows.rowsIn(shard)))
          .ifPresent(others::add);
      leading.removeAll(others);
    }
    return new IdWalk(shard, leading, others);
  }

  /** Whether each of its rows is the outcome of its id, if no other piece has that id. */
  private static boolean isWhole(PieceRows rows) {
    return rows.piece().content().editCount() == 0 && !PatchedRows.owns(rows);
  }

  /** A piece whose range of ids meets no other's need not even be read. */
  private static void leaveOutLonePieces(
      int shard, List<PieceRows> leading, List<PieceRows> others) {
    if (leading.stream()
        .allMatch(rows -> rows.rowsIn(shard) < IdRange.LEAST_ROWS || !isWhole(rows))) {
      return;
    }
    List<IdRange> ranges =
        Stream.concat(leading.stream(), others.stream())
            .filter(rows -> rows.rowsIn(shard) > 0)
            .map(rows -> IdRange.of(rows, shard))
            .toList();
    leading.removeIf(
        rows ->
            rows.rowsIn(shard) > 0
                && isWhole(rows)
                && ranges.stream().filter(IdRange.of(rows, shard)::meets).limit(2).count() == 1);
  }

  @SuppressWarnings("ReferenceEquality") // The outcome is in the piece of one of the entries.
  private static void hideAllButOutcome(IdWalk walk, Map<Long, Draft> drafts, PatchedRows patches) {
    List<Entry> entries = walk.entries();
    Entry outcome = patches.outcomeOf(walk);
    for (int i = 0; i < entries.size(); i++) {
      Entry entry = entries.get(i);
      Objects.requireNonNull(drafts.get(entry.rows().piece().id()))
          .setHidden(walk.shard(), entry.row(), outcome == null || entry.rows() != outcome.rows());
    }
  }
}
