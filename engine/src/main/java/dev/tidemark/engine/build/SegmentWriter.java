package dev.tidemark.engine.build;

import dev.tidemark.api.RowFields;
import dev.tidemark.engine.BuiltIndex;
import dev.tidemark.engine.BuiltSegment;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.IndexLabel;
import dev.tidemark.engine.Scratch;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.merge.RowMerge;
import dev.tidemark.engine.parallel.JobCores;
import dev.tidemark.engine.parallel.WriteCores;
import dev.tidemark.engine.values.FieldValues;
import dev.tidemark.engine.values.RawBytes;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.StoredObject;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has the engine write the rows object and the indexes of one segment, and describes the result.
 */
public final class SegmentWriter {
  private final Engine engine;
  private final CollectionSpec spec;
  private final Scratch scratch;
  private final boolean shortLived;

  /**
   * The text indexes of a {@code shortLived} segment are the quick kind, even if it is not urgent.
   */
  public SegmentWriter(Engine engine, CollectionSpec spec, Scratch scratch, boolean shortLived) {
    engine.requireFor(spec);
    this.engine = engine;
    this.spec = spec;
    this.scratch = scratch;
    this.shortLived = shortLived;
  }

  /** Skips what only a stored segment needs: its rows' sizes, and indexes that no search reads. */
  public BuiltSegment forOwnUse(List<SealedRow> rows) {
    RowCounts counts = RowCounts.of(rows);
    var indexes = new ArrayList<BuiltIndex>();
    List<IndexLabel> labels =
        rows.stream().allMatch(SealedRow::isDelete) ? List.of() : labelsFor(rows, counts);
    ByteBuffer object = writeObjects(rows, labels, true, null, indexes);
    return new BuiltSegment(
        counts.shards(),
        rows.size(),
        counts.deletes(),
        counts.edits(),
        false,
        List.of(),
        0,
        null,
        object,
        indexes);
  }

  /** The rows are in order. {@code merge} is where they come from, if they are stored ones. */
  public BuiltSegment build(List<SealedRow> rows, boolean urgent, @Nullable RowMerge merge) {
    RowCounts counts = RowCounts.of(rows);
    List<IndexLabel> labels = labelsFor(rows, counts);
    var indexes = new ArrayList<BuiltIndex>();
    var written = new AtomicReference<ByteBuffer>();
    var raw = new AtomicReference<long[]>();
    JobCores.run(
        merge == null ? 0 : rows.size(),
        () -> written.set(writeObjects(rows, labels, urgent, merge, indexes)),
        () -> raw.set(RowSizes.rawOf(rows)));
    ByteBuffer object = Objects.requireNonNull(written.get());
    long length =
        object.remaining() + indexes.stream().mapToLong(it -> it.bytes().remaining()).sum();
    var indexed = new long[rows.size()];
    for (int at = 0; at < labels.size(); at++) {
      addIndexBytes(labels.get(at), indexes.get(at), rows, RowSizes.shareOfPart(length), indexed);
    }
    return new BuiltSegment(
        counts.shards(),
        rows.size(),
        counts.deletes(),
        counts.edits(),
        rows.stream().noneMatch(row -> row.mark().isSettledRevision()),
        RowSizes.largeAmong(
            rows, Objects.requireNonNull(raw.get()), indexed, object.remaining(), length),
        PatchSizes.of(rows, spec, sample -> build(sample, true, null).length()),
        PatchSegments.describe(rows, spec),
        object,
        List.copyOf(indexes));
  }

  /** They do not name the rows object yet. */
  private List<IndexLabel> labelsFor(List<SealedRow> rows, RowCounts counts) {
    var labels = new ArrayList<IndexLabel>();
    for (Field field : spec.fields()) {
      IndexSettings settings = spec.indexes().get(field.name());
      if (settings != null) {
        labels.add(new IndexLabel(field, settings, 0, 0, rows.size(), counts.shards().size() > 1));
      }
    }
    return labels;
  }

  /** Returns the rows object, and adds each index to {@code indexes}. */
  private ByteBuffer writeObjects(
      List<SealedRow> rows,
      List<IndexLabel> labels,
      boolean urgent,
      @Nullable RowMerge merge,
      List<BuiltIndex> indexes) {
    var begun = new ArrayList<Function<IndexLabel, ByteBuffer>>();
    ByteBuffer object = writeRowsBeside(rows, labels, urgent, merge, begun);
    int crc32c = StoredObject.checksum(object);
    for (Function<IndexLabel, ByteBuffer> index : begun) {
      IndexLabel early = labels.get(indexes.size());
      var label =
          new IndexLabel(
              early.field(),
              early.settings(),
              object.remaining(),
              crc32c,
              rows.size(),
              early.spansShards());
      indexes.add(new BuiltIndex(label.field().name(), label.settings(), index.apply(label)));
    }
    return object;
  }

  /** Returns the rows object, and adds each index to {@code begun}. */
  private ByteBuffer writeRowsBeside(
      List<SealedRow> rows,
      List<IndexLabel> labels,
      boolean urgent,
      @Nullable RowMerge merge,
      List<Function<IndexLabel, ByteBuffer>> begun) {
    boolean isSeal = urgent && merge == null;
    Supplier<List<Function<IndexLabel, ByteBuffer>>> indexes =
        WriteCores.begin(
            isSeal ? rows.size() : 0, labels, label -> beginIndex(label, rows, urgent, merge));
    var object = new AtomicReference<ByteBuffer>();
    JobCores.run(
        isSeal ? 0 : rows.size(),
        () -> object.set(engine.writeRows(spec, rows, scratch)),
        () -> begun.addAll(indexes.get()));
    return Objects.requireNonNull(object.get());
  }

  /** Adds to each row what it would take of an index of {@code share} of the rows. */
  private void addIndexBytes(
      IndexLabel label, BuiltIndex index, List<SealedRow> rows, double share, long[] byRow) {
    float[] known = engine.bytesByRow(label, index.bytes().duplicate(), share);
    if (known != null) {
      Arrays.setAll(byRow, row -> byRow[row] + Math.round(known[row]));
      return;
    }
    int place = spec.fields().indexOf(label.field());
    long[] values = rows.stream().mapToLong(row -> valueBytes(row, place)).toArray();
    double scale = (double) index.bytes().remaining() / Math.max(1, Arrays.stream(values).sum());
    Arrays.setAll(byRow, row -> byRow[row] + Math.round(scale * values[row]));
  }

  /** All of a field's vectors have one size, and none is copied out of its object for this. */
  private long valueBytes(SealedRow row, int place) {
    RowFields fields = row.fields();
    for (byte field : fields == null ? new byte[0] : fields.shape()) {
      if (RowFields.placeOf(field) == place) {
        return spec.fields().get(place).type() == FieldType.VECTOR
            ? 1
            : RawBytes.of(row.value(place));
      }
    }
    return 0;
  }

  private Function<IndexLabel, ByteBuffer> beginIndex(
      IndexLabel early, List<SealedRow> rows, boolean urgent, @Nullable RowMerge merge) {
    List<@Nullable Object> values = new FieldValues(spec.fields().indexOf(early.field()), rows);
    if (urgent && merge == null) {
      return engine.beginIndex(early, values).andThen(ByteBuffer::wrap);
    }
    Engine.EarlierIndexes earlier =
        merge == null ? Engine.EarlierIndexes.NONE : tables -> merge.indexesLike(early, tables);
    boolean quick = urgent || (shortLived && early.settings() instanceof IndexSettings.Text);
    return engine.mergeIndex(early, values, quick, earlier, scratch);
  }
}
