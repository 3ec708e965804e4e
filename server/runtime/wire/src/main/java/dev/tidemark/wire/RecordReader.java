package dev.tidemark.wire;

import static com.google.protobuf.WireFormat.WIRETYPE_END_GROUP;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_START_GROUP;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static com.google.protobuf.WireFormat.getTagFieldNumber;
import static com.google.protobuf.WireFormat.getTagWireType;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads one value in the layout that {@link RecordCodec} describes. */
final class RecordReader {
  private static final Object MISSING = new Object();
  private static final int END = 0;

  private final CodedInputStream in;
  private final Map<Integer, Object> shared = new HashMap<>();

  RecordReader(CodedInputStream in) {
    this.in = in;
  }

  Object read(Schema schema) throws IOException {
    int tag = nextTag();
    Object value = tag == END ? null : readField(tag, schema);
    if (value == null) {
      throw invalid(schema, "is missing");
    }
    return value;
  }

  /** The tag of the present group's next field, or {@link #END}. */
  private int nextTag() throws IOException {
    int tag = in.readTag();
    if (tag == 0) {
      throw new IOException("the value is cut short");
    }
    return getTagWireType(tag) == WIRETYPE_END_GROUP ? END : tag;
  }

  private @Nullable Object readField(int tag, Schema schema) throws IOException {
    if (tag == END || getTagWireType(tag) != wireTypeOf(schema.kind)) {
      return readStandIn(tag, schema);
    }
    return switch (schema.kind) {
      case LONG -> in.readSInt64();
      case INT -> in.readSInt32();
      case DOUBLE -> in.readDouble();
      case BOOLEAN -> in.readBool();
      case STRING -> in.readString();
      case BYTES -> in.readByteArray();
      case LONGS -> readLongs();
      case ENUM -> schema.choice(placeOf(in.readEnum(), schema));
      case JSON -> Cbor.read(in.readByteArray(), schema.type);
      case RECORD -> readRecord(schema);
      case ONE_OF -> readOneOf(schema);
      case LIST -> readItems(schema, new ArrayList<>());
      case SET -> readItems(schema, new LinkedHashSet<>());
      case MAP -> readMap(schema);
    };
  }

  private static int wireTypeOf(Schema.Kind kind) {
    return switch (kind) {
      case LONG, INT, BOOLEAN, ENUM -> WIRETYPE_VARINT;
      case DOUBLE -> WIRETYPE_FIXED64;
      case STRING, BYTES, LONGS, JSON -> WIRETYPE_LENGTH_DELIMITED;
      case RECORD, ONE_OF, LIST, SET, MAP -> WIRETYPE_START_GROUP;
    };
  }

  /** Reads a null, or the number of a shared record. */
  private @Nullable Object readStandIn(int tag, Schema schema) throws IOException {
    if (getTagWireType(tag) == WIRETYPE_FIXED32) {
      in.skipField(tag);
      return null;
    }
    Object earlier = getTagWireType(tag) == WIRETYPE_VARINT ? shared.get(in.readUInt32()) : null;
    if (!schema.type.isInstance(earlier)) {
      throw invalid(schema, "was written as another type");
    }
    return earlier;
  }

  private Object readRecord(Schema schema) throws IOException {
    @Nullable Object[] values = allMissing(schema);
    int sharedAs = -1;
    for (int tag = nextTag(); tag != END; tag = nextTag()) {
      int number = getTagFieldNumber(tag);
      if (number <= values.length) {
        values[number - 1] = readField(tag, schema.part(number - 1));
      } else if (number == Schema.SHARED_AS) {
        sharedAs = in.readUInt32();
      } else {
        in.skipField(tag);
      }
    }
    Object record = complete(schema, values);
    if (sharedAs >= 0) {
      shared.put(sharedAs, record);
    }
    return record;
  }

  private static @Nullable Object[] allMissing(Schema schema) {
    var values = new @Nullable Object[schema.partCount()];
    Arrays.fill(values, MISSING);
    return values;
  }

  private static Object complete(Schema schema, @Nullable Object[] values) {
    for (int place = 0; place < values.length; place++) {
      if (MISSING.equals(values[place])) {
        values[place] = schema.isNullable(place) ? null : emptyOf(schema.part(place));
      }
    }
    return schema.components().join(values);
  }

  private static @Nullable Object emptyOf(Schema schema) {
    return schema.kind == Schema.Kind.RECORD ? complete(schema, allMissing(schema)) : schema.empty;
  }

  private @Nullable Object readOneOf(Schema schema) throws IOException {
    int tag = nextTag();
    Object value = readField(tag, schema.part(placeOf(getTagFieldNumber(tag), schema)));
    if (nextTag() != END) {
      throw invalid(schema, "is of two kinds at once");
    }
    return value;
  }

  private Object readItems(Schema schema, Collection<@Nullable Object> items) throws IOException {
    for (int tag = nextTag(); tag != END; tag = nextTag()) {
      items.add(readField(tag, schema.part(0)));
      in.resetSizeCounter(); // A snapshot may pass the library's limit of 2 GiB.
    }
    return items;
  }

  private Object readMap(Schema schema) throws IOException {
    var map = new LinkedHashMap<@Nullable Object, @Nullable Object>();
    for (int tag = nextTag(); tag != END; tag = nextTag()) {
      map.put(readField(tag, schema.part(0)), readField(nextTag(), schema.part(1)));
    }
    return map;
  }

  /** The bytes are read first, so that a damaged length cannot ask for gigabytes. */
  private long[] readLongs() throws IOException {
    byte[] bytes = in.readByteArray();
    var values = new long[bytes.length / Long.BYTES];
    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(values);
    return values;
  }

  private static int placeOf(int number, Schema schema) throws IOException {
    int place = schema.placeOfNumber(number);
    if (place < 0) {
      throw invalid(schema, "is of a kind that this release does not know");
    }
    return place;
  }

  private static IOException invalid(Schema schema, String why) {
    return new IOException("a value of " + schema.type.getSimpleName() + " " + why);
  }
}
