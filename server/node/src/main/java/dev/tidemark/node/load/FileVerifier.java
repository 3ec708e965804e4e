package dev.tidemark.node.load;

import dev.tidemark.model.StoredObject;
import dev.tidemark.store.cache.Hold;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Reads the files of loaded objects through, round after round. Searches read them unchecked, so
 * one that went bad gave wrong answers for as long as it was loaded ({@code DamagedFilesTest}).
 */
final class FileVerifier implements LoadedFiles, AutoCloseable {
  private static final long PAUSE_MS = 5_000;

  /** Checksumming so much from the page cache takes a few hundredths of a core. */
  private static final double BYTES_PER_SECOND = 128 << 20;

  /** Those who ask while one check runs share the next. */
  private static final class Watched {
    private final Hold file;
    private final AtomicLong begun = new AtomicLong();
    private long lastPassed;

    Watched(Hold file) {
      this.file = file;
    }

    boolean hasGoneBad() throws IOException {
      long earlier = begun.get();
      synchronized (this) {
        if (lastPassed <= earlier) {
          long check = begun.incrementAndGet();
          if (file.hasGoneBad()) {
            return true;
          }
          lastPassed = check;
        }
        return false;
      }
    }
  }

  private final Map<StoredObject, Watched> files = new ConcurrentHashMap<>();
  private final Semaphore hurried = new Semaphore(0);
  private final Thread thread =
      Thread.ofPlatform().daemon().name("verify-files").unstarted(this::run);
  private volatile Consumer<StoredObject> damaged = _ -> {};

  /** Tells {@code listener} of a bad file in each round, until that is forgotten. */
  void start(Consumer<StoredObject> listener) {
    damaged = listener;
    thread.start();
  }

  void watch(StoredObject object, Hold file) {
    files.put(object, new Watched(file));
  }

  void forget(StoredObject object) {
    files.remove(object);
  }

  /** Has every file read as fast as the disk allows. */
  @Override
  public void suspect() {
    hurried.release();
  }

  private void run() {
    try {
      while (true) {
        rest(TimeUnit.MILLISECONDS.toNanos(PAUSE_MS));
        verifyAll(hurried.drainPermits() == 0);
      }
    } catch (InterruptedException closed) {
      // The node is stopping.
    }
  }

  private void verifyAll(boolean paced) throws InterruptedException {
    for (StoredObject object : files.keySet()) {
      isWhole(object);
      if (paced) {
        rest((long) (object.length() / BYTES_PER_SECOND * 1e9));
      }
    }
  }

  @Override
  public boolean isWhole(StoredObject object) {
    Watched file = files.get(object);
    try {
      if (file == null || !file.hasGoneBad()) {
        return true;
      }
      if (file.equals(files.get(object))) {
        damaged.accept(object);
      }
      return false;
    } catch (IOException _) {
      return false; // It could not tell. The next round tries again.
    }
  }

  private void rest(long nanos) throws InterruptedException {
    if (hurried.tryAcquire(nanos, TimeUnit.NANOSECONDS)) {
      hurried.release();
    }
  }

  @Override
  public void close() {
    thread.interrupt();
    try {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
