package dev.tidemark.bench.run;

import dev.tidemark.bench.report.Report;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Counts the writes to a store on this machine from outside, whichever process makes them. A
 * directory store and the stand-in for S3 both begin each with a temporary file, as the latter does
 * each part of an upload.
 */
public final class StoreWatch implements AutoCloseable {
  private final WatchService events;
  private final Thread counter;
  private final LongAdder writes = new LongAdder();
  private final AtomicBoolean overflowed = new AtomicBoolean();
  private final boolean found;

  /** Starts to count. It counts nothing if the cluster keeps no store in its directory. */
  public StoreWatch(@Nullable Path clusterDir) {
    try {
      events = FileSystems.getDefault().newWatchService();
      Path store = clusterDir == null ? null : clusterDir.resolve("store");
      found = store != null && Files.isDirectory(store);
      if (store != null && found) {
        Path uploads = store.resolve("uploads");
        (Files.isDirectory(uploads) ? uploads : store)
            .register(events, StandardWatchEventKinds.ENTRY_CREATE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    counter = Thread.ofPlatform().name("store-watch").daemon().start(this::count);
  }

  /** The report's count of store writes so far, or nothing if they could not all be seen. */
  public Map<String, Long> counts() {
    return found && !overflowed.get() ? Map.of(Report.STORE_WRITES, writes.sum()) : Map.of();
  }

  private void count() {
    try (events) {
      while (true) {
        WatchKey key = events.take();
        for (WatchEvent<?> event : key.pollEvents()) {
          String name = String.valueOf(event.context());
          if (event.kind().equals(StandardWatchEventKinds.OVERFLOW)) {
            overflowed.set(true);
          } else if (name.endsWith(".tmp") || name.startsWith("part-")) {
            writes.increment();
          }
        }
        key.reset();
      }
    } catch (InterruptedException | IOException closed) {
      // The run is over.
    }
  }

  @Override
  public void close() {
    counter.interrupt();
  }
}
