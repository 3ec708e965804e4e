package dev.tidemark.coordinator.log;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.util.FileUtils;

/** What kills, power cuts and bad disks do to the files of a member. */
final class Damage {
  private static final int HEADER_BYTES = 8;

  private Damage() {}

  /** Oldest first. */
  static List<Path> logFiles(TestGroup group, String id) throws IOException {
    return group.files(id, "log_").stream()
        .sorted(
            Comparator.comparingLong(
                file -> Long.parseLong(file.getFileName().toString().replaceAll("^\\D+|-.*", ""))))
        .toList();
  }

  /** Where each entry of a sound file starts, and then where the last one ends. */
  static List<Integer> bounds(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    var bounds = new ArrayList<>(List.of(HEADER_BYTES));
    for (int at = HEADER_BYTES; at < bytes.length && bytes[at] != 0; bounds.add(at)) {
      var in = CodedInputStream.newInstance(bytes, at, bytes.length - at);
      at += in.readRawVarint32() + in.getTotalBytesRead() + Integer.BYTES;
    }
    return bounds;
  }

  static void flip(Path file, long at, int bit) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[Math.toIntExact(at)] ^= (byte) (1 << bit);
    Files.write(file, bytes, StandardOpenOption.WRITE); // In place, as its member may be running.
  }

  /** Damages the first entry that has {@code text}. */
  static void flipIn(TestGroup group, String id, String text) throws IOException {
    for (Path file : logFiles(group, id)) {
      int at = Files.readString(file, StandardCharsets.ISO_8859_1).indexOf(text);
      if (at >= 0) {
        flip(file, at, 0);
        return;
      }
    }
    throw new AssertionError("no log file has the text");
  }

  /** The zeros that Ratis puts ahead of its writes, and takes away only when it closes a file. */
  static void pad(Path file) throws IOException {
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 5 * Parts.MAX_BYTES));
  }

  /** The first half of one more entry. */
  static void tear(Path file) throws IOException {
    List<Integer> bounds = bounds(file);
    int start = bounds.get(bounds.size() - 2);
    int end = bounds.getLast();
    byte[] bytes = Arrays.copyOf(Files.readAllBytes(file), end + 2 * Parts.MAX_BYTES);
    System.arraycopy(bytes, start, bytes, end, (end - start) / 2);
    Files.write(file, bytes);
  }

  /** A kill between Ratis's two renames, which put the leader's snapshot in place. */
  static void interruptSwap(Path snapshot) throws IOException {
    Path folder = snapshot.getParent();
    Files.move(folder, folder.resolveSibling("sm.tmp20270101-000000_000"));
  }

  /** Takes away what a directory of release 0.4.0 does not have. */
  static void asOfRelease4(TestGroup group, String id) throws IOException {
    FileUtils.deleteIfExists(group.disk(id).resolve("applied"));
  }
}
