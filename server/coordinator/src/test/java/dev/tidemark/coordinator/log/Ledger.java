package dev.tidemark.coordinator.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.coordinator.pages.PageIndex;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.WriteLog;
import dev.tidemark.wire.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * A replica that is the list of its entries, and write logs for those that end in {@link #LINES}.
 */
final class Ledger implements ReplicatedState {
  static final String LINES = " with lines";
  static final int LINE_BYTES = 200_000;

  /** The first log keeps its first line for ever. The others keep so many of their last. */
  private static final int KEPT = 30;

  private final Map<String, WriteLog> logs = new TreeMap<>();
  private final List<String> entries = new ArrayList<>();
  volatile int restores;
  volatile boolean diskFull;
  volatile boolean rejects;

  synchronized List<String> entries() {
    return List.copyOf(entries);
  }

  @Override
  public synchronized boolean apply(byte[] entry) {
    String text = new String(entry, UTF_8);
    if (!rejects && text.endsWith(LINES)) {
      addLine(text);
    }
    return !rejects && entries.add(text);
  }

  private void addLine(String text) {
    var line = new byte[LINE_BYTES];
    new Random(text.hashCode()).nextBytes(line);
    String key = logs.isEmpty() ? "idle" : "busy" + entries.size() % 3;
    WriteLog log = logs.getOrDefault(key, WriteLog.empty());
    log =
        log.append(
            new TailEntry(log.last() + 1, 0, 0, 0, List.of(new ShardLines(0, line, 1, 0, 0, 0))));
    logs.put(key, log.trim(log.last() - KEPT));
  }

  /** The checksum of each of its write logs. */
  synchronized List<Integer> lines() {
    return logs.values().stream()
        .map(log -> PageIndex.checksum(log.readBytes(0, Long.MAX_VALUE)))
        .toList();
  }

  /** Whether its write logs are those that its entries give. */
  synchronized boolean hasAllLines() {
    var replayed = new Ledger();
    entries.forEach(entry -> replayed.apply(entry.getBytes(UTF_8)));
    return !logs.isEmpty() && replayed.lines().equals(lines());
  }

  @Override
  public synchronized long summary() {
    return entries.hashCode();
  }

  @Override
  public synchronized Supplier<Captured> capture() {
    List<String> captured = entries();
    DurableFiles.Writer rest =
        out -> {
          if (diskFull) {
            out.write(new byte[10]);
            throw new IOException("No space left on device");
          }
          Format.pack(captured, out);
        };
    var state = new Captured(Map.copyOf(logs), rest);
    return () -> state;
  }

  @Override
  public synchronized void restore(Map<String, WriteLog> saved, InputStream snapshot)
      throws IOException {
    logs.clear();
    logs.putAll(saved);
    entries.clear();
    Collections.addAll(entries, Format.unpack(snapshot, String[].class));
    restores++;
  }
}
