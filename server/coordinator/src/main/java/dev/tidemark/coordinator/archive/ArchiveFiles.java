package dev.tidemark.coordinator.archive;

import dev.tidemark.store.ArchiveStore;
import java.io.IOException;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Files whose names end in their length and checksum. So two leaders never give one name to
 * different bytes, any write can be repeated, and a listing says all that a read needs.
 */
final class ArchiveFiles {
  /**
   * The most that one holds, unless it is a single entry of the log. A part of the log and one of a
   * snapshot must leave room for the planner's messages in a connection's queue of 32 MiB.
   */
  static final int MAX_BYTES = 12 << 20;

  /** What follows a file's stem, as a pattern. */
  static final String ENDING = "\\.([0-9]{1,9})\\.[0-9a-f]{8}";

  private static final Pattern KEY = Pattern.compile(".*" + ENDING);

  /** Bytes can also go bad on their way from the store. */
  private static final int READS = 4;

  private ArchiveFiles() {}

  /** Returns the file's key. It fails as damage if the store has lost the one that it follows. */
  static String write(ArchiveStore store, String stem, byte[] bytes, String follows)
      throws IOException {
    String key = stem + ending(bytes);
    if (!store.put(key, bytes, follows)) {
      throw missing(follows);
    }
    return key;
  }

  static byte[] read(ArchiveStore store, String key) throws IOException {
    for (int read = 0; read < READS; read++) {
      byte[] bytes = store.get(key, length(key)).orElseThrow(() -> missing(key));
      if (key.endsWith(ending(bytes))) {
        return bytes;
      }
    }
    throw new DamagedArchiveException(key + " fails its checksum");
  }

  /** Fails as damage unless the store has the file. */
  static void require(ArchiveStore store, String key) throws IOException {
    if (store.get(key, 1).isEmpty()) {
      throw missing(key);
    }
  }

  static int length(String key) {
    Matcher name = KEY.matcher(key);
    if (!name.matches()) {
      throw new IllegalArgumentException(key);
    }
    return Integer.parseInt(name.group(1));
  }

  private static DamagedArchiveException missing(String key) {
    return new DamagedArchiveException(key + " is missing");
  }

  private static String ending(byte[] bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return "." + bytes.length + "." + HexFormat.of().toHexDigits((int) checksum.getValue());
  }
}
