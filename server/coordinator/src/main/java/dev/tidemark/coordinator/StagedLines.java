package dev.tidemark.coordinator;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.coordinator.pages.PageIndex;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.SplitImage;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.WriteLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The tails' lines of a catalog that is about to replace the members' own, by a restore or from the
 * archive. In one log entry they would be on the leader's heap several times over, so they go ahead
 * of it in many. That entry has their checksums, so what another attempt staged counts for nothing.
 */
final class StagedLines {
  private static final int ENTRY_BYTES = 4 << 20;

  /** In a snapshot their keys begin with this, as no collection's does. */
  private static final String PREFIX = "+";

  private final Map<String, WriteLog> staged = new HashMap<>();

  /** Has {@code commit} log each entry that stages these logs, and returns their checksums. */
  static Map<String, Integer> send(Map<String, WriteLog> logs, Consumer<byte[]> commit) {
    var checksums = new HashMap<String, Integer>();
    var runs = new ArrayList<LogEntry.LinesStaged.Run>();
    Runnable end =
        () -> {
          commit.accept(
              Format.atLevel(FeatureLevels.THIRD, Format.encode(new LogEntry.LinesStaged(runs))));
          runs.clear();
        };
    long bytes = 0;
    for (Map.Entry<String, WriteLog> log : logs.entrySet()) {
      checksums.put(log.getKey(), checksumOf(log.getValue()));
      long after = 0;
      for (WriteLog.Slice slice : log.getValue().readBytes(0, Long.MAX_VALUE)) {
        var entries = new byte[slice.bytes().remaining()];
        slice.bytes().get(entries);
        runs.add(new LogEntry.LinesStaged.Run(log.getKey(), after, entries));
        after = slice.last();
        bytes += entries.length;
        if (bytes >= ENTRY_BYTES) {
          end.run();
          bytes = 0;
        }
      }
    }
    if (!runs.isEmpty()) {
      end.run();
    }
    return checksums;
  }

  /** Says whether each run followed on what was staged. */
  boolean stage(LogEntry.LinesStaged entry) {
    for (LogEntry.LinesStaged.Run run : entry.runs()) {
      WriteLog known = run.after() == 0 ? WriteLog.empty() : logOf(run.key());
      if (known.last() != run.after()) {
        return false;
      }
      staged.put(PREFIX + run.key(), known.appendBytes(ByteBuffer.wrap(run.entries())));
    }
    return true;
  }

  /** The whole catalog, if the logs with these checksums are staged. It forgets all that is. */
  Optional<CatalogImage> complete(CatalogImage rest, Map<String, Integer> checksums) {
    var logs = new HashMap<String, WriteLog>();
    checksums.forEach(
        (key, checksum) -> {
          WriteLog log = logOf(key);
          if (!log.isEmpty() && checksumOf(log) == checksum) {
            logs.put(key, log);
          }
        });
    clear();
    return logs.size() == checksums.size()
        ? Optional.of(new SplitImage(rest, logs).whole())
        : Optional.empty();
  }

  void clear() {
    staged.clear();
  }

  /** What a snapshot keeps of it, beside the catalog's logs. */
  Map<String, WriteLog> capture() {
    return Map.copyOf(staged);
  }

  void restore(Map<String, WriteLog> ofSnapshot) {
    clear();
    staged.putAll(ofSnapshot);
    staged.keySet().removeIf(key -> !key.startsWith(PREFIX));
  }

  private WriteLog logOf(String key) {
    return staged.getOrDefault(PREFIX + key, WriteLog.empty());
  }

  private static int checksumOf(WriteLog log) {
    return PageIndex.checksum(log.readBytes(0, Long.MAX_VALUE));
  }
}
