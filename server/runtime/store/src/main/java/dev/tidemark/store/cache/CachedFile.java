package dev.tidemark.store.cache;

import dev.tidemark.model.StoredObject;
import dev.tidemark.store.Checksums;
import dev.tidemark.store.Interruptible;
import dev.tidemark.store.ObjectTransfer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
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
 * ABSENT ---first byte---&gt; Arriving ---verified, renamed---&gt; WHOLE
 * ABSENT &lt;------bad------- UNCHECKED &lt;--doubted / verified--&gt; WHOLE
 * </pre>
 *
 * <p>Nothing is synced, so what an earlier run left begins as {@code UNCHECKED}. Deleting leads
 * from any state to {@code ABSENT}.
 */
final class CachedFile {
  private static final Logger LOG = LoggerFactory.getLogger(CachedFile.class);

  private sealed interface State {}

  private enum AtRest implements State {
    ABSENT,
    UNCHECKED,
    WHOLE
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

  private volatile State state;
  private volatile LongConsumer progress = _ -> {};

  CachedFile(Path path, boolean exists, Supplier<Path> temporaries) {
    this.path = path;
    this.temporaries = temporaries;
    this.state = exists ? AtRest.UNCHECKED : AtRest.ABSENT;
  }

  boolean isAbsent() {
    return state == AtRest.ABSENT;
  }

  /** Whether {@link #path} exists, which it may do with the wrong bytes. */
  boolean exists() {
    State now = state;
    return now == AtRest.WHOLE || now == AtRest.UNCHECKED;
  }

  /**
   * Whether {@link #path} has the object. An unchecked file is read through, and deleted if bad.
   */
  boolean check(StoredObject object) throws IOException {
    lock();
    try {
      if (is(AtRest.UNCHECKED)) {
        checked(object, matches(object));
      }
      return is(AtRest.WHOLE);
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
      return false;
    }
  }

  private synchronized void checked(StoredObject object, boolean matches) {
    if (matches) {
      state = AtRest.WHOLE;
    } else {
      LOG.warn("The local copy of {} is bad, and is dropped", object.id());
      delete();
    }
  }

  synchronized void doubt() {
    if (state == AtRest.WHOLE) {
      state = AtRest.UNCHECKED;
    }
  }

  /** From now on, tells {@code listener} of the bytes that arrive, whoever fetches them. */
  void reportTo(LongConsumer listener) {
    progress = listener;
  }

  /** Makes it whole, unless it is. */
  void complete(StoredObject object, Filler filler) throws IOException {
    lock();
    try {
      while (!check(object)) {
        if (begin(object) instanceof Arriving arriving) {
          fill(arriving, filler);
        }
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

  /** Makes it whole from bytes that are known to be right, unless it is. */
  void write(byte[] bytes) throws IOException {
    Path partial = temporaries.get();
    lock();
    try {
      if (!is(AtRest.WHOLE)) {
        become(Files.write(partial, bytes));
      }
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
    state = AtRest.WHOLE;
  }

  /** Whoever takes a hold after {@code due} has been asked finds the file gone. */
  synchronized void deleteIf(BooleanSupplier due) {
    if (due.getAsBoolean()) {
      delete();
    }
  }

  /** Waits for a deletion that is under way. */
  private synchronized boolean is(AtRest wanted) {
    return state == wanted;
  }

  private synchronized void delete() {
    if (!isAbsent()) {
      ObjectCache.delete(state instanceof Arriving(Path partial, _) ? partial : path);
      state = AtRest.ABSENT;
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
