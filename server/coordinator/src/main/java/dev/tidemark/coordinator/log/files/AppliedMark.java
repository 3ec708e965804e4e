package dev.tidemark.coordinator.log.files;

import dev.tidemark.wire.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.OptionalLong;
import java.util.zip.CRC32C;

/**
 * How far a member has applied its log, kept outside the log. A log that ends sooner has lost an
 * entry, where otherwise nothing could tell that from a write that a crash cut short.
 *
 * <p>It is one word of a mapped file, so it costs an entry no call and no sync. It is exact after a
 * kill, and may be behind after a power cut. It is never ahead, as only synced entries are applied.
 */
public final class AppliedMark {
  private static final int CHECK_BITS = 16;

  private final MappedByteBuffer word;
  private long index;

  private AppliedMark(MappedByteBuffer word, long index) {
    this.word = word;
    this.index = index;
  }

  /** Empty if the file is damaged, or missing as it is before release 0.5.0. */
  static OptionalLong read(Path file) throws IOException {
    if (!Files.exists(file) || Files.size(file) != Long.BYTES) {
      return OptionalLong.empty();
    }
    long stored = ByteBuffer.wrap(Files.readAllBytes(file)).getLong();
    long index = stored >> CHECK_BITS;
    return stored == withCheck(index) ? OptionalLong.of(index) : OptionalLong.empty();
  }

  static AppliedMark create(Path file, long index) throws IOException {
    DurableFiles.replace(file, out -> out.write(bytes(withCheck(index))));
    try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      return new AppliedMark(channel.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES), index);
    }
  }

  /** For one thread at a time, before anyone is told of the entry. */
  public void raiseTo(long applied) {
    if (applied > index) {
      index = applied;
      word.putLong(0, withCheck(applied));
    }
  }

  private static long withCheck(long index) {
    var checksum = new CRC32C();
    checksum.update(bytes(index));
    return (index << CHECK_BITS) | (checksum.getValue() >>> (Integer.SIZE - CHECK_BITS));
  }

  private static byte[] bytes(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }
}
