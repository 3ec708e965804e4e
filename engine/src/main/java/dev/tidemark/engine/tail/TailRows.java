package dev.tidemark.engine.tail;

import dev.tidemark.api.Edit;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.SegmentBuilder;
import dev.tidemark.engine.ShardHash;
import dev.tidemark.engine.history.LayerSizes;
import dev.tidemark.engine.history.WriteStep;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.TailEntry;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.TreeMap;

/** Turns a small write into the lines of a tail entry, and entries into the rows of a segment. */
public final class TailRows {
  private static final long RUN_BYTES = 4 << 20;

  /** One line, and where it is. */
  private record Line(TailEntry entry, ShardLines among, int start, int end, Row row) {
    /** A patch that is compact already is not printed again. */
    byte[] text() {
      boolean compact = row.edit().condition().isEmpty() && LayerSizes.isColumnPatch(row);
      for (int at = start; compact && at < end; at++) {
        compact = among.bytes()[at] > ' ' && among.bytes()[at] != '\\';
      }
      return compact ? Arrays.copyOfRange(among.bytes(), start, end) : row.line();
    }
  }

  private TailRows() {}

  /** Checks a body of JSON Lines as a seal's builder would, and parts its lines by shard. */
  public static List<ShardLines> check(Engine engine, CollectionSpec spec, byte[] body) {
    engine.requireFor(spec);
    var byShard = new TreeMap<Integer, Gathered>();
    RowParser.forNewLines(spec)
        .parseLines(
            body,
            (row, start, end) -> {
              SegmentBuilder.requireTaken(engine, row);
              int shard = ShardHash.shard(row.id().getBytes(StandardCharsets.UTF_8), spec.shards());
              byShard
                  .computeIfAbsent(shard, _ -> new Gathered(end - start + 1))
                  .add(row, body, start, end);
            });
    var lines = new ArrayList<ShardLines>(byShard.size());
    byShard.forEach((shard, its) -> lines.add(its.of(shard)));
    return lines;
  }

  private static final class Gathered {
    private final ByteArrayOutputStream bytes;
    private int rows;
    private int deletes;
    private int edits;
    private int patches;
    private long charge = ShardLines.OBJECT_BYTES;
    private boolean anyPatch;

    Gathered(int expectedBytes) {
      bytes = new ByteArrayOutputStream(expectedBytes);
    }

    void add(Row row, byte[] body, int start, int end) {
      charge += LineCharge.of(row, end - start + 1);
      bytes.write(body, start, end - start);
      bytes.write('\n');
      rows++;
      anyPatch |= row.edit().patch();
      deletes += row.delete() ? 1 : 0;
      edits += row.edit().isNone() ? 0 : 1;
      patches += row.edit().readsRow() && !row.delete() && !LayerSizes.isColumnPatch(row) ? 1 : 0;
    }

    ShardLines of(int shard) {
      return new ShardLines(
          shard, bytes.toByteArray(), rows, deletes, edits, patches, charge, anyPatch);
    }
  }

  /**
   * Parts entries into runs that are small enough to be parsed at once. A cut of a whole tail took
   * more than a worker's heap, at every attempt ({@code JobTest}).
   */
  public static List<List<TailEntry>> runsOf(CollectionSpec spec, List<TailEntry> entries) {
    var runs = new ArrayList<List<TailEntry>>();
    long left = 0;
    for (TailEntry entry : entries) {
      // A parsed row has a place for every field, however few it fills.
      long bytes = Math.max(entry.heapBytes(), (long) entry.rows() * spec.fields().size());
      if (runs.isEmpty() || bytes > left) {
        runs.add(new ArrayList<>());
        left = RUN_BYTES;
      }
      runs.getLast().add(entry);
      left -= bytes;
    }
    return runs;
  }

  /** One row for each id, in {@link SealedRow#ORDER} and with the number of its last write. */
  public static List<SealedRow> of(Engine engine, CollectionSpec spec, List<TailEntry> entries) {
    return of(engine, spec, entries, false);
  }

  /** The same, for whoever may need each delete. See {@link BuildRules#keepsDeletes}. */
  public static List<SealedRow> of(
      Engine engine, CollectionSpec spec, List<TailEntry> entries, boolean keepsDeletes) {
    var parser = new RowParser(spec);
    var byId = new HashMap<String, List<Line>>();
    for (TailEntry entry : entries) {
      for (ShardLines lines : entry.lines()) {
        parser.storedLines(
            lines.bytes(),
            (row, start, end) -> {
              List<Line> history = byId.computeIfAbsent(row.id(), _ -> new ArrayList<>(1));
              while (!history.isEmpty()
                  && row.edit().isNone()
                  && (!engine.takesEdits()
                      || leavesNoTrace(history.getLast(), entry, keepsDeletes))) {
                history.removeLast();
              }
              history.add(new Line(entry, lines, start, end, row));
            });
      }
    }
    var rows = new ArrayList<SealedRow>(byId.size());
    byId.values().forEach(history -> rows.add(rowOf(history)));
    rows.sort(SealedRow.ORDER);
    return rows;
  }

  /** Whether nothing can tell that a line came before a plain write of its id. */
  private static boolean leavesNoTrace(Line earlier, TailEntry later, boolean keepsDeletes) {
    return !(keepsDeletes && earlier.row.delete())
        && earlier.entry.stretch() == later.stretch()
        && earlier.row.edit().revision() == Edit.NO_REVISION;
  }

  private static SealedRow rowOf(List<Line> history) {
    Line last = history.getLast();
    byte[] id = last.row.id().getBytes(StandardCharsets.UTF_8);
    if (history.size() == 1 && !last.row.edit().readsRow()) {
      return new SealedRow(
          last.among.shard(),
          id,
          last.entry.change(),
          last.row.delete() ? null : last.row.values(),
          markOf(last),
          SealedRow.NOTHING);
    }
    var steps = new ArrayList<WriteStep>(history.size());
    for (Line line : history) {
      steps.add(
          new WriteStep(line.entry.change(), markOf(line), line.row, line.text())
              .limitedUnless(line.among.unlimitedRows()));
    }
    return WriteStep.pack(last.among.shard(), id, steps);
  }

  private static RowMark markOf(Line line) {
    return RowMark.of(line.row, line.entry.age());
  }
}
