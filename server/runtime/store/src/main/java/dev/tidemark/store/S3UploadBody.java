package dev.tidemark.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import software.amazon.awssdk.core.sync.RequestBody;

/** The body of one request to S3. */
final class S3UploadBody implements Closeable {
  /**
   * A socket has no timeout for writing, so a request that takes no byte for this long is ended.
   */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final Payload payload;
  private final List<InputStream> opened = new CopyOnWriteArrayList<>();
  private final AtomicLong reads = new AtomicLong();

  S3UploadBody(Payload payload) {
    this.payload = payload;
  }

  /** Its CRC-32C, as S3's header has it. */
  String checksum() throws IOException {
    try (var in = new CheckedInputStream(payload.opener().open(), new CRC32C())) {
      in.transferTo(OutputStream.nullOutputStream());
      int crc = (int) in.getChecksum().getValue();
      return Base64.getEncoder().encodeToString(ByteBuffer.allocate(4).putInt(crc).array());
    }
  }

  <T> T send(Function<RequestBody, T> request) throws IOException {
    var body =
        RequestBody.fromContentProvider(this::open, payload.length(), "application/octet-stream");
    return Interruptible.call(() -> request.apply(body), PATIENCE, reads::get);
  }

  private InputStream open() {
    try {
      opened.add(payload.opener().open());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new BulkStream(opened.getLast()) {
      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        reads.incrementAndGet();
        return source.read(buffer, offset, length);
      }
    };
  }

  @Override
  public void close() throws IOException {
    for (InputStream stream : opened) {
      stream.close();
    }
  }
}
