package dev.tidemark.sim;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.TailEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The model's form of a small write's lines. Each is about as long as a real one. */
final class SimLines {
  private static final int HEAD_BYTES = 4 * Integer.BYTES + 2 * Long.BYTES;
  private static final List<Row.Kind> KINDS = List.of(Row.Kind.values());

  private SimLines() {}

  static boolean isSmall(List<Row> rows) {
    return rows.stream().mapToLong(Row::bytes).sum() <= Call.Append.MAX_BYTES;
  }

  static List<ShardLines> of(List<Row> rows, int shards) {
    var byShard = new TreeMap<Integer, List<Row>>();
    rows.forEach(
        row -> byShard.computeIfAbsent(row.shard(shards), _ -> new ArrayList<>()).add(row));
    var lines = new ArrayList<ShardLines>();
    byShard.forEach(
        (shard, its) ->
            lines.add(
                new ShardLines(
                    shard,
                    pack(its),
                    count(its, _ -> true),
                    count(its, Row::delete),
                    count(its, row -> row.mark() == Row.Mark.EDIT),
                    count(its, row -> row.kind() == Row.Kind.PATCH),
                    ShardLines.OBJECT_BYTES + its.stream().mapToLong(SimLines::chargeOf).sum(),
                    false)));
    return lines;
  }

  private static int count(List<Row> rows, Predicate<Row> test) {
    return rows.stream().filter(test).mapToInt(Row::count).sum();
  }

  /** As with the real engine, a buffered row takes about half as much again as a stored one. */
  private static long chargeOf(Row row) {
    return row.bytes() * 3 / 2 + 100L * row.count();
  }

  private static int lengthOf(Row row) {
    return (int) Math.max(HEAD_BYTES, row.bytes() * 3 / 5);
  }

  private static byte[] pack(List<Row> rows) {
    var out = ByteBuffer.allocate(rows.stream().mapToInt(SimLines::lengthOf).sum());
    for (Row row : rows) {
      int end = out.position() + lengthOf(row);
      out.putInt(end).putInt(row.id()).putInt(row.count()).putInt(KINDS.indexOf(row.kind()));
      out.putLong(row.write()).putLong(row.revision()).position(end);
    }
    return out.array();
  }

  /** The rows of some lines, under a seal number. */
  static List<Row> rows(List<ShardLines> lines, long seal) {
    var rows = new ArrayList<Row>();
    for (ShardLines each : lines) {
      for (ByteBuffer in = ByteBuffer.wrap(each.bytes()); in.hasRemaining(); ) {
        int end = in.getInt();
        Row row =
            Row.written(
                in.getInt(), in.getInt(), KINDS.get(in.getInt()), in.getLong(), in.getLong());
        rows.add(row.as(row.mark(), seal));
        in.position(end);
      }
    }
    return rows;
  }

  /** What a segment keeps of some entries. It follows the built-in engine's {@code TailRows}. */
  static List<Row> kept(List<TailEntry> entries) {
    return kept(entries, false);
  }

  /** The same, for a job that reads a cut and may need each delete, as {@code TailRows} has it. */
  static List<Row> kept(List<TailEntry> entries, boolean keepsDeletes) {
    var byId = new TreeMap<Integer, List<Row>>();
    var stretches = new HashMap<Long, Long>();
    for (TailEntry entry : entries) {
      stretches.put(entry.change(), entry.stretch());
      for (Row row : rows(entry.lines(), entry.change())) {
        List<Row> history = byId.computeIfAbsent(row.id(), _ -> new ArrayList<>());
        while (row.mark() == Row.Mark.PLAIN
            && !history.isEmpty()
            && !(keepsDeletes && history.getLast().delete())
            && history.getLast().revision() == 0
            && Objects.equals(stretches.get(history.getLast().seal()), entry.stretch())) {
          history.removeLast();
        }
        history.add(row);
      }
    }
    return byId.values().stream().flatMap(List::stream).toList();
  }
}
