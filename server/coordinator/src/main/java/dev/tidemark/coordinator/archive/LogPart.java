package dev.tidemark.coordinator.archive;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.store.ArchiveStore;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file with the log's entries that take the catalog from one position to another. Two leaders'
 * parts may overlap, and then have the same entries there.
 *
 * @param uploadEpoch the catalog's, at its end
 */
record LogPart(String key, long from, long to, long uploadEpoch) {
  private static final Pattern KEY =
      Pattern.compile(
          "[^.]*\\.([0-9]{18})\\.log-([0-9]{1,18})-([0-9]{1,18})" + ArchiveFiles.ENDING);

  /** An encoded {@code LogEntry.Planned}, and the Unix time at which its leader logged it. */
  @SuppressWarnings("ArrayRecordComponent") // Only carried, never compared.
  record Entry(long timeMs, byte[] bytes) {}

  private record Entries(List<Entry> entries) {}

  static LogPart write(
      ArchiveStore store, ArchiveProgress after, List<Entry> entries, long uploadEpoch)
      throws IOException {
    long to = after.position() + entries.size();
    String stem =
        ArchiveStore.DATA
            + after.generation().at(to)
            + ".log-"
            + after.position()
            + "-"
            + uploadEpoch;
    String key =
        ArchiveFiles.write(store, stem, Format.encode(new Entries(entries)), after.lastKey());
    return new LogPart(key, after.position(), to, uploadEpoch);
  }

  /** A generation's parts that go beyond a position, in the order of their ends. */
  static List<LogPart> beyond(ArchiveStore store, Generation generation, long position)
      throws IOException {
    return store
        .list(
            ArchiveStore.DATA,
            generation.at(position + 1),
            generation.name() + "." + Generation.END)
        .stream()
        .map(KEY::matcher)
        .filter(Matcher::matches)
        .map(
            name ->
                new LogPart(
                    name.group(),
                    Long.parseLong(name.group(2)),
                    Long.parseLong(name.group(1)),
                    Long.parseLong(name.group(3))))
        .toList();
  }

  static String missingAfter(Generation generation, long position) {
    return "the log after %s%s is missing".formatted(ArchiveStore.DATA, generation.at(position));
  }

  List<Entry> read(ArchiveStore store) throws IOException {
    return Format.decode(ArchiveFiles.read(store, key), Entries.class).entries();
  }
}
