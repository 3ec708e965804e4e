package dev.tidemark.coordinator.log;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.coordinator.group.Attendance;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * Splits an entry into parts that fit Ratis's buffers, and joins them again, so that an entry can
 * be of any size. One whose parts do not all commit, in order and in one term, has no effect.
 */
final class Parts {
  static final int MAX_BYTES = 1 << 20;

  /** Each part starts with its number and the number of parts. */
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private static final ByteString NO_PARTS = ByteString.copyFrom(new byte[HEADER_BYTES]);

  /** The group's own entry at which {@link AppliedDigests} begin: part 1 of none. */
  static final ByteString BEGIN_DIGESTS =
      ByteString.copyFrom(ByteBuffer.allocate(HEADER_BYTES).putInt(0, 1));

  private ByteString joined = ByteString.EMPTY;
  private int taken;
  private long term;

  static List<ByteString> split(byte[] entry) {
    int count = Math.max(1, Math.ceilDiv(entry.length, MAX_BYTES));
    List<ByteString> parts = new ArrayList<>(count);
    for (int number = 0; number < count; number++) {
      int offset = number * MAX_BYTES;
      int length = Math.min(MAX_BYTES, entry.length - offset);
      ByteBuffer part = ByteBuffer.allocate(HEADER_BYTES + length);
      parts.add(
          ByteString.copyFrom(part.putInt(number).putInt(count).put(entry, offset, length).flip()));
    }
    return parts;
  }

  /** A part of no entry, which its count of 0 marks as the group's own. */
  static ByteString of(Attendance attendance) {
    return NO_PARTS.concat(ByteString.copyFrom(Format.encode(attendance)));
  }

  static Optional<Attendance> attendance(ByteString part) {
    return part.startsWith(NO_PARTS)
        ? Optional.of(Format.decode(part.substring(HEADER_BYTES).toByteArray(), Attendance.class))
        : Optional.empty();
  }

  /** Takes the log's next part, and returns the entry if that completes it. */
  Optional<byte[]> join(long partTerm, ByteString part) {
    ByteBuffer header = part.substring(0, HEADER_BYTES).asReadOnlyByteBuffer();
    int number = header.getInt();
    int count = header.getInt();
    if (number == 0 || number != taken || partTerm != term) {
      clear();
    }
    if (number != taken) {
      return Optional.empty();
    }
    term = partTerm;
    joined = joined.concat(part.substring(HEADER_BYTES));
    if (++taken < count) {
      return Optional.empty();
    }
    byte[] entry = joined.toByteArray();
    clear();
    return Optional.of(entry);
  }

  boolean midEntry() {
    return taken > 0;
  }

  void clear() {
    joined = ByteString.EMPTY;
    taken = 0;
  }
}
