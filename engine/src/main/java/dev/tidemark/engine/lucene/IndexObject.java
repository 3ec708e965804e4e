package dev.tidemark.engine.lucene;

import static dev.tidemark.engine.InvalidObjectException.require;

import dev.tidemark.engine.IndexLabel;
import dev.tidemark.engine.InvalidObjectException;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.index.CheckIndex;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.index.NoMergeScheduler;
import org.apache.lucene.index.Terms;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexInput;
import org.jspecify.annotations.Nullable;

/**
 * One field's index: its label, and a Lucene index of one segment with one field, whose document
 * numbers are the row numbers.
 */
record IndexObject(IndexLabel label, CodecReader reader, @Nullable Terms terms) {
  /** The name of the one Lucene field. */
  static final String FIELD = "f";

  private static final int MAGIC = 'T' | 'D' << 8 | 'M' << 16 | 'I' << 24;
  private static final int FORMAT = 1;

  static byte[] write(IndexLabel label, List<SealedRow> rows) throws IOException {
    IndexWriterConfig config =
        new IndexWriterConfig(null)
            .setUseCompoundFile(false)
            .setMergePolicy(NoMergePolicy.INSTANCE)
            .setMergeScheduler(NoMergeScheduler.INSTANCE)
            // Either limit would split the rows over several Lucene segments.
            .setMaxBufferedDocs(Integer.MAX_VALUE)
            .setRAMBufferSizeMB(IndexWriterConfig.DISABLE_AUTO_FLUSH);
    Function<Object, IndexableField> fieldOf =
        switch (label.settings()) {
          case IndexSettings.Text text -> new WeightedTerms(text.analyzer())::field;
          case IndexSettings.Vector vector -> {
            config.setCodec(Vectors.codec(vector, label.spansShards()));
            yield Vectors::field;
          }
        };
    try (var directory = new ByteBuffersDirectory()) {
      try (var writer = new IndexWriter(directory, config)) {
        for (SealedRow row : rows) {
          Object value = row.row().values().get(label.field().name());
          writer.addDocument(value == null ? List.of() : List.of(fieldOf.apply(value)));
        }
        if (writer.getDocStats().maxDoc != rows.size() || writer.numRamDocs() != rows.size()) {
          throw new IllegalStateException("an index no longer lines up with its rows");
        }
      }
      var out = new ByteBuffersDataOutput();
      out.writeInt(MAGIC);
      out.writeInt(FORMAT);
      writeLabel(out, label);
      PackedDirectory.write(out, directory);
      return out.toArrayCopy();
    }
  }

  static IndexObject read(ByteBuffer object) {
    ByteBuffer bytes = object.slice().order(ByteOrder.LITTLE_ENDIAN);
    var in = new BufferInput(bytes, 0, bytes.limit());
    try {
      require(in.readInt() == MAGIC, "not an index object");
      int format = in.readInt();
      require(
          format == FORMAT,
          "an index object has format %d, and this release reads %d",
          format,
          FORMAT);
      IndexLabel label = readLabel(in);
      var index = DirectoryReader.open(new PackedDirectory(in));
      require(
          index.leaves().size() == 1 && index.maxDoc() == label.rowCount() && !index.hasDeletions(),
          "an index object does not have one document for each row");
      var reader = (CodecReader) index.leaves().getFirst().reader();
      return new IndexObject(label, reader, reader.terms(FIELD));
    } catch (InvalidObjectException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      throw new InvalidObjectException("an index object is malformed", e);
    }
  }

  void checkLabel(IndexLabel wanted) {
    if (!label.equals(wanted)) {
      throw new InvalidObjectException(
          "an index was built for other rows or settings: for %s, not %s".formatted(label, wanted));
    }
  }

  /** Has Lucene read all of it. */
  void checkStructure() {
    try {
      reader.checkIntegrity();
      CheckIndex.testPostings(
          reader, null, false, CheckIndex.Level.MIN_LEVEL_FOR_INTEGRITY_CHECKS, true);
      CheckIndex.testVectors(reader, null, true);
      if (label.settings() instanceof IndexSettings.Text text) {
        Analysis.named(text.analyzer());
      } else {
        Vectors.check(reader, label.field().dimensions());
      }
    } catch (IOException | RuntimeException e) {
      throw new InvalidObjectException("an index object is malformed", e);
    }
  }

  private static void writeLabel(DataOutput out, IndexLabel label) throws IOException {
    out.writeString(label.field().name());
    out.writeVInt(label.field().dimensions());
    switch (label.settings()) {
      case IndexSettings.Text text -> out.writeString(text.analyzer());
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
            ? new IndexSettings.Text(PackedDirectory.readName(in))
            : new IndexSettings.Vector(in.readVInt(), in.readVInt()),
        in.readVLong(),
        in.readInt(),
        in.readVInt(),
        in.readByte() != 0);
  }
}
