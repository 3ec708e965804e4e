package dev.tidemark.engine.flat;

import dev.tidemark.api.Edit;
import dev.tidemark.api.RowFields;
import dev.tidemark.engine.InvalidObjectException;
import dev.tidemark.engine.RowMark;
import dev.tidemark.engine.Scratch;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.engine.SpillOutput;
import dev.tidemark.engine.history.RepeatedSteps;
import dev.tidemark.engine.parallel.JobCores;
import dev.tidemark.engine.parallel.WriteCores;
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
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link RowsObject}, one part after another. Each part reads just its own field of each
 * row, so a compaction never has whole rows on the heap.
 */
final class RowsWriter {
  private static final int PART_HEAP_PER_ROW = 16;

  /**
   * Deletes of larger rows free more than seal numbers take, before they have filled their room.
   */
  private static final int SMALL_ROW_BYTES = 128;

  private final CollectionSpec spec;
  private final Origins origins;
  private final List<SealedRow> rows;
  private final List<Consumer<SpillOutput>> parts = new ArrayList<>();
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

  /**
   * Whether these are small plain rows from which others were dropped, and whose seal numbers would
   * get wider. A seal stores none, so its first rewrite added more than a few deletes had freed
   * ({@code RewriteSizeTest}).
   */
  private boolean wouldGrowByNumbers() {
    List<RowsObject> sources = origins.sources;
    if (sources.stream().noneMatch(it -> it.sealWidth() < Numbers.widthOf(newestSeal))) {
      return false;
    }
    int from = rows.getFirst().shard();
    int to = rows.getLast().shard() + 1;
    return sources.stream().mapToLong(it -> it.start(to) - it.start(from)).sum() > rows.size()
        && storedBytesPerRow() < SMALL_ROW_BYTES
        && rows.stream().allMatch(row -> row.mark().kind() == RowMark.Kind.PLAIN);
  }

  private long storedBytesPerRow() {
    return origins.sources.stream().mapToLong(RowsObject::valuesLength).sum()
        / origins.sources.stream().mapToLong(RowsObject::size).sum();
  }

  static ByteBuffer write(
      CollectionSpec spec, List<SealedRow> rows, boolean mayListMarks, Scratch scratch) {
    var writer = new RowsWriter(spec, rows, true);
    boolean needsRoom = writer.roomy && !rows.stream().allMatch(SealedRow::isDelete);
    boolean listed =
        mayListMarks
            && !needsRoom
            && (ListedMarks.suit(rows) || writer.wouldGrowByNumbers())
            && rows.stream().noneMatch(SealedRow::isNewInFormat8);
    return writer.writeParts(StoredMarks.repeatedIn(rows), listed, scratch);
  }

  /** It has the lowest format that can hold the rows and what is {@code repeated}. */
  static ByteBuffer write(
      CollectionSpec spec,
      List<SealedRow> rows,
      @Nullable RepeatedSteps repeated,
      boolean mayKeepRoom,
      Scratch scratch) {
    return new RowsWriter(spec, rows, mayKeepRoom).writeParts(repeated, false, scratch);
  }

  static ByteBuffer writeFormat7(CollectionSpec spec, List<SealedRow> rows, Scratch scratch) {
    return new RowsWriter(spec, rows, false).writeParts(null, true, scratch);
  }

  private ByteBuffer writeParts(@Nullable RepeatedSteps repeated, boolean listed, Scratch scratch) {
    parts.add(out -> writeSealsAndIds(out, listed));
    for (int place = 0; place < spec.fields().size(); place++) {
      addField(place);
    }
    parts.add(this::writeShapes);
    parts.add(out -> StoredMarks.write(out, rows, repeated, roomy && !listed, listed));
    parts.add(out -> IdFilter.write(out, rows, starts));
    if (listed) {
      return finish(scratch, RowsHeader.FORMAT_7);
    }
    if (rows.stream().anyMatch(SealedRow::isNewInFormat8)) {
      return finish(scratch, RowsHeader.FORMAT_8);
    }
    if (quantizes(spec)) {
      return finish(scratch, RowsHeader.FORMAT_6);
    }
    if (rows.stream().anyMatch(SealedRow::isNewInFormat5)) {
      return finish(scratch, RowsHeader.FORMAT_5);
    }
    return finish(scratch, repeated == null ? RowsHeader.FORMAT : RowsHeader.FORMAT_4);
  }

