package dev.tidemark.engine.build;

import dev.tidemark.api.Row;
import dev.tidemark.api.RowFields;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.ShardHash;
import dev.tidemark.engine.history.WriteStep;
import dev.tidemark.engine.parallel.WriteCores;
import dev.tidemark.engine.values.PackedRows;
import dev.tidemark.model.BuildRules;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the lines of a batch into the rows of a seal, which has one for each id. */
public final class SealRows {
  private static final int CHUNK_ROWS = 1_024;

  /** Fewer rows stay in the processor's cache as they are. */
  private static final int LEAST_PACKED_ROWS = 256;

  @SuppressWarnings("ArrayRecordComponent")
  private record Line(int shard, byte[] id, Row row) {
    static final Comparator<Line> BY_ID = (a, b) -> Arrays.compareUnsigned(a.id, b.id);

    static Line of(Row row, int shards) {
      byte[] id = row.id().getBytes(StandardCharsets.UTF_8);
      return new Line(ShardHash.shard(id, shards), id, row);
    }

    boolean hasIdOf(Line other) {
      return Arrays.equals(id, other.id);
    }
  }

  private SealRows() {}

  /** In {@link SealedRow#ORDER}. The lines of one id take effect in the order of the batch. */
  public static List<SealedRow> of(List<Row> batch, BuildRules rules) {
    List<Line> lines = sorted(batch, rules.spec().shards());
    var chunks = new ArrayList<List<Line>>();
    for (int from = 0, to; from < lines.size(); from = to) {
      to = endOfId(lines, Math.min(lines.size(), from + CHUNK_ROWS) - 1);
      chunks.add(lines.subList(from, to));
    }
    var rows = new ArrayList<SealedRow>(lines.size());
    WriteCores.map(lines.size(), chunks, chunk -> rowsOf(chunk, rules)).forEach(rows::addAll);
    return rows;
  }

  /** Where a shard starts, as near the middle as may be, in rows that have several shards. */
  public static int shardNearMiddle(List<SealedRow> rows) {
    int middle = rows.size() / 2;
    for (int away = 0; ; away++) {
      for (int row : new int[] {middle + away, middle - away}) {
        if (row > 0 && row < rows.size() && rows.get(row - 1).shard() != rows.get(row).shard()) {
          return row;
        }
      }
    }
  }

  /** It goes by shard first, so that a batch in id order needs no more than a look. */
  private static List<Line> sorted(List<Row> batch, int shards) {
    List<Line> given = WriteCores.map(batch.size(), batch, row -> Line.of(row, shards));
    var ends = new int[shards + 1];
    given.forEach(line -> ends[line.shard + 1]++);
    Arrays.setAll(ends, shard -> shard == 0 ? 0 : ends[shard - 1] + ends[shard]);
    var lines = new Line[given.size()];
    given.forEach(line -> lines[ends[line.shard]++] = line);
    for (int shard = 0; shard < shards; shard++) {
      Arrays.sort(lines, shard == 0 ? 0 : ends[shard - 1], ends[shard], Line.BY_ID);
    }
    return Arrays.asList(lines);
  }

  private static int endOfId(List<Line> lines, int from) {
    int to = from + 1;
    while (to < lines.size() && lines.get(to).hasIdOf(lines.get(from))) {
      to++;
    }
    return to;
  }

  /** What it makes lies in memory in the order that each part of the segment will read it. */
  private static List<SealedRow> rowsOf(List<Line> lines, BuildRules rules) {
    PackedRows packed =
        lines.size() < LEAST_PACKED_ROWS
            ? null
            : new PackedRows(rules.spec().fields(), lines.size());
    var rows = new ArrayList<SealedRow>(lines.size());
    for (int from = 0, to; from < lines.size(); from = to) {
      to = endOfId(lines, from);
      Line line = lines.get(from);
      boolean alone = to - from == 1 && !line.row.edit().readsRow();
      rows.add(alone ? sealed(line, packed, rules) : join(lines.subList(from, to), rules));
    }
    return rows;
  }

  private static SealedRow join(List<Line> lines, BuildRules rules) {
    Line last = lines.getLast();
    if (lines.stream().allMatch(line -> line.row.edit().isNone())) {
      SealedRow row = sealed(last, null, rules);
      // As steps, it would need room as a patch does, and a draft would get its writer refused.
      boolean rewritten =
          rules.keepsDeletes()
              && !last.row.delete()
              && lines.stream().anyMatch(line -> line.row.delete());
      return rewritten
          ? new SealedRow(
              row.shard(), row.id(), row.seal(), row.fields(), RowMark.REWRITTEN, row.steps())
          : row;
    }
    List<WriteStep> steps =
        lines.stream()
            .map(
                line ->
                    new WriteStep(SealedRow.UNNUMBERED, sealed(line, null, rules).mark(), line.row)
                        .limitedUnless(rules.unlimitedRows()))
            .toList();
    return WriteStep.pack(last.shard, last.id, steps);
  }

  private static SealedRow sealed(Line line, @Nullable PackedRows packed, BuildRules rules) {
    RowFields fields = line.row.delete() ? null : fieldsOf(line.row, rules);

    return new SealedRow(
        line.shard,
        line.id,
        SealedRow.UNNUMBERED,
        packed == null || fields == null ? fields : packed.add(fields),
        RowMark.of(line.row, rules.age()),
        SealedRow.NOTHING);
  }

  /** A pipeline may have parsed the row before the collection gained a field. */
  private static RowFields fieldsOf(Row row, BuildRules rules) {
    return row.values().fields().equals(rules.spec().fields())
        ? row.values()
        : new RowParser(rules.spec()).row(row.id(), row.values()).values();
  }
}
