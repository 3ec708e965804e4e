package dev.tidemark.coordinator.archive;

import dev.tidemark.coordinator.LogEntry;
import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.upgrade.Upgrader;
import dev.tidemark.store.ArchiveStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** A snapshot, and the log after it up to a time, its end or its first gap. */
final class LogReplay {
  private static final int READS_AT_ONCE = 16;

  private record Fetched(
      LogPart part, List<LogPart.Entry> entries, @Nullable IOException failure) {}

  private final ArchiveStore store;
  final Catalog catalog;
  long timeMs;
  boolean reachedTime;
  @Nullable String damage;

  LogReplay(ArchiveStore store, ArchivedSnapshot snapshot, long atMs) throws IOException {
    this.store = store;
    catalog = new Catalog(snapshot.image(store));
    timeMs = snapshot.timeMs();
    var parts = new ArrayList<>(LogPart.beyond(store, snapshot.generation(), snapshot.position()));
    long end = parts.isEmpty() ? 0 : parts.getLast().to();
    parts.sort(Comparator.comparingLong(LogPart::from));
    var failed = new ArrayList<Fetched>();
    parts.stream()
        .gather(Gatherers.mapConcurrent(READS_AT_ONCE, this::fetch))
        .takeWhile(next -> !reachedTime && next.part().from() <= catalog.position())
        .forEachOrdered(
            next -> {
              apply(next, atMs);
              if (next.failure() != null) {
                failed.add(next);
              }
            });
    if (!reachedTime && catalog.position() < end) {
      damage = whyStopped(snapshot.generation(), failed);
    }
  }

  private Fetched fetch(LogPart part) {
    try {
      return new Fetched(part, part.read(store), null);
    } catch (IOException e) {
      return new Fetched(part, List.of(), e); // Another leader's part may have its entries.
    }
  }

  private void apply(Fetched next, long atMs) {
    for (long at = catalog.position() - next.part().from(); at < next.entries().size(); at++) {
      LogPart.Entry entry = next.entries().get((int) at);
      if (entry.timeMs() > atMs) {
        reachedTime = true;
        return;
      }
      if (!(Format.decode(entry.bytes(), LogEntry.class)
              instanceof LogEntry.Planned(RecordBatch batch, _))
          || !Upgrader.apply(catalog, batch, Format.of(entry.bytes()))) {
        return;
      }
      timeMs = Math.max(timeMs, entry.timeMs());
    }
  }

  private String whyStopped(Generation generation, List<Fetched> failed) throws IOException {
    String why = LogPart.missingAfter(generation, catalog.position());
    for (Fetched each : failed) {
      if (each.part().to() > catalog.position()) {
        if (!(each.failure() instanceof DamagedArchiveException bad)) {
          throw Objects.requireNonNull(each.failure());
        }
        why = String.valueOf(bad.getMessage());
      }
    }
    return why;
  }
}
