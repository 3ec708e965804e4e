package dev.tidemark.coordinator.pages;

import dev.tidemark.model.WriteLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * Says where in which files some write logs are. A snapshot holds this in place of their lines.
 *
 * @param logs the parts of each, in order, by its key
 */
public record PageIndex(List<PageFile> files, Map<String, List<Part>> logs) {
  public static final PageIndex EMPTY = new PageIndex(List.of(), Map.of());

  /**
   * A log's entries from one change to another. The next snapshot takes a part over only if its log
   * still has bytes with this length and checksum there. So it may build on the index of any member
   * or any history, and need not know what has become of the log since.
   *
   * @param file its place in {@link #files}
   */
  public record Part(long first, long last, int crc32c, int file, int offset, int length) {}

  /** Gives a file's bytes, and throws unless it {@link PageFile#matches} them. */
  public interface Source {
    byte[] read(PageFile file) throws IOException;
  }

  /**
   * Saves what the files of this index lack of some logs, and returns the index of those logs.
   *
   * @param thorough whether every file that is taken over is read, and not only a few
   */
  public PageIndex update(Map<String, WriteLog> latest, PageFolder folder, boolean thorough)
      throws IOException {
    return new PageWriter(this, folder, thorough).write(latest);
  }

  /** Reads the logs. It holds one file at a time, so it needs little more heap than they take. */
  public Map<String, WriteLog> read(Source source) throws IOException {
    var inFiles = new ArrayList<List<Part>>();
    files.forEach(_ -> inFiles.add(new ArrayList<>()));
    logs.values().forEach(parts -> parts.forEach(part -> inFiles.get(part.file()).add(part)));
    var bytes = new HashMap<Part, byte[]>();
    for (int at = 0; at < files.size(); at++) {
      byte[] file = source.read(files.get(at));
      for (Part part : inFiles.get(at)) {
        bytes.put(part, Arrays.copyOfRange(file, part.offset(), part.offset() + part.length()));
      }
    }
    var read = new HashMap<String, WriteLog>();
    logs.forEach(
        (key, parts) -> {
          WriteLog log = WriteLog.empty();
          for (Part part : parts) {
            log = log.appendBytes(ByteBuffer.wrap(bytes.remove(part)));
          }
          read.put(key, log);
        });
    return read;
  }

  /** The length of all its files. */
  public long bytes() {
    return files.stream().mapToLong(PageFile::length).sum();
  }

  /** The CRC-32C of some entries' bytes, however they are cut into slices. */
  public static int checksum(List<WriteLog.Slice> slices) {
    var crc = new CRC32C();
    slices.forEach(slice -> crc.update(slice.bytes().duplicate()));
    return (int) crc.getValue();
  }
}
