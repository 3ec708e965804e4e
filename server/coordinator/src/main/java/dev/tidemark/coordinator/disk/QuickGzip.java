package dev.tidemark.coordinator.disk;

import dev.tidemark.wire.RecordCodec;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/**
 * Gzip that spends little. Most of a large snapshot is rows, on which more effort gains little, and
 * receipts. Those are long arrays of hashes, and are passed through as they are: trying to compress
 * them took a tenth of a busy cluster's CPU.
 */
final class QuickGzip extends GZIPOutputStream implements RecordCodec.Compressor {

  QuickGzip(OutputStream out, int bufferBytes) throws IOException {
    super(out, bufferBytes);
    def.setLevel(Deflater.BEST_SPEED);
  }

  @Override
  public void compress(boolean worthwhile) {
    def.setLevel(worthwhile ? Deflater.BEST_SPEED : Deflater.NO_COMPRESSION);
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
