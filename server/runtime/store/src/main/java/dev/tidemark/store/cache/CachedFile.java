package dev.tidemark.store.cache;

import dev.tidemark.model.StoredObject;
import dev.tidemark.store.Checksums;
import dev.tidemark.store.Interruptible;
import dev.tidemark.store.ObjectTransfer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the disk has of one object.
 *
 * <pre>
 * ABSENT ---first byte---&gt; Arriving ---verified, renamed---&gt; WRITTEN ---bad---&gt; ABSENT
 * ABSENT &lt;------bad------- LEFTOVER --------verified-------&gt; WRITTEN
 * </pre>
 *
 * <p>No state vouches for the bytes, since a disk can change them at any time: each use reads them
 * through first. Nothing is synced, so a bad leftover of an earlier run does not count as damage.
 * Deleting leads from any state to {@code ABSENT}.
 */
final class CachedFile {
  private static final Logger LOG = LoggerFactory.getLogger(CachedFile.class);

  private sealed interface State {}

  private enum AtRest implements State {
    ABSENT,
    LEFTOVER,
    WRITTEN
  }

  private record Arriving(Path partial, ObjectTransfer transfer) implements State {}

  /** Returns once the transfer is whole. */
  interface Filler {
    void fill(ObjectTransfer transfer) throws IOException;
  }

  final Path path;

  private final Supplier<Path> temporaries;

  /** Held for as long as it is read through or filled. The monitor guards changes of state. */
  private final ReentrantLock working = new ReentrantLock();

  private final Runnable damaged;
  private final AtomicLong deletions = new AtomicLong();
  private volatile State state;
  private volatile LongConsumer progress = _ -> {};

  CachedFile(Path path, boolean exists, Supplier<Path> temporaries, Runnable damaged) {
    this.damaged = damaged;
    this.path = path;
    this.temporaries = temporaries;
    this.state = exists ? AtRest.LEFTOVER : AtRest.ABSENT;
  }

  boolean isAbsent() {
    return state == AtRest.ABSENT;
  }

  /** Whether {@link #path} exists, which it may do with the wrong bytes. */
  boolean exists() {
    State now = state;
    return now == AtRest.WRITTEN || now == AtRest.LEFTOVER;
  }

  /** Changes whenever the file that was at {@link #path} goes. A mapping still shows that one. */
  long generation() {
    return deletions.get();
  }

  /** Whether {@link #path} has the object. The file is read through, and deleted if bad. */
  boolean check(StoredObject object) throws IOException {
    lock();
    try {
      long read = generation();
      return exists() && checked(object, read, matches(object));
    } finally {
      working.unlock();
    }
  }

  private boolean matches(StoredObject object) throws IOException {
    try {
      return Checksums.matches(object, path);
    } catch (IOException e) {
      if (Thread.currentThread().isInterrupted()) {
        throw e;
      }
      requireDescriptors();
      return false;
    }
  }

  /** A process that is out of descriptors can open no file, and must not drop them all for that. */
  private static void requireDescriptors() throws IOException {
    Pipe probe = Pipe.open();
    probe.sink().close();
    probe.source().close();
  }

  private synchronized boolean checked(StoredObject object, long read, boolean matches) {
    if (read != generation()) {
      return false; // An eviction was under way.
    }
    if (matches) {
      state = AtRest.WRITTEN;
    } else {
      LOG.warn("The local copy of {} is bad, and is dropped", object.id());
      if (state == AtRest.WRITTEN) {
        damaged.run();
      }
      delete();
    }
    return matches;
  }

  /** From now on, tells {@code listener} of the bytes that arrive, whoever fetches them. */
  void reportTo(LongConsumer listener) {
    progress = listener;
  }

  /** Makes it whole, unless it is. */
  void complete(StoredObject object, Filler filler) throws IOException {
    lock();
    try {
      if (!check(object) && begin(object) instanceof Arriving arriving) {
        fill(arriving, filler);
      }
    } finally {
      working.unlock();
    }
  }

  private void fill(Arriving arriving, Filler filler) throws IOException {
    try {
      filler.fill(arriving.transfer());
      become(arriving.partial());
    } catch (IOException e) {
      if (!Files.exists(arriving.partial())) {
        delete(); // Somebody has emptied the folder, so there is nothing to go on from.
      }
      throw e;
    }
  }

  /** Takes some bytes that nobody asked for, unless it has a file. */
  void offer(StoredObject object, long offset, ByteBuffer bytes) throws IOException {
    if (begin(object) instanceof Arriving arriving) {
      arriving.transfer().take(offset, bytes);
    }
  }

  private synchronized State begin(StoredObject object) throws IOException {
    if (state == AtRest.ABSENT) {
      Path partial = Files.createFile(temporaries.get());
      ObjectTransfer transfer = ObjectTransfer.into(object, partial);
      transfer.reportTo(bytes -> progress.accept(bytes));
      state = new Arriving(partial, transfer);
    }
    return state;
  }

  /** Makes it whole from bytes that are known to be right. */
  void write(ByteBuffer bytes) throws IOException {
    Path partial = temporaries.get();
    lock();
    try {
      ObjectCache.write(partial, bytes);
      become(partial);
    } catch (IOException e) {
      ObjectCache.delete(partial);
      throw e;
    } finally {
      working.unlock();
    }
  }

  private synchronized void become(Path whole) throws IOException {
    Files.move(whole, path, StandardCopyOption.ATOMIC_MOVE);
    if (state instanceof Arriving(Path partial, _) && !partial.equals(whole)) {
      ObjectCache.delete(partial);
    }
    state = AtRest.WRITTEN;
  }

  /** Whoever takes a hold after {@code due} has been asked finds the file gone. */
  synchronized void deleteIf(BooleanSupplier due) {
    if (due.getAsBoolean()) {
      delete();
    }
  }

  private synchronized void delete() {
    if (!isAbsent()) {
      ObjectCache.delete(state instanceof Arriving(Path partial, _) ? partial : path);
      state = AtRest.ABSENT;
      deletions.incrementAndGet();
    }
  }

  private void lock() throws IOException {
    try {
      working.lockInterruptibly();
    } catch (InterruptedException e) {
      throw Interruptible.interrupted(e);
    }
  }
}
