package dev.tidemark.engine.history;

import dev.tidemark.api.RowFields;
import dev.tidemark.engine.Layers;
import dev.tidemark.engine.PatchedSegment;
import dev.tidemark.engine.PieceRows;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.RowTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Visits the ids that some <em>leading</em> pieces have in one shard, in order, each with all its
 * rows in those pieces and in the others.
 *
 * <p>Every piece is sorted by id, so the leading ones are merged in one pass. Another piece joins
 * that merge if it is small. Otherwise its id filter is asked about each id, and it is searched
 * only if the filter says so. Either way it costs little more than the leading rows do, however
 * large.
 */
public final class IdWalk {
  /** Asking a filter costs about this fraction of merging a row. */
  private static final int ASKS_PER_ROW = 32;

  /** A filter is asked about this many ids at once, so that it is read from memory only once. */
  private static final int BATCH = 1_024;

  /** Ids that lie further apart in a piece are searched for together, and not one from another. */
  private static final int CLOSE_ROWS = 16;

  /**
   * One row of the present id.
   *
   * @param leads whether its piece is a leading one
   * @param layered its values, if it stands for what the {@link Layers} have made of that row
   */
  public record Entry(
      PieceRows rows,
      int row,
      long seal,
      RowMark mark,
      boolean leads,
      @Nullable RowFields layered) {
    /**
     * Oldest first. The outcome of an id has the seal of its last write, and follows that write.
     * Where two outcomes say the same, the one in the later segment counts.
     */
    public static final Comparator<Entry> ORDER =
        (a, b) -> a.seal != b.seal ? Long.compare(a.seal, b.seal) : Entry.TIES.compare(a, b);

    private static final Comparator<Entry> TIES =
        Comparator.comparing((Entry entry) -> !entry.mark.isEdit())
            .thenComparing(entry -> entry.isSettled() && !entry.isBuiltHere())
            .thenComparing(entry -> entry.layered != null)
            .thenComparingLong(entry -> entry.rows.piece().id());

    public Entry with(Layers.Outcome outcome) {
      return new Entry(rows, row, outcome.seal(), outcome.mark(), false, outcome.fields());
    }

    /** Whether this node has worked it out from stored entries. */
    public boolean isBuiltHere() {
      return layered != null || PatchedSegment.is(rows.piece());
    }

    public boolean isSettled() {
      return mark.isSettled();
    }

    public boolean isDelete() {
      return rows.table().isDelete(row);
    }
  }

  private final int shard;
  private final PriorityQueue<Run> runs;
  private final PieceRows[] asked;
  private int leadingRuns;
  private long leadingRows;
  private Predicate<Entry> needsNoVisit = _ -> false;
  private Predicate<PieceRows> isAskedLast = _ -> false;
  private Predicate<List<Entry>> areEnough = _ -> false;

  /** The present batch: its ids, the rows of each, and which is being visited. */
  private final List<byte[]> ids = new ArrayList<>();

  private final List<List<Entry>> entries = new ArrayList<>();
  private int present;

  /** All the pieces have the shard. */
  public IdWalk(int shard, List<PieceRows> leading, List<PieceRows> others) {
    this(shard, leading, null, others);
  }

  /** Visits the ids of the rows that {@code marks} has, each with all its rows in the pieces. */
  public static IdWalk ofMarked(
      int shard, List<PieceRows> pieces, Function<PieceRows, FixedBitSet> marks) {
    return new IdWalk(shard, pieces, marks, pieces);
  }

  private IdWalk(
      int shard,
      List<PieceRows> leading,
      @Nullable Function<PieceRows, FixedBitSet> marks,
      List<PieceRows> others) {
    this.shard = shard;
    runs =
        new PriorityQueue<>(leading.size() + others.size()) {
          @Override
          protected boolean lessThan(Run a, Run b) {
            return Arrays.compareUnsigned(a.id, b.id) < 0;
          }
        };
    for (PieceRows rows : leading) {
      RowTable table = rows.table();
      FixedBitSet only = marks == null ? null : marks.apply(rows);
      leadingRows +=
          only == null
              ? rows.rowsIn(shard)
              : only.cardinality(table.start(shard), table.start(shard + 1));
      merge(rows, true, only);
    }
    var large = new ArrayList<PieceRows>();
    for (PieceRows rows : others) {
      if ((long) rows.rowsIn(shard) * ASKS_PER_ROW < leadingRows) {
        merge(rows, false, null);
      } else {
        large.add(rows);
      }
    }
    asked = large.toArray(PieceRows[]::new);
  }

  /** The rows of one id, in {@link Entry#ORDER}. */
  public static List<Entry> entriesOf(int shard, byte[] id, List<PieceRows> pieces) {
    var found = new ArrayList<Entry>();
    for (PieceRows rows : PieceRows.having(shard, pieces)) {
      int row = rows.table().find(shard, id);
      if (row >= 0) {
        found.add(entry(rows, row, false));
      }
    }
    found.sort(Entry.ORDER);
    return found;
  }

  /** The same for each of some ids, which are in order. It asks the pieces' filters first. */
  public static List<List<Entry>> entriesOfEach(
      int shard, List<byte[]> ids, List<PieceRows> pieces) {
    var walk = new IdWalk(shard, List.of(), PieceRows.having(shard, pieces));
    walk.ids.addAll(ids);
    ids.forEach(_ -> walk.entries.add(new ArrayList<>(1)));
    walk.askTheLarge();
    walk.entries.forEach(found -> found.sort(Entry.ORDER));
    return walk.entries;
  }

