package dev.tidemark.coordinator.pages;

import dev.tidemark.coordinator.pages.PageIndex.Part;
import dev.tidemark.model.WriteLog;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Makes one snapshot's {@link PageIndex} from an earlier one's. It writes the entries that are new,
 * and those of each file that is mostly unused. So the files take at most twice what the logs do,
 * and a collection that keeps one old line pins nothing ({@code PageIndexTest}).
 */
final class PageWriter {
  /** A file ends once it has this much. Each is saved by itself, so no sync takes long. */
  static final int FILE_BYTES = 8 << 20;

  /** A file of which less is used is written again, or an idle cell would gather thousands. */
  static final int LEAST_USED_BYTES = FILE_BYTES / 16;

  /** A shorter part is written again with what follows it, or a trickle would bloat the index. */
  static final int LEAST_PART_BYTES = 2 << 10;

  /** About so many of the earlier files are read again, so that none stays bad for long. */
  private static final int FILES_READ = 8;

  private static final int DROPPED = -1;

  private final PageIndex earlier;
  private final PageFolder folder;
  private final boolean thorough;
  private final List<PageFile> files = new ArrayList<>();
  private final ByteArrayOutputStream open = new ByteArrayOutputStream();

  PageWriter(PageIndex earlier, PageFolder folder, boolean thorough) {
    this.earlier = earlier;
    this.folder = folder;
    this.thorough = thorough;
  }

  PageIndex write(Map<String, WriteLog> logs) throws IOException {
    var unchanged = new HashMap<String, List<Part>>();
    logs.forEach((key, log) -> unchanged.put(key, unchangedParts(key, log)));
    int[] places = takeOverFiles(unchanged);

    var index = new HashMap<String, List<Part>>();
    for (Map.Entry<String, List<Part>> each : unchanged.entrySet()) {
      WriteLog log = logs.getOrDefault(each.getKey(), WriteLog.empty());
      var parts = new ArrayList<Part>();
      for (Part old : each.getValue()) {
        int file = places[old.file()];
        if (file != DROPPED) {
          extend(parts, log, old.first() - 1);
          parts.add(
              new Part(old.first(), old.last(), old.crc32c(), file, old.offset(), old.length()));
        }
      }
      extend(parts, log, log.last());
      index.put(each.getKey(), parts);
    }
    endFile();
    return new PageIndex(files, index);
  }

  private List<Part> unchangedParts(String key, WriteLog log) {
    var parts = new ArrayList<>(earlier.logs().getOrDefault(key, List.of()));
    if (!parts.isEmpty()
        && parts.getLast().length() < LEAST_PART_BYTES
        && parts.getLast().last() < log.last()) {
      parts.removeLast();
    }
    parts.removeIf(
        part -> {
          List<WriteLog.Slice> slices = log.readBytes(part.first() - 1, part.last());
          return lengthOf(slices) != part.length() || PageIndex.checksum(slices) != part.crc32c();
        });
    return parts;
  }

  /** Returns the new place of each earlier file, or {@link #DROPPED}. */
  private int[] takeOverFiles(Map<String, List<Part>> unchanged) throws IOException {
    int count = earlier.files().size();
    var used = new int[count];
    unchanged.values().forEach(parts -> parts.forEach(part -> used[part.file()] += part.length()));
    var places = new int[count];
    Arrays.fill(places, DROPPED);
    for (int at = 0; at < count; at++) {
      PageFile file = earlier.files().get(at);
      if (used[at] >= Math.max(LEAST_USED_BYTES, file.length() / 2)
          && folder.holds(
              file, thorough || ThreadLocalRandom.current().nextInt(count) < FILES_READ)) {
        places[at] = files.size();
        files.add(file);
      }
    }
    return places;
  }

  /** Writes the entries that follow the last of these parts, up to a change. */
  private void extend(List<Part> parts, WriteLog log, long through) throws IOException {
    long after = parts.isEmpty() ? 0 : parts.getLast().last();
    List<WriteLog.Slice> slices = log.readBytes(after, through);
    for (int from = 0, to = 1; to <= slices.size(); to++) {
      List<WriteLog.Slice> some = slices.subList(from, to);
      if (to == slices.size() || lengthOf(some) >= LEAST_PART_BYTES) {
        parts.add(write(some));
        from = to;
      }
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // Its offset and position are allowed for.
  private Part write(List<WriteLog.Slice> slices) throws IOException {
    if (open.size() >= FILE_BYTES) {
      endFile();
    }
    int offset = open.size();
    for (WriteLog.Slice slice : slices) {
      ByteBuffer bytes = slice.bytes();
      open.write(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
    }
    return new Part(
        slices.getFirst().first(),
        slices.getLast().last(),
        PageIndex.checksum(slices),
        files.size(),
        offset,
        open.size() - offset);
  }

  private void endFile() throws IOException {
    if (open.size() > 0) {
      files.add(folder.put(open.toByteArray()));
      open.reset();
    }
  }

  private static int lengthOf(List<WriteLog.Slice> slices) {
    return slices.stream().mapToInt(slice -> slice.bytes().remaining()).sum();
  }
}
