package dev.tidemark.engine.flat;

import dev.tidemark.api.Edit;
import dev.tidemark.api.RowFields;
import dev.tidemark.engine.InvalidObjectException;
import dev.tidemark.engine.Parts;
import dev.tidemark.engine.RepeatedSteps;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.RowLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link RowsObject}, one part after another. Each part reads just its own field of each
 * row, so a compaction never has whole rows on the heap.
 */
final class RowsWriter {
  private final CollectionSpec spec;
  private final Origins origins;
  private final List<SealedRow> rows;
  private final List<Consumer<ByteBuffersDataOutput>> parts = new ArrayList<>();
  private final int[] starts;
  private long newestSeal;

  /** See {@link #keepsRoom}. */
  private final boolean roomy;

  private RowsWriter(CollectionSpec spec, List<SealedRow> rows, boolean mayKeepRoom) {
    this.spec = spec;
    this.rows = rows;
    starts = new int[spec.shards() + 1];
    origins = new Origins(rows);
    roomy = mayKeepRoom && keepsRoom();
    for (SealedRow row : rows) {
      starts[row.shard() + 1]++;
      newestSeal = Math.max(newestSeal, row.seal());
    }
    for (int shard = 1; shard < starts.length; shard++) {
      starts[shard] += starts[shard - 1];
    }
    parts.add(this::writeSealsAndIds);
  }

  /**
   * Whether the seal numbers and epochs are as wide as they will get. A deleted row leaves its
   * revision with a new number and epoch, which widened those of every row. A segment of small rows
   * so grew by being cleaned, and a full node could not be emptied ({@code RewriteSizeTest}). Rows
   * that were stored without that room stay so, or they would grow now.
   */
  private boolean keepsRoom() {
    return rows.stream().anyMatch(row -> row.mark().revision() != Edit.NO_REVISION)
        && Arrays.stream(origins.sourceOf)
                .filter(source -> source != Origins.NONE)
                .map(source -> origins.sources.get(source).isRoomy() ? 1 : -1)
                .sum()
            >= 0;
  }

  static byte[] write(CollectionSpec spec, List<SealedRow> rows) {
    return write(spec, rows, StoredMarks.repeatedIn(rows), true);
  }

  /** It has the lowest format that can hold the rows and what is {@code repeated}. */
  static byte[] write(
      CollectionSpec spec,
      List<SealedRow> rows,
      @Nullable RepeatedSteps repeated,
      boolean mayKeepRoom) {
    var writer = new RowsWriter(spec, rows, mayKeepRoom);
    for (int place = 0; place < spec.fields().size(); place++) {
      writer.addField(place);
    }
    writer.parts.add(writer::writeShapes);
    writer.parts.add(out -> StoredMarks.write(out, rows, repeated, writer.roomy));
    writer.parts.add(out -> IdFilter.write(out, rows, writer.starts));
    if (quantizes(spec)) {
      return writer.finish(RowsHeader.FORMAT_6);
    }
    if (rows.stream().anyMatch(SealedRow::isNewInFormat5)) {
      return writer.finish(RowsHeader.FORMAT_5);
    }
    return writer.finish(repeated == null ? RowsHeader.FORMAT : RowsHeader.FORMAT_4);
  }

  private static boolean quantizes(CollectionSpec spec) {
    return spec.fields().stream().anyMatch(field -> field.quantize() != null);
  }

  /** What a pipeline that writes format 2 must have written. */
  static byte[] writeFormat2(CollectionSpec spec, List<SealedRow> rows) {
    InvalidObjectException.require(!quantizes(spec), "format 2 cannot hold a quantized field");
    var writer = new RowsWriter(spec, rows, false);
    for (int place = 0; place < spec.fields().size(); place++) {
      boolean text = spec.fields().get(place).type() == FieldType.TEXT;
      writer.parts.add(text ? _ -> {} : new ColumnWriter(writer.origins, place)::writeSingle);
    }
    writer.parts.add(out -> Strings.write(out, rows.stream().map(SealedRow::json).toList()));
    return writer.finish(RowsHeader.FORMAT_2);
  }

  private void addField(int place) {
    Field field = spec.fields().get(place);
    parts.add(
        field.type() == FieldType.TEXT
            ? _ -> {}
            : out -> new ColumnWriter(origins, place).write(out));
    parts.add(
        switch (field.type()) {
          case TEXT, DATE -> out -> TextsWriter.write(out, origins, place);
          case VECTOR -> out -> Vectors.write(out, rows, place, field);
          case KEYWORD, LONG, DOUBLE, BOOLEAN -> _ -> {};
        });
  }

  private void writeSealsAndIds(ByteBuffersDataOutput out) {
    var seals = new long[rows.size()];
    var ids = new ArrayList<byte[]>(rows.size());
    for (SealedRow row : rows) {
      seals[ids.size()] = row.seal();
      ids.add(row.id());
    }
    Numbers.writeWithWidth(out, seals, roomy);
    Strings.write(out, ids);
  }

  /** The distinct shapes as they first occur, and each row's among them from 1, or 0 for none. */
  private void writeShapes(ByteBuffersDataOutput out) {
    var shapes = new Distinct();
    var byRow = new int[rows.size()];
    for (int row = 0; row < byRow.length; row++) {
      RowFields fields = rows.get(row).fields();
      if (fields != null) {
        byte[] shape = fields.shape();
        byRow[row] = shapes.numberOf(shape, 0, shape.length) + 1;
      }
    }
    Strings.write(out, shapes, IntStream.range(0, shapes.size()).toArray());
    Numbers.write(out, byRow, Numbers.widthOf(shapes.size()));
  }

  /** A writer waits for new rows. Stored ones are a job's, which keeps to its one core. */
  private byte[] finish(int format) {
    var body = new ArrayList<ByteBuffersDataOutput>();
    var offsets = new int[parts.size()];
    if (Parts.areParallel(rows.size()) && origins.sources.isEmpty()) {
      body.addAll(Parts.map(rows.size(), parts, RowsWriter::written));
      Arrays.setAll(
          offsets,
          part -> Math.toIntExact((part == 0 ? 0 : offsets[part - 1]) + body.get(part).size()));
    } else {
      body.add(new ByteBuffersDataOutput());
      for (int part = 0; part < offsets.length; part++) {
        parts.get(part).accept(body.getFirst());
        offsets[part] = Math.toIntExact(body.getFirst().size());
      }
    }
    int layout = RowLayout.of(spec).digest();
    int last = offsets.length - 1;
    var header = new RowsHeader(format, layout, newestSeal, starts, Arrays.copyOf(offsets, last));
    var out = ByteBuffer.allocate(Math.addExact(header.length(), offsets[last]));
    header.write(out.order(ByteOrder.LITTLE_ENDIAN));
    body.forEach(part -> part.toBufferList().forEach(out::put));
    return out.array();
  }

  private static ByteBuffersDataOutput written(Consumer<ByteBuffersDataOutput> part) {
    var out = new ByteBuffersDataOutput();
    part.accept(out);
    return out;
  }
}
