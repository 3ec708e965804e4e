package dev.tidemark.wire;

import static com.google.protobuf.WireFormat.WIRETYPE_END_GROUP;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_START_GROUP;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes one value in the layout that {@link RecordCodec} describes. */
final class RecordWriter {
  private static final int MANY_HASHES = 100;

  private final OutputStream sink;
  private final CodedOutputStream out;
  private final Set<Class<?>> sharedTypes;
  private final IdentityHashMap<Object, Integer> shared = new IdentityHashMap<>(0);

  RecordWriter(OutputStream sink, int bufferBytes, Set<Class<?>> sharedTypes) {
    this.sink = sink;
    this.out = CodedOutputStream.newInstance(sink, bufferBytes);
    this.sharedTypes = sharedTypes;
  }

  void write(Schema schema, Object value) throws IOException {
    writeField(1, schema, value);
    out.flush();
  }

  private void writeField(int number, Schema schema, @Nullable Object value) throws IOException {
    if (value == null) {
      out.writeFixed32(number, 0);
      return;
    }
    switch (schema.kind) {
      case LONG -> out.writeSInt64(number, (Long) value);
      case INT -> out.writeSInt32(number, (Integer) value);
      case DOUBLE -> out.writeDouble(number, (Double) value);
      case BOOLEAN -> out.writeBool(number, (Boolean) value);
      case STRING -> out.writeByteArray(number, ((String) value).getBytes(UTF_8));
      case BYTES -> out.writeByteArray(number, (byte[]) value);
      case LONGS -> writeLongs(number, (long[]) value);
      case ENUM -> out.writeEnum(number, schema.numberAt(schema.placeOf(value)));
      case JSON -> out.writeByteArray(number, Cbor.write(value));
      case RECORD -> writeRecord(number, schema, value);
      case ONE_OF -> {
        int place = schema.placeOf(value.getClass());
        out.writeTag(number, WIRETYPE_START_GROUP);
        writeField(schema.numberAt(place), schema.part(place), value);
        out.writeTag(number, WIRETYPE_END_GROUP);
      }
      case LIST, SET -> {
        out.writeTag(number, WIRETYPE_START_GROUP);
        for (Object item : ((Collection<?>) value).toArray()) {
          writeField(1, schema.part(0), item);
        }
        out.writeTag(number, WIRETYPE_END_GROUP);
      }
      case MAP -> {
        out.writeTag(number, WIRETYPE_START_GROUP);
        for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
          writeField(1, schema.part(0), entry.getKey());
          writeField(2, schema.part(1), entry.getValue());
        }
        out.writeTag(number, WIRETYPE_END_GROUP);
      }
    }
  }

  private void writeRecord(int number, Schema schema, Object record) throws IOException {
    boolean sharing = sharedTypes.contains(schema.type);
    Integer earlier = sharing ? shared.putIfAbsent(record, shared.size()) : null;
    if (earlier != null) {
      out.writeUInt32(number, earlier);
      return;
    }
    out.writeTag(number, WIRETYPE_START_GROUP);
    if (sharing) {
      out.writeUInt32(Schema.SHARED_AS, shared.size() - 1);
    }
    @Nullable Object[] values = schema.components().split(record);
    for (int place = 0; place < values.length; place++) {
      Object value = values[place];
      if (schema.isNullable(place) ? value != null : !isEmpty(schema.part(place), value)) {
        writeField(place + 1, schema.part(place), value);
      }
    }
    out.writeTag(number, WIRETYPE_END_GROUP);
  }

  /** An enum is always written, so that the order of its constants may change. */
  private static boolean isEmpty(Schema schema, @Nullable Object value) {
    return value != null
        && switch (schema.kind) {
          case LONG -> (Long) value == 0;
          case INT -> (Integer) value == 0;
          case DOUBLE -> value.equals(schema.empty);
          case BOOLEAN -> !(Boolean) value;
          case STRING -> ((String) value).isEmpty();
          case BYTES -> ((byte[]) value).length == 0;
          case LONGS -> ((long[]) value).length == 0;
          case LIST, SET -> ((Collection<?>) value).isEmpty();
          case MAP -> ((Map<?, ?>) value).isEmpty();
          case ENUM, RECORD, ONE_OF, JSON -> false;
        };
  }

  private void writeLongs(int number, long[] values) throws IOException {
    out.writeTag(number, WIRETYPE_LENGTH_DELIMITED);
    out.writeUInt32NoTag(Math.multiplyExact(values.length, Long.BYTES));
    compress(values.length < MANY_HASHES);
    for (long value : values) {
      out.writeFixed64NoTag(value);
    }
    compress(true);
  }

  private void compress(boolean worthwhile) {
    if (sink instanceof RecordCodec.Compressor compressor) {
      compressor.compress(worthwhile);
    }
  }
}