  private static boolean quantizes(CollectionSpec spec) {
    return spec.fields().stream().anyMatch(field -> field.quantize() != null);
  }

  /** What a pipeline that writes format 2 must have written. */
  static ByteBuffer writeFormat2(CollectionSpec spec, List<SealedRow> rows) {
    InvalidObjectException.require(!quantizes(spec), "format 2 cannot hold a quantized field");
    var writer = new RowsWriter(spec, rows, false);
    writer.parts.add(out -> writer.writeSealsAndIds(out, false));
    for (int place = 0; place < spec.fields().size(); place++) {
      int field = place;
      boolean text = spec.fields().get(place).type() == FieldType.TEXT;
      writer.parts.add(
          text
              ? _ -> {}
              : out -> new ColumnWriter(writer.origins, field, out.newSibling()).writeSingle(out));
    }
    writer.parts.add(out -> Strings.write(out, rows.stream().map(SealedRow::json).toList()));
    return writer.finish(Scratch.HEAP, RowsHeader.FORMAT_2);
  }

  private void addField(int place) {
    Field field = spec.fields().get(place);
    parts.add(
        field.type() == FieldType.TEXT
            ? _ -> {}
            : out -> new ColumnWriter(origins, place, out.newSibling()).write(out));
    parts.add(
        switch (field.type()) {
          case TEXT, DATE -> out -> TextsWriter.write(out, origins, place);
          case VECTOR -> out -> Vectors.write(out, rows, place, field);
          case KEYWORD, LONG, DOUBLE, BOOLEAN -> _ -> {};
        });
  }

  private void writeSealsAndIds(SpillOutput out, boolean format7) {
    var seals = new long[rows.size()];
    var ids = new Strings.Writer(out);
    for (int at = 0; at < seals.length; at++) {
      SealedRow row = rows.get(at);
      seals[at] = row.seal();
      ids.add(new BytesRef(row.id()));
    }
    if (format7) {
      out.writeByte(RowsObject.SEALS_AS_OFFSETS);
      Offsets.write(out, seals);
    } else {
      Numbers.writeWithWidth(out, seals, roomy);
    }
    ids.finish();
  }

  /** The distinct shapes as they first occur, and each row's among them from 1, or 0 for none. */
  private void writeShapes(SpillOutput out) {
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

  private ByteBuffer finish(Scratch scratch, int format) {
    var offsets = new int[parts.size() - 1];
    var header = new RowsHeader(format, RowLayout.of(spec).digest(), newestSeal, starts, offsets);
    var head = new byte[header.length()];
    SpillOutput out = scratch.newOutput();
    out.writeBytes(head);
    List<Consumer<SpillOutput>> inOrder = sideBySide(scratch);
    inOrder.getFirst().accept(out);
    for (int part = 0; part < offsets.length; part++) {
      offsets[part] = out.size() - head.length;
      inOrder.get(part + 1).accept(out);
    }
    header.write(ByteBuffer.wrap(head).order(ByteOrder.LITTLE_ENDIAN));
    out.overwriteStart(head);
    return out.finish();
  }

  /** The parts, which are written already if that is best done side by side. */
  private List<Consumer<SpillOutput>> sideBySide(Scratch scratch) {
    if (origins.sources.isEmpty()) {
      return WriteCores.areParallel(rows.size())
          ? WriteCores.map(rows.size(), parts, part -> writtenAhead(part, scratch))
          : parts;
    }
    // A job is given as much heap as its rows have bytes, which for small rows is one part's.
    boolean fit = storedBytesPerRow() >= (long) PART_HEAP_PER_ROW * spec.fields().size();
    return fit && rows.size() >= JobCores.LEAST_ROWS
        ? JobCores.map(parts, part -> writtenAhead(part, scratch))
        : parts;
  }

  /** Writes a part now, and returns what copies it. */
  private static Consumer<SpillOutput> writtenAhead(Consumer<SpillOutput> part, Scratch scratch) {
    SpillOutput written = scratch.newOutput();
    part.accept(written);
    return out -> out.take(written);
  }
}
