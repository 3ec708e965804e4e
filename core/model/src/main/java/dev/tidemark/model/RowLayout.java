package dev.tidemark.model;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * Names the shards and fields for which some rows were checked or built.
 *
 * @param fields how many of the collection's fields there were. It may have gained more since.
 * @param digest is stored in rows objects, so it must never be worked out differently
 */
public record RowLayout(int fields, int digest) {
  public static RowLayout of(CollectionSpec spec) {
    return new RowLayout(spec.fields().size(), digestOf(spec, spec.fields().size()));
  }

  /** Whether such rows can be read under this definition. */
  public boolean suits(CollectionSpec spec) {
    return fields <= spec.fields().size() && digest == digestOf(spec, fields);
  }

  private static int digestOf(CollectionSpec spec, int fields) {
    var text = new StringBuilder().append(spec.shards());
    for (Field field : spec.fields().subList(0, fields)) {
      text.append(' ').append(field.name()).append(':').append(field.type());
      text.append(':').append(field.dimensions());
      text.append(field.quantize() == null ? "" : ":" + field.quantize());
    }
    return StoredObject.checksum(ByteBuffer.wrap(text.toString().getBytes(StandardCharsets.UTF_8)));
  }
}
