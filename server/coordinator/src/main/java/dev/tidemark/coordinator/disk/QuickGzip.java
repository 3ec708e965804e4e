package dev.tidemark.coordinator.disk;

import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.module.SimpleModule;

/**
 * Gzip that spends little. Most of a large snapshot is rows, on which more effort gains little, and
 * receipts. Those are long arrays of hashes, and are passed through as they are: trying to compress
 * them took a tenth of a busy cluster's CPU.
 */
final class QuickGzip extends GZIPOutputStream {
  private static final int MANY_HASHES = 10_000;

  QuickGzip(OutputStream out, int bufferBytes) throws IOException {
    super(out, bufferBytes);
    def.setLevel(Deflater.BEST_SPEED);
  }

  /** It changes none of the bytes that a mapper writes. */
  static JacksonModule module() {
    return new SimpleModule("hashes").addSerializer(long[].class, new Hashes());
  }

  /** A writer of a mapper with the {@link #module}, which tells this stream where hashes are. */
  ObjectWriter steering(ObjectWriter plain) {
    return plain.withAttribute(QuickGzip.class, this);
  }

  private static final class Hashes extends ValueSerializer<long[]> {
    @Override
    public void serialize(long[] values, JsonGenerator out, SerializationContext context) {
      if (values.length >= MANY_HASHES
          && context.getAttribute(QuickGzip.class) instanceof QuickGzip gzip) {
        gzip.def.setLevel(Deflater.NO_COMPRESSION);
        out.writeArray(values, 0, values.length);
        gzip.def.setLevel(Deflater.BEST_SPEED);
      } else {
        out.writeArray(values, 0, values.length);
      }
    }
  }

  /** Leaves the stream that it writes to open. */
  @Override
  public void close() throws IOException {
    try {
      finish();
      out.flush();
    } finally {
      def.end();
    }
  }
}
