package dev.tidemark.node.load;

import dev.tidemark.engine.HeapAllowance;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.cache.ObjectCache;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The dead rows of a parked slice's segments, as bit sets end to end. Without any, it has no file.
 */
final class MarksFile {
  private record Span(long offset, int length, int crc32c) {}

  private final Path file;
  private final Map<Long, Span> spans = new HashMap<>();

  private MarksFile(Path file) {
    this.file = file;
  }

  static long lengthOf(Map<Long, BitSet> dead) {
    return dead.values().stream().mapToLong(rows -> Math.ceilDiv(rows.length(), Byte.SIZE)).sum();
  }

  static MarksFile write(Path file, Map<Long, BitSet> dead) throws IOException {
    var marks = new MarksFile(file);
    if (!dead.isEmpty()) {
      try (var out = new RandomAccessFile(file.toFile(), "rw")) {
        for (Map.Entry<Long, BitSet> each : dead.entrySet()) {
          byte[] bytes = each.getValue().toByteArray();
          marks.spans.put(
              each.getKey(), new Span(out.getFilePointer(), bytes.length, checksum(bytes)));
          out.write(bytes);
        }
      }
    }
    return marks;
  }

  BitSet read(long segment, HeapAllowance heap) {
    Span span = spans.get(segment);
    if (span == null) {
      return new BitSet(0);
    }
    heap.take(span.length());
    try (var in = new RandomAccessFile(file.toFile(), "r")) {
      var bytes = new byte[span.length()];
      in.seek(span.offset());
      in.readFully(bytes);
      if (checksum(bytes) != span.crc32c()) {
        throw new IOException(file + " does not match its checksum");
      }
      return BitSet.valueOf(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int checksum(byte[] bytes) {
    return StoredObject.checksum(ByteBuffer.wrap(bytes));
  }

  void delete() {
    ObjectCache.delete(file);
  }
}
