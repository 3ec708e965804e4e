package dev.tidemark.coordinator.log.files;

import dev.tidemark.coordinator.group.LogEnd;
import dev.tidemark.wire.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/**
 * One of Ratis's log files: a header, then entries that each have a length and a checksum, then
 * perhaps zeros. Ratis's own reader cannot be used to check one. It takes a damaged length for the
 * end, fails on a long run of zeros, and sees nothing past the first bad byte.
 *
 * @param first the index at which it starts, by its name
 * @param last the same for its end, unless it was still open
 */
record LogFile(Path path, long first, OptionalLong last) {
  private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");
  private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);

  /** What each entry starts with, after its length: the protobuf tag of its term. */
  private static final int TERM_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;

  /** An entry with the right checksum, in the bytes {@code from} up to {@code to}. */
  record Entry(LogEnd at, int from, int to) {}

  /**
   * @param entries all that are sound, even after some that are not
   * @param endsInDoubt whether something follows them that is not just an entry cut short
   */
  record Content(List<Entry> entries, boolean endsInDoubt) {
    boolean hasHole() {
      int soundBytes = entries.stream().mapToInt(entry -> entry.to() - entry.from()).sum();
      return !entries.isEmpty() && HEADER.length + soundBytes < entries.getLast().to();
    }
  }

  static Optional<LogFile> named(Path path) {
    Matcher name = NAME.matcher(path.toFile().getName());
    if (!name.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        name.group(1) != null
            ? new LogFile(path, Long.parseLong(name.group(1)), OptionalLong.empty())
            : new LogFile(
                path,
                Long.parseLong(name.group(2)),
                OptionalLong.of(Long.parseLong(name.group(3)))));
  }

  Content read() throws IOException {
    byte[] bytes = Files.readAllBytes(path);
    int used = bytes.length;
    while (used > 0 && bytes[used - 1] == 0) {
      used--;
    }
    var entries = new ArrayList<Entry>();
    for (int offset = HEADER.length; offset < used; ) {
      Optional<Entry> entry = entryAt(bytes, offset);
      entry.ifPresent(entries::add);
      offset = entry.isPresent() ? entry.get().to() : offset + 1;
    }
    int sound = entries.isEmpty() ? HEADER.length : entries.getLast().to();
    return new Content(entries, sound < used && !isCutShort(bytes, sound, used));
  }

  private static Optional<Entry> entryAt(byte[] bytes, int from) {
    try {
      var in = CodedInputStream.newInstance(bytes, from, bytes.length - from);
      int length = in.readRawVarint32();
      int start = from + in.getTotalBytesRead();
      if (!isSound(bytes, start, length)) {
        return Optional.empty();
      }
      LogEntryProto entry = LogEntryProto.parser().parseFrom(bytes, start, length);
      var at = new LogEnd(entry.getTerm(), entry.getIndex());
      return Optional.of(new Entry(at, from, start + length + Integer.BYTES));
    } catch (IOException _) {
      return Optional.empty(); // These bytes are no protobuf.
    }
  }

  /** Whether these bytes are followed by the checksum of their length and themselves. */
  private static boolean isSound(byte[] bytes, int start, int length) throws IOException {
    if (length <= 0 || length > bytes.length - start - Integer.BYTES || bytes[start] != TERM_TAG) {
      return false;
    }
    var prefix = new byte[CodedOutputStream.computeUInt32SizeNoTag(length)];
    CodedOutputStream.newInstance(prefix).writeUInt32NoTag(length);
    var checksum = new CRC32C();
    checksum.update(prefix);
    checksum.update(bytes, start, length);
    return (int) checksum.getValue() == ByteBuffer.wrap(bytes).getInt(start + length);
  }

  /** Whether the writing stopped before the entry's checksum, and its length is not to blame. */
  private static boolean isCutShort(byte[] bytes, int from, int used) throws IOException {
    for (int start = from + 1; start <= from + Integer.BYTES; start++) {
      for (int end = used; end < used + Integer.BYTES; end++) { // A checksum may end in zeros.
        if (isSound(bytes, start, end - Integer.BYTES - start)) {
          return false;
        }
      }
    }
    try {
      var in = CodedInputStream.newInstance(Arrays.copyOfRange(bytes, from, from + Long.BYTES));
      return used <= (long) from + in.readRawVarint32() + in.getTotalBytesRead();
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
  }

  /** Makes a closed file of just these entries, which follow each other here, and returns it. */
  Path close(Entry oldest, Entry newest) throws IOException {
    Path closed = path.resolveSibling("log_" + oldest.at().index() + "-" + newest.at().index());
    byte[] bytes = Files.readAllBytes(path);
    boolean isExact =
        closed.equals(path)
            && Arrays.equals(bytes, 0, oldest.from(), HEADER, 0, HEADER.length)
            && newest.to() == bytes.length;
    if (!isExact) {
      DurableFiles.replace(
          closed,
          out -> {
            out.write(HEADER);
            out.write(bytes, oldest.from(), newest.to() - oldest.from());
          });
    }
    return closed;
  }
}
