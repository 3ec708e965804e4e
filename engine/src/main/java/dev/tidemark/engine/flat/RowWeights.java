package dev.tidemark.engine.flat;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Estimates how much of a segment some of its rows take. What has a fixed width is shared equally.
 * Texts and keywords are sampled once, at even steps through their bytes, so a row is drawn as
 * often as it is large. By their number alone, four huge rows that were hidden among hundreds of
 * tiny ones were never worth a compaction ({@code RowWeightsTest}).
 */
final class RowWeights {
  private static final int MOST_SAMPLES = 128;
  private static final int LEAST_STEP_BYTES = 256;

  /**
   * One field's strings.
   *
   * @param bytes theirs, with all that grows with them
   * @param rowOf gives a row that has the string of this index
   */
  private record Part(Strings strings, long bytes, IntUnaryOperator rowOf) {}

  private record Weighed(int rows, long bytes) {}

  private final int rowCount;
  private final long fixedBytes;
  private final long sampledBytes;
  private final int[] samples;

  /** Most versions hide no further row of a segment. */
  private volatile Weighed last = new Weighed(0, 0);

  RowWeights(CollectionSpec spec, Content content, RowsObject rows) {
    List<Part> parts = partsOf(spec, content, rows);
    rowCount = content.rowCount();
    sampledBytes = parts.stream().mapToLong(Part::bytes).sum();
    fixedBytes = content.lengthOf(rowCount) - sampledBytes;
    samples = new int[(int) Math.min(MOST_SAMPLES, Math.ceilDiv(sampledBytes, LEAST_STEP_BYTES))];
    long before = 0;
    int at = 0;
    for (int s = 0; s < samples.length; s++) {
      long point = sampledBytes * (2L * s + 1) / (2L * samples.length);
      for (; point >= before + parts.get(at).bytes; at++) {
        before += parts.get(at).bytes;
      }
      Part part = parts.get(at);
      long offset = (point - before) * part.strings.totalLength() / part.bytes;
      samples[s] = part.rowOf.applyAsInt(part.strings.indexAt((int) offset));
    }
  }

  private static List<Part> partsOf(CollectionSpec spec, Content content, RowsObject rows) {
    var parts = new ArrayList<Part>();
    StoredRows stored = rows.stored();
    for (int place = 0; stored != null && place < rows.fieldCount(); place++) {
      Field field = spec.fields().get(place);
      if (field.type() == FieldType.KEYWORD) {
        Column column = rows.column(place);
        Strings values = column.values();
        parts.add(new Part(values, values.totalLength(), v -> column.listed(column.start(v + 1))));
      } else if (field.type() == FieldType.TEXT) {
        Texts texts = stored.texts(place);
        long bytes = texts.rows().totalLength();
        bytes += texts.words() == null ? 0 : texts.words().totalLength();
        bytes += content.index(field.name()).map(index -> index.object().length()).orElse(0L);
        parts.add(new Part(texts.rows(), bytes, row -> row));
      }
    }
    parts.removeIf(part -> part.strings.totalLength() == 0);
    return parts;
  }

  /** The bytes of these rows, of which there are {@code count}. */
  long of(BitSet rows, int count) {
    Weighed known = last;
    if (known.rows != count) {
      int drawn = 0;
      for (int row : samples) {
        drawn += rows.get(row) ? 1 : 0;
      }
      long sampled = drawn == 0 ? 0 : sampledBytes * drawn / samples.length;
      known = new Weighed(count, fixedBytes * count / rowCount + sampled);
      last = known;
    }
    return known.bytes;
  }
}
