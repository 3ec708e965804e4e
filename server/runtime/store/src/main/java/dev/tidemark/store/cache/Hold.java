package dev.tidemark.store.cache;

import dev.tidemark.model.StoredObject;
import dev.tidemark.store.ObjectTransfer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;

/**
 * Keeps one object in the {@link ObjectCache}, or as much of it as has arrived, until it is closed.
 *
 * <p>Any thread may call it. A call that touches the disk has a hold of its own, since one that was
 * cancelled may outlast its caller's.
 */
public final class Hold implements AutoCloseable {
  private static final long NO_FILE = -1;

  private final ObjectCache cache;
  private final ObjectCache.Entry entry;
  private final StoredObject object;
  private final AtomicBoolean closed = new AtomicBoolean();

  /** The {@link CachedFile#generation} of the file that its caller was last given. */
  private volatile long given = NO_FILE;

  Hold(ObjectCache cache, ObjectCache.Entry entry, StoredObject object) {
    this.cache = cache;
    this.entry = entry;
    this.object = object;
  }

  /** Where the object is, once {@link #check}, {@link #fetch} or {@link #write} has said so. */
  public Path file() {
    return entry.file.path;
  }

  /** Whether there is a file, which may yet turn out bad. It never waits. */
  public boolean hasFile() {
    return entry.file.exists();
  }

  /** Whether the disk has the object whole. It reads the file through, and deletes a bad one. */
  public boolean check() throws IOException {
    boolean whole = verify();
    if (whole) {
      given = entry.file.generation();
    }
    return whole;
  }

  /**
   * Whether the file that its caller was given has since gone bad, or cannot be read. That is so
   * even if another caller has fetched it again. It reads the file through.
   */
  public boolean hasGoneBad() throws IOException {
    return given != NO_FILE && (!verify() || given != entry.file.generation());
  }

  private boolean verify() throws IOException {
    try (Hold own = cache.hold(object)) {
      return own.entry.file.check(object);
    }
  }

  /** The bytes of its file, if it has one and they are right. */
  Optional<byte[]> read() throws IOException {
    if (!hasFile()) {
      return Optional.empty();
    }
    try {
      byte[] bytes = Files.readAllBytes(file());
      if (object.matches(ByteBuffer.wrap(bytes))) {
        return Optional.of(bytes);
      }
    } catch (IOException _) {
      // A file that cannot be read is as bad as one that is wrong.
    }
    verify();
    return Optional.empty();
  }

  /**
   * Returns the object's file, verified. What the disk lacks, and is not {@link #offer offered},
   * comes from the store or a peer: see {@link Fetch}. After a failure or an interrupt, the next
   * call goes on where this one stopped.
   *
   * @param progress see {@link ObjectTransfer#reportTo}
   */
  public Path fetch(Peers peers, LongConsumer progress) throws IOException {
    entry.file.reportTo(progress);
    complete(peers, false);
    given = entry.file.generation();
    return file();
  }

  /** The same for an object that nobody waits for yet. */
  void prefetch() throws IOException {
    complete(Peers.NONE, true);
  }

  private void complete(Peers peers, boolean ahead) throws IOException {
    try (Hold own = cache.hold(object)) {
      own.entry.file.complete(
          object,
          transfer -> {
            transfer.setAhead(ahead);
            cache.fetch(transfer, peers);
          });
    }
  }

  /** Takes bytes that were sent unasked, in order, and may be wrong. A fetch makes use of them. */
  public void offer(long offset, byte[] bytes) throws IOException {
    try (Hold own = cache.hold(object)) {
      own.entry.file.offer(object, offset, ByteBuffer.wrap(bytes));
    }
  }

  /** Returns the file of an object whose bytes this process has built or verified. */
  public Path write(ByteBuffer bytes) throws IOException {
    try (Hold own = cache.hold(object)) {
      cache.makeRoom(bytes.remaining());
      own.entry.file.write(bytes);
    }
    given = entry.file.generation();
    return file();
  }

  /** Has the object stay for this long from now and no longer, if there is room, without a hold. */
  public void keepFor(long ms) {
    try (Hold own = cache.hold(object)) {
      cache.keep(own.entry, object.length(), ms);
    }
  }

  /** It waits for the disk only if it is the last hold on a file that is not kept. */
  @Override
  public void close() {
    if (!closed.getAndSet(true)) {
      cache.release(entry);
    }
  }
}
