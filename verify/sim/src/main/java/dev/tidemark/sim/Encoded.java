package dev.tidemark.sim;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.wire.Codec;

/**
 * What is left of a value once the product has encoded and decoded it. Without that, a field that
 * is not stored, or an object that two processes share, would do no harm here.
 */
final class Encoded {
  private Encoded() {}

  /** A message, call or reply at the other end of the wire. */
  static <T> T sent(T value, Class<? super T> type) {
    Codec<T> codec = Codec.of(type);
    return codec.fromBytes(codec.toBytes(value));
  }

  /** A batch as a member reads it from the log. */
  static RecordBatch logged(RecordBatch batch) {
    return Format.decode(Format.encode(batch), RecordBatch.class);
  }

  /** A catalog's image as it is read from a snapshot or a backup. */
  static CatalogImage snapshot(Catalog catalog) {
    return Format.unpack(Format.pack(catalog.image()), CatalogImage.class);
  }
}
