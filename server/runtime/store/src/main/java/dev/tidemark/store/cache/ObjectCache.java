package dev.tidemark.store.cache;

import dev.tidemark.model.FileName;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.ObjectTransfer;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The objects that a node or worker has on its own disk, one to a file.
 *
 * <p>Whatever uses an object has a {@link Hold} on it, and nothing with a hold is ever evicted. An
 * object goes with its last hold, unless it was to be {@link Hold#keepFor kept}. It is then
 * <em>idle</em>, as are an earlier run's <em>leftovers</em>, and goes when its time is up or the
 * disk is short of room.
 *
 * <p>The monitor guards the books and is never held during I/O, so an event loop may take a hold.
 */
public final class ObjectCache {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectCache.class);
  private static final String TEMPORARY = ".partial";
  private static final int WRITE_BYTES = 128 << 10;
  private static final long NOT_KEPT = Long.MIN_VALUE;
  private static final long LEFTOVER = Long.MAX_VALUE;

  /** Each takes about 400 bytes of the heap, and an inode. */
  private static final int MAX_IDLE = 100_000;

  /** One object's line in the books. */
  static final class Entry {
    final CachedFile file;
    private int holds;
    private long keptUntilMs = NOT_KEPT;

    /** What it adds to {@link #idleBytes} while idle. A leftover adds nothing. */
    private long keptBytes;

    private Entry(CachedFile file) {
      this.file = file;
    }
  }

  private final Path dir;
  private final ObjectStore store;
  private final LongSupplier clockMs;
  private final LongSupplier freeBytes;
  private final RecentDamage damage;
  private final AtomicLong temporaries = new AtomicLong();
  private final Set<ObjectTransfer> fetching = ConcurrentHashMap.newKeySet();

  private final Map<Path, Entry> entries = new HashMap<>();

  /** The one that was let go longest ago comes first. */
  private final SequencedSet<Entry> idle = new LinkedHashSet<>();

  private long idleBytes;

  /** No idle object's time is up before this. Sleepers' files are many, and are kept for long. */
  private long nextExpiryMs = NOT_KEPT;

  /** Uses {@code store} without owning it. */
  public ObjectCache(Path dir, ObjectStore store) throws IOException {
    this(dir, store, () -> System.nanoTime() / 1_000_000, dir.toFile()::getUsableSpace);
  }

  ObjectCache(Path dir, ObjectStore store, LongSupplier clockMs, LongSupplier freeBytes)
      throws IOException {
    this.dir = Files.createDirectories(dir);
    this.store = store;
    this.clockMs = clockMs;
    this.freeBytes = freeBytes;
    this.damage = new RecentDamage(dir, clockMs);
    try (Stream<Path> files = Files.list(dir)) {
      for (Path file : files.toList()) {
        if (file.toString().endsWith(TEMPORARY)) {
          Files.delete(file);
        } else {
          var leftover = new Entry(new CachedFile(file, true, this::newTemporary, damage::note));
          leftover.keptUntilMs = LEFTOVER;
          entries.put(file, leftover);
          idle.add(leftover);
        }
      }
    }
  }

  /** Takes a hold on an object, whether or not the disk has it. */
  public Hold hold(StoredObject object) {
    Path path = fileOf(object);
    synchronized (this) {
      Entry entry =
          entries.computeIfAbsent(
              path, _ -> new Entry(new CachedFile(path, false, this::newTemporary, damage::note)));
      entry.holds++;
      wake(entry);
      return new Hold(this, entry, object);
    }
  }

  /** Where an object is once it is whole. Without a hold, the file may be bad or go at any time. */
  public Path fileOf(StoredObject object) {
    FileName name =
        FileName.parse(object.file())
            .orElseThrow(() -> new IllegalArgumentException("bad file name " + object.file()));
    return dir.resolve(
        name.toString().replace('/', '_') + "." + object.offset() + "." + object.length());
  }

  /** Says so if files have lately gone bad on this disk. */
  public Optional<String> damage() {
    return damage.warning();
  }

  /**
   * A name for a file that its caller deletes, or else the next run does. The folder is often
   * empty, and is made again if a cleaner has taken it ({@code ObjectCacheTest}).
   */
  public Path newTemporary() {
    var _ = dir.toFile().mkdir();
    return dir.resolve(temporaries.incrementAndGet() + TEMPORARY);
  }

  /** An object's bytes, verified, from its file or else as {@link Hold#fetch}. It makes no file. */
  public byte[] read(StoredObject object, Peers peers, LongConsumer progress) throws IOException {
    try (Hold hold = hold(object)) {
      Optional<byte[]> onDisk = hold.read();
      if (onDisk.isPresent()) {
        return onDisk.get();
      }
    }
    byte[] bytes = new byte[Math.toIntExact(object.length())];
    ObjectTransfer transfer = ObjectTransfer.into(object, bytes);
    transfer.reportTo(progress);
    new Fetch(transfer, store, peers).run();
    return bytes;
  }

  /** Completes a transfer into one of its files. */
  void fetch(ObjectTransfer transfer, Peers peers) throws IOException {
    fetching.add(transfer);
    try {
      makeRoom(0);
      new Fetch(transfer, store, peers).run();
    } finally {
      fetching.remove(transfer);
    }
  }

  /**
   * Evicts idle objects until the disk has room for the fetches under way and so many bytes more.
   * Those that are kept then take no more than they leave free, as others may share the disk.
   */
  public void makeRoom(long bytes) {
    for (var oldest = oldestIdle(); oldest.isPresent(); oldest = oldestIdle()) {
      if (spareBytes() >= bytes) {
        return;
      }
      evictIf(oldest.get(), _ -> true);
    }
  }

  /** Whether so many more bytes could be kept idle without evicting any. */
  boolean hasRoomToKeep(long bytes) {
    return spareBytes() >= 2 * bytes;
  }

  private long spareBytes() {
    long promised = fetching.stream().mapToLong(ObjectTransfer::missingBytes).sum();
    return freeBytes.getAsLong() - promised - idleBytes();
  }

  /** Evicts the objects whose time is up. Its owner calls it about once a second. */
  public void evictExpired() {
    expired().forEach(entry -> evictIf(entry, this::isExpired));
  }

  /** The oldest of those that were kept expire early if there are too many. */
  private synchronized List<Entry> expired() {
    if (idle.size() > MAX_IDLE) {
      idle.stream()
          .limit(idle.size() - MAX_IDLE * 9 / 10)
          .filter(entry -> entry.keptUntilMs != LEFTOVER)
          .forEach(this::expire);
    }
    long now = clockMs.getAsLong();
    var expired = new ArrayList<Entry>();
    if (now >= nextExpiryMs) {
      nextExpiryMs = Long.MAX_VALUE;
      for (Entry entry : idle) {
        nextExpiryMs = Math.min(nextExpiryMs, entry.keptUntilMs);
        if (entry.keptUntilMs <= now) {
          expired.add(entry);
        }
      }
    }
    return expired;
  }

  private void expire(Entry entry) {
    entry.keptUntilMs = NOT_KEPT;
    nextExpiryMs = NOT_KEPT;
  }

  /** Evicts what an earlier run left and this one has not used. */
  public void evictLeftovers() {
    synchronized (this) {
      entries.values().stream()
          .filter(entry -> entry.keptUntilMs == LEFTOVER)
          .forEach(this::expire);
    }
    evictExpired();
  }

  /** An entry with a hold is not idle, so {@link #idleBytes} stays right. */
  synchronized void keep(Entry entry, long bytes, long forMs) {
    entry.keptUntilMs = forMs == 0 ? NOT_KEPT : clockMs.getAsLong() + forMs;
    entry.keptBytes = bytes;
  }

  void release(Entry entry) {
    Predicate<Entry> useless = it -> isExpired(it) || it.file.isAbsent();
    synchronized (this) {
      if (--entry.holds > 0) {
        return;
      }
      idle.add(entry);
      idleBytes += entry.keptBytes;
      if (!useless.test(entry)) {
        nextExpiryMs = Math.min(nextExpiryMs, entry.keptUntilMs);
        return;
      }
    }
    evictIf(entry, useless);
  }

  /**
   * The entry stays in the books until its file is gone, so that a hold which is taken meanwhile
   * waits for that, and finds it absent. With a new entry, its new file could be the one deleted.
   */
  private void evictIf(Entry entry, Predicate<Entry> due) {
    entry.file.deleteIf(() -> takeIfIdle(entry, due));
    synchronized (this) {
      if (entry.holds == 0 && entry.file.isAbsent()) {
        wake(entry);
        entries.remove(entry.file.path, entry);
      }
    }
  }

  private synchronized boolean takeIfIdle(Entry entry, Predicate<Entry> due) {
    return due.test(entry) && wake(entry);
  }

  /** Says whether it was idle. */
  private boolean wake(Entry entry) {
    boolean wasIdle = idle.remove(entry);
    idleBytes -= wasIdle ? entry.keptBytes : 0;
    return wasIdle;
  }

  private boolean isExpired(Entry entry) {
    return entry.keptUntilMs <= clockMs.getAsLong();
  }

  private synchronized Optional<Entry> oldestIdle() {
    return idle.stream().findFirst();
  }

  private synchronized long idleBytes() {
    return idleBytes;
  }

  /**
   * Writes what remains in a buffer, which it leaves as it is. It goes by way of the heap, so that
   * a slow disk never keeps the buffer's memory from being freed.
   */
  public static void write(Path file, ByteBuffer bytes) throws IOException {
    byte[] chunk = new byte[Math.min(bytes.remaining(), WRITE_BYTES)];
    try (OutputStream out = Files.newOutputStream(file)) {
      for (ByteBuffer rest = bytes.duplicate(); rest.hasRemaining(); ) {
        int length = Math.min(rest.remaining(), chunk.length);
        rest.get(chunk, 0, length);
        out.write(chunk, 0, length);
      }
    }
  }

  /** A file that cannot be deleted only wastes disk, until the next run. */
  public static void delete(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      LOG.warn("Cannot delete {}: {}", file, e.toString());
    }
  }
}