  /** Has it visit no id for the sake of a leading row that passes a test. Each is tested once. */
  public void passOver(Predicate<Entry> test) {
    needsNoVisit = test;
  }

  /** Has it ask some of the other pieces last, and only about ids whose rows are not yet enough. */
  public void askLast(Predicate<PieceRows> pieces, Predicate<List<Entry>> enough) {
    isAskedLast = pieces;
    areEnough = enough;
  }

  /** Moves to the next id, if there is one. */
  public boolean next() {
    if (++present >= ids.size()) {
      mergeBatch();
      askTheLarge();
      present = 0;
    }
    if (ids.isEmpty()) {
      return false;
    }
    entries().sort(Entry.ORDER);
    return true;
  }

  public int shard() {
    return shard;
  }

  public byte[] id() {
    return ids.get(present);
  }

  /** In {@link Entry#ORDER}. */
  public List<Entry> entries() {
    return entries.get(present);
  }

  private void merge(PieceRows rows, boolean leads, @Nullable FixedBitSet only) {
    var run = new Run(rows, leads, only, rows.table().start(shard + 1));
    if (run.moveTo(rows.table().start(shard))) {
      runs.add(run);
      leadingRuns += leads ? 1 : 0;
    }
  }

  private void mergeBatch() {
    ids.clear();
    entries.clear();
    while (leadingRuns > 0 && ids.size() < BATCH) {
      byte[] id = runs.top().id;
      var found = new ArrayList<Entry>(2);
      boolean leads = false;
      do {
        boolean alsoAmongOthers = runs.top().only != null;
        Entry entry = takeTop();
        leads |= entry.leads && !needsNoVisit.test(entry);
        if (!alsoAmongOthers) {
          found.add(entry);
        }
      } while (runs.size() > 0 && Arrays.equals(runs.top().id, id));
      if (leads) {
        ids.add(id);
        entries.add(found);
      }
    }
  }

  private Entry takeTop() {
    Run run = runs.top();
    Entry entry = entry(run.rows, run.row, run.leads);
    if (run.moveTo(run.row + 1)) {
      runs.updateTop();
    } else {
      runs.pop();
      leadingRuns -= run.leads ? 1 : 0;
    }
    return entry;
  }

  private void askTheLarge() {
    if (asked.length == 0 || ids.isEmpty()) {
      return;
    }
    var hashes = new long[ids.size()];
    var places = new int[ids.size()];
    Arrays.setAll(hashes, at -> RowTable.hashOf(ids.get(at)));
    Arrays.setAll(places, at -> at);
    var last = new ArrayList<PieceRows>();
    for (PieceRows rows : asked) {
      if (isAskedLast.test(rows)) {
        last.add(rows);
      } else {
        ask(rows, hashes, places);
      }
    }
    int left = 0;
    for (int at = 0; at < places.length && !last.isEmpty(); at++) {
      if (!areEnough.test(entries.get(at))) {
        hashes[left] = hashes[at];
        places[left++] = at;
      }
    }
    long[] lacking = Arrays.copyOf(hashes, left);
    last.forEach(rows -> ask(rows, lacking, places));
  }

  /** Adds a piece's rows of the ids that have these hashes, and these places in the batch. */
  private void ask(PieceRows rows, long[] hashes, int[] places) {
    if (hashes.length == 0
        || rows.rowsIn(shard) == 0
        || (hashes.length >= IdRange.LEAST_ROWS
            && !new IdRange(ids.getFirst(), ids.getLast()).meets(IdRange.of(rows, shard)))) {
      return;
    }
    var maybe = new int[hashes.length];
    int count = rows.table().mayHold(shard, hashes, maybe);
    if (count > 0) {
      var wanted = new byte[count][];
      Arrays.setAll(wanted, i -> ids.get(places[maybe[i]]));
      int[] found = find(rows, wanted);
      for (int i = 0; i < count; i++) {
        if (found[i] >= 0) {
          entries.get(places[maybe[i]]).add(entry(rows, found[i], false));
        }
      }
    }
  }

  private int[] find(PieceRows rows, byte[][] wanted) {
    RowTable table = rows.table();
    if (wanted.length > 1 && leadingRows * CLOSE_ROWS < rows.rowsIn(shard)) {
      return table.findEach(shard, wanted);
    }
    var found = new int[wanted.length];
    for (int i = 0, last = -1; i < found.length; i++) {
      found[i] = last < 0 ? table.find(shard, wanted[i]) : table.findAfter(shard, wanted[i], last);
      last = Math.max(last, found[i]);
    }
    return found;
  }

  private static Entry entry(PieceRows rows, int row, boolean leads) {
    return new Entry(rows, row, rows.seal(row), rows.table().mark(row), leads, null);
  }

  /** One piece's rows of the shard, at the first that has not been visited. */
  private static final class Run {
    final PieceRows rows;
    final boolean leads;
    final @Nullable FixedBitSet only;
    final int end;
    int row;
    byte[] id = {};

    Run(PieceRows rows, boolean leads, @Nullable FixedBitSet only, int end) {
      this.rows = rows;
      this.leads = leads;
      this.only = only;
      this.end = end;
    }

    /** Moves to its first row from {@code from} on, and says whether there is one. */
    boolean moveTo(int from) {
      row = only == null || from >= end ? from : only.nextSetBit(from, end);
      if (row < end) {
        id = rows.table().id(row);
      }
      return row < end;
    }
  }
}
