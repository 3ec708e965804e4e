package dev.tidemark.engine.flat;

import static dev.tidemark.engine.InvalidObjectException.require;

import dev.tidemark.engine.Engine;
import dev.tidemark.engine.IndexLabel;
import dev.tidemark.engine.InvalidObjectException;
import dev.tidemark.engine.Scratch;
import dev.tidemark.engine.SpillOutput;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexInput;
import org.jspecify.annotations.Nullable;

/** One field's index: a format number, its label, and then a body of its own kind. */
sealed interface IndexObject permits TextIndex, VectorIndex {
  int MAGIC = 'T' | 'D' << 8 | 'M' << 16 | 'I' << 24;
  int FORMAT = 3;
  int FORMAT_2 = 2;

  /** Formats 4 and 5 changed only rows objects. */
  int FORMAT_6 = 6;

  IndexLabel label();

  default void checkLabel(IndexLabel wanted) {
    if (!label().equals(wanted.asStored())) {
      throw new InvalidObjectException(
          "an index was built for other rows or settings: for %s, not %s"
              .formatted(label(), wanted));
    }
  }

  /** The format that a new index is to have. */
  static int formatFor(IndexLabel label, boolean urgent) {
    return label.settings() instanceof IndexSettings.Text
            && TextIndexWriter.wantsGuides(label, urgent)
        ? FORMAT_6
        : FORMAT;
  }

  static byte[] write(IndexLabel label, List<@Nullable Object> values, boolean urgent, int format) {
    return SpillOutput.arrayOf(
        begin(label, values, Engine.EarlierIndexes.NONE, urgent, format, Scratch.HEAP)
            .apply(label));
  }

  /** Writes the body, which does not depend on the length and checksum of the rows. */
  static Function<IndexLabel, ByteBuffer> begin(
      IndexLabel label,
      List<@Nullable Object> values,
      Engine.EarlierIndexes earlier,
      boolean urgent,
      int format,
      Scratch scratch) {
    SpillOutput out = scratch.newOutput();
    if (label.settings() instanceof IndexSettings.Text text) {
      int written =
          new TextIndexWriter(out, text.fullName(), values.size(), format).write(values, earlier);
      return whole -> join(written, whole, out);
    }
    try {
      switch (label.settings()) {
        case IndexSettings.Vector vector when format == FORMAT_2 ->
            LuceneVectorIndex.write(out, vector, values, VectorIndex.wantsGraph(label, urgent));
        case IndexSettings.Vector vector ->
            FlatVectorIndex.write(
                out, vector, values, label.field(), VectorIndex.wantsGraph(label, urgent));
        default -> throw new InvalidObjectException("an opaque index");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return whole -> join(format, whole, out);
  }

  private static ByteBuffer join(int format, IndexLabel label, SpillOutput body) {
    SpillOutput object = body.newSibling();
    object.writeInt(MAGIC);
    object.writeInt(format);
    try {
      writeLabel(object, label);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    object.take(body);
    return object.finish();
  }

  /** The format of an object that {@link #read} has taken. */
  static int formatOf(ByteBuffer object) {
    return object.slice().order(ByteOrder.LITTLE_ENDIAN).getInt(Integer.BYTES);
  }

  static IndexObject read(ByteBuffer object) {
    ByteBuffer bytes = object.slice().order(ByteOrder.LITTLE_ENDIAN);
    var in = new BufferInput(bytes, 0, bytes.limit());
    try {
      require(in.readInt() == MAGIC, "not an index object");
      int format = in.readInt();
      require(
          format == FORMAT_6 || format == FORMAT || format == FORMAT_2,
          "an index object has format %d, and this release reads %d, %d and %d",
          format,
          FORMAT_2,
          FORMAT,
          FORMAT_6);
      IndexLabel label = readLabel(in);
      int body = (int) in.getFilePointer();
      return switch (label.settings()) {
        case IndexSettings.Opaque _ -> throw new InvalidObjectException("an opaque index");
        case IndexSettings.Text _ -> new TextIndex(label, label.rowCount(), bytes, body, format);
        case IndexSettings.Vector _ when format == FORMAT_2 -> new LuceneVectorIndex(label, in);
        case IndexSettings.Vector _ -> new FlatVectorIndex(label, bytes, body);
      };
    } catch (InvalidObjectException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      throw new InvalidObjectException("an index object is malformed", e);
    }
  }

  private static void writeLabel(DataOutput out, IndexLabel label) throws IOException {
    out.writeString(label.field().name());
    out.writeVInt(label.field().dimensions());
    switch (label.settings()) {
      case IndexSettings.Opaque _ -> throw new InvalidObjectException("an opaque index");
      case IndexSettings.Text text -> out.writeString(text.fullName());
      case IndexSettings.Vector vector -> {
        out.writeVInt(vector.m());
        out.writeVInt(vector.efConstruction());
      }
    }
    out.writeVLong(label.rowsLength());
    out.writeInt(label.rowsCrc32c());
    out.writeVInt(label.rowCount());
    out.writeByte((byte) (label.spansShards() ? 1 : 0));
  }

  private static IndexLabel readLabel(IndexInput in) throws IOException {
    String name = PackedDirectory.readName(in);
    int dimensions = in.readVInt();
    boolean text = dimensions == 0;
    return new IndexLabel(
        new Field(name, text ? FieldType.TEXT : FieldType.VECTOR, dimensions),
        text
            ? IndexSettings.Text.named(PackedDirectory.readName(in))
            : new IndexSettings.Vector(in.readVInt(), in.readVInt()),
        in.readVLong(),
        in.readInt(),
        in.readVInt(),
        Objects.checkIndex(in.readByte(), 2) == 1);
  }
}
