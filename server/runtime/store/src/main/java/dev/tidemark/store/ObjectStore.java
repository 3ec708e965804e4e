package dev.tidemark.store;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FileName;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.LostObjectException.Reason;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The object store. Calls block, may come from many threads, and end when their thread is
 * interrupted. A {@link LostObjectException} means that the bytes are gone; any other {@link
 * IOException} has outlasted the {@link Hedger}'s attempts, and is worth a retry later. A name that
 * is not a {@link FileName} is refused with {@link ErrorCode#BAD_REQUEST}.
 *
 * <p>A node holds objects, not whole files, so it puts a lost object back as a file of its own in
 * the folder {@code restored}. Reads fall back to it, and it is listed and deleted as part of the
 * file that it came from.
 */
public final class ObjectStore implements Closeable {
  private static final String RESTORED = "restored/";

  /** Holds one file for each cluster that has used the store. */
  static final String CLUSTERS = "clusters/";

  /** A running cluster renews its claim this often, should it have been deleted. */
  public static final Duration CLAIM_PERIOD = Duration.ofSeconds(3);

  /** A cluster that has nothing new to look for lists the store's notes this often. */
  public static final Duration LISTING_PERIOD = Duration.ofMinutes(5);

  private final StreamMeter meter = new StreamMeter();
  private final ConditionedBackend conditioned;
  private final Backend plain;
  private final @Nullable Path directory;
  private final HedgedBackend unconfined;
  private final ConfinedBackend backend;
  private volatile Check inUse = () -> {};

  /** Passes, or throws. It may block. */
  public interface Check {
    void run() throws IOException;
  }

  /**
   * Some of the store's files. One with restored objects may appear on two pages.
   *
   * @param whole those of them that are there themselves, and not only as restored objects
   * @param next where the following page starts, or null after the last
   */
  public record Page(List<String> files, List<String> whole, @Nullable String next) {}

  private ObjectStore(Backend backend, @Nullable Path directory, StoreObserver observer) {
    this.directory = directory;
    this.conditioned = new ConditionedBackend(backend);
    this.plain = backend;
    this.unconfined = new HedgedBackend(new ObservedBackend(conditioned, observer));
    boolean mountable = directory != null;
    this.backend = new ConfinedBackend(unconfined, mountable ? backend : unconfined, mountable);
  }

  /**
   * Opens a directory, which is created if need be, or {@code s3://bucket/prefix} with the options
   * {@code ?endpoint=URL&region=NAME&credentials=SOURCE&kms_key=KEY}.
   *
   * @throws IllegalArgumentException if the location is malformed
   */
  public static ObjectStore open(String location) throws IOException {
    return open(location, (_, _, _, _) -> {});
  }

  /** As {@link #open(String)}, with every request timed. */
  public static ObjectStore open(String location, StoreObserver observer) throws IOException {
    if (isBucket(location)) {
      return new ObjectStore(new S3Backend(S3Location.parse(location)), null, observer);
    }
    Path directory = Path.of(location);
    return new ObjectStore(new DirectoryBackend(directory), directory, observer);
  }

  /** As {@link #open(String)}, but a directory that is not there is taken for a typing mistake. */
  public static ObjectStore openExisting(String location) throws IOException {
    if (!isBucket(location) && !Files.isDirectory(Path.of(location))) {
      throw new IOException("there is no store at " + Path.of(location).toAbsolutePath());
    }
    return open(location);
  }

  private static boolean isBucket(String location) {
    return location.contains("://");
  }

  /**
   * From now on, saves, deletes, lists and finds files missing only while this is that store. A
   * process of a cluster calls it before any of those.
   */
  public void confineTo(StoreId.Source wanted) {
    backend.confineTo(wanted);
  }

  /** From now on, saves files only while {@code check} finds that this is no copy that was left. */
  public void confineToCopyInUse(Check check) {
    inUse = check;
  }

  /** For a caller that vouches for files which somebody else has saved here. */
  public void requireInUse() throws IOException {
    inUse.run();
  }

  /** Throws unless this is the store that it is confined to. */
  public void prove() throws IOException {
    backend.prove();
  }

  public boolean hasMark(StoreId id) throws IOException {
    return backend.hasMark(id);
  }

  /** Where it is, unless it is a bucket. */
  public Optional<Path> directory() {
    return Optional.ofNullable(directory);
  }

  public void mark(StoreId id) throws IOException {
    byte[] note =
        "A Tidemark cluster knows its store by this file.\n".getBytes(StandardCharsets.UTF_8);
    unconfined.put(id.key(), Payload.of(note));
  }

  public void removeMark(StoreId id) throws IOException {
    unconfined.delete(List.of(id.key()));
  }

  /** The keys of the marks of all other clusters. */
  public List<String> otherMarks(long cluster) throws IOException {
    return unconfined.listAll(StoreId.FOLDER, "").stream()
        .filter(key -> !key.startsWith(StoreId.prefix(cluster)))
        .toList();
  }

  /** Shuts every other cluster out of this store, by deleting its mark and its claim. */
  public void removeOthers(long cluster) throws IOException {
    backend.delete(otherMarks(cluster));
    backend.delete(otherClaims(cluster));
  }

  /**
   * Gives the store to a cluster that is restored in the place of others. Their processes pass to
   * it, and each goes on looking for the number that it knows, so every mark is renamed.
   *
   * @param heir with the mark that its catalog will record, or 0
   */
  public void inherit(StoreId heir, Set<Long> from) throws IOException {
    List<String> others =
        otherMarks(heir.cluster()).stream()
            .filter(key -> StoreId.clusterOf(key).filter(from::contains).isPresent())
            .toList();
    for (long number :
        Stream.concat(Stream.of(heir), others.stream().flatMap(key -> StoreId.of(key).stream()))
            .map(StoreId::mark)
            .distinct()
            .toList()) {
      if (number != 0) {
        mark(new StoreId(heir.cluster(), number));
      }
    }
    claim(heir.cluster());
    backend.delete(others);
    backend.delete(from.stream().map(ObjectStore::claimKey).toList());
  }

  /** Whether the place has another cluster's claim or mark, and not this one's claim. */
  public boolean isTakenOver(long cluster) throws IOException {
    List<String> claims = unconfined.listAll(CLUSTERS, "");
    return !claims.contains(claimKey(cluster))
        && !(claims.isEmpty() && otherMarks(cluster).isEmpty());
  }

  /** Whether the place has one of these files. It need not have a mark. */
  public boolean hasAnyOf(Set<String> files) throws IOException {
    for (List<String> page = unconfined.list("", "", Backend.PAGE);
        !page.isEmpty();
        page = unconfined.list("", page.getLast(), Backend.PAGE)) {
      if (page.stream().map(ObjectStore::fileOf).anyMatch(files::contains)) {
        return true;
      }
    }
    return false;
  }

  /** Slows or breaks this process's calls from now on, for benchmarks and fault tests. */
  public void setConditions(StoreConditions conditions) {
    conditioned.set(conditions);
  }

  /** Throws unless the store can be reached and listed. It makes one attempt. */
  public void check() throws IOException {
    plain.list(CLUSTERS, "", 1);
  }

  /** Why some kind of request keeps failing, if one does. */
  public Optional<String> trouble() {
    return unconfined.trouble().map(why -> "the object store fails: " + why);
  }

  /** Saves a whole file, and returns once it is durable. */
  public void put(String file, Payload payload) throws IOException {
    backend.put(checked(file), payload);
    requireInUse();
  }

  public byte[] read(StoredObject object) throws IOException {
    checked(object);
    byte[] bytes = new byte[Math.toIntExact(object.length())];
    complete(ObjectTransfer.into(object, bytes));
    return bytes;
  }

  /** Throws unless the store has the object whole. It reads all of it, and keeps nothing. */
  public void verify(StoredObject object) throws IOException {
    complete(new ObjectTransfer(object, (_, _) -> {}));
  }

  /**
   * Writes an object to {@code target}, which is not synced, and is deleted on failure.
   *
   * @param progress see {@link ObjectTransfer#reportTo}
   */
  public void download(StoredObject object, Path target, LongConsumer progress) throws IOException {
    try {
      Files.deleteIfExists(target);
      ObjectTransfer transfer = ObjectTransfer.into(object, Files.createFile(target));
      transfer.reportTo(progress);
      complete(transfer);
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(target);
      throw e;
    }
  }

  /**
   * Reads what a transfer lacks, and returns once it is whole. If this fails, it can be repeated.
   */
  public void complete(ObjectTransfer transfer) throws IOException {
    StoredObject object = transfer.object;
    byte[] logged = object.logged();
    if (logged != null) {
      transfer.completeFrom(
          (from, length) -> new ByteArrayInputStream(logged, (int) from, (int) length));
      return;
    }
    try {
      transfer.completeFrom(meter.measure(copyOf(object, checked(object), object.offset())));
    } catch (LostObjectException original) {
      try {
        transfer.completeFrom(copyOf(object, restoredKey(object), 0));
      } catch (LostObjectException restored) {
        throw restored.reason() == Reason.MISSING ? original : restored;
      }
    }
  }

  private Source copyOf(StoredObject object, String key, long start) {
    return (offset, length) ->
        backend
            .open(key, start + offset, length)
            .orElseThrow(
                () -> new LostObjectException(object, Reason.MISSING, "is not in the store"));
  }

  public StreamMeter streamMeter() {
    return meter;
  }

  public UnfinishedUploads unfinishedUploads() throws IOException {
    prove();
    return new UnfinishedUploads(backend.multipart());
  }

  /**
   * Puts a lost object back from a copy of its bytes alone.
   *
   * @throws LostObjectException if the copy is bad too. Nothing is then written.
   */
  public void restore(StoredObject object, Path copy) throws IOException {
    if (!Checksums.begins(object, copy)) {
      throw new LostObjectException(object, Reason.CORRUPT, "is corrupt in " + copy);
    }
    String key = restoredKey(object);
    try {
      new ObjectTransfer(object, (_, _) -> {}).completeFrom(copyOf(object, key, 0));
    } catch (LostObjectException earlier) {
      if (earlier.reason() != Reason.MISSING) {
        backend.delete(List.of(key));
      }
      backend.put(key, Payload.of(copy));
    }
  }

  /** Whether the object has been put back, which is cheaper to tell than to read it. */
  public boolean isRestored(StoredObject object) throws IOException {
    // Its last byte, since a shorter object that starts where it does is put back under one name.
    Optional<InputStream> last = backend.open(restoredKey(object), object.length() - 1, 1);
    if (last.isEmpty()) {
      return false;
    }
    try (InputStream in = last.get()) {
      return in.read() >= 0;
    }
  }

  /** Whether neither the object's file nor a copy that was put back exists. */
  public boolean isMissing(StoredObject object) throws IOException {
    return !backend.has(checked(object)) && !isRestored(object);
  }

  /** Deletes files with their restored objects. It is no error if some are gone already. */
  public void delete(Collection<String> files) throws IOException {
    var keys = new ArrayList<String>();
    files.forEach(file -> keys.add(checked(file)));
    Set<String> doomed = Set.copyOf(files);
    for (List<String> page = backend.list(RESTORED, "", Backend.PAGE);
        !page.isEmpty();
        page = backend.list(RESTORED, page.getLast(), Backend.PAGE)) {
      page.stream().filter(key -> doomed.contains(fileOf(key))).forEach(keys::add);
    }
    backend.delete(keys);
  }

  /**
   * Lists up to {@code limit} files, leaving out any that Tidemark would not have written. A page
   * may be short, or empty, without being the last.
   *
   * @param from null for the first page, and then {@link Page#next}
   */
  public Page list(@Nullable String from, int limit) throws IOException {
    if (limit < 1) {
      throw new IllegalArgumentException("a page holds at least one file");
    }
    List<String> keys = backend.list("", from == null ? "" : from, limit);
    List<String> files =
        keys.stream()
            .map(ObjectStore::fileOf)
            .filter(file -> FileName.parse(file).isPresent())
            .distinct()
            .toList();
    return new Page(
        files,
        keys.stream().filter(key -> FileName.parse(key).isPresent()).toList(),
        keys.size() < limit ? null : keys.getLast());
  }

  /**
   * Records that the cluster with this coordinator group keeps its files here, unless that is
   * recorded already.
   */
  public void renewClaim(long group) throws IOException {
    prove();
    if (!hasNote(claimKey(group))) {
      claim(group);
    }
  }

  /** Whether the claim or mark with this key is here. */
  public boolean hasNote(String key) throws IOException {
    return unconfined.has(key);
  }

  /** Records that the cluster with this coordinator group keeps its files here. */
  public void claim(long group) throws IOException {
    byte[] note = "A Tidemark cluster keeps its files here.\n".getBytes(StandardCharsets.UTF_8);
    backend.put(claimKey(group), Payload.of(note));
  }

  /** The keys of the claims of all other clusters. */
  public List<String> otherClaims(long group) throws IOException {
    return backend.listAll(CLUSTERS, "").stream()
        .filter(key -> !key.equals(claimKey(group)))
        .toList();
  }

  public ArchiveStore archive() {
    return archive(() -> {});
  }

  /** An archive that saves files only while {@code isInUse} passes. */
  public ArchiveStore archive(Check isInUse) {
    return new ArchiveFolders(backend, unconfined, new MarkFinder(unconfined), isInUse);
  }

  public Tenancy tenancy() {
    return new Tenancy(unconfined, backend);
  }

  /** The file that is a cluster's claim. */
  public static String claimKey(long group) {
    return CLUSTERS + Long.toHexString(group);
  }

  @Override
  public void close() throws IOException {
    backend.close();
  }

  /** The object {@code 12/7-ab@4096} is restored as {@code restored/12_7-ab.4096}. */
  private static String restoredKey(StoredObject object) {
    return RESTORED + checked(object).replace('/', '_') + "." + object.offset();
  }

  static String fileOf(String key) {
    int dot = key.lastIndexOf('.');
    return key.startsWith(RESTORED) && dot > 0
        ? key.substring(RESTORED.length(), dot).replace('_', '/')
        : key;
  }

  private static String checked(StoredObject object) {
    if (object.offset() < 0 || object.length() < 1 || object.offset() + object.length() < 0) {
      throw new TidemarkException(
          ErrorCode.BAD_REQUEST, "an object needs an offset of 0 or more and a positive length");
    }
    return checked(object.file());
  }

  private static String checked(String file) {
    if (FileName.parse(file).isEmpty()) {
      throw new TidemarkException(
          ErrorCode.BAD_REQUEST, "a file in the store is named COLLECTION_ID/EPOCH-UNIQUE");
    }
    return file;
  }
}
