package dev.tidemark.coordinator.backup;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.coordinator.pages.PageFile;
import dev.tidemark.coordinator.pages.PageFolder;
import dev.tidemark.coordinator.pages.PageIndex;
import dev.tidemark.core.catalog.SplitImage;
import dev.tidemark.model.FileName;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.Volume;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * One run's writing of a backup. The manifest comes last, so the location holds the previous
 * backup, whole, until it holds the new one.
 *
 * <p>A bucket has no lock, so two runs may overlap there. Two rules keep either from deleting what
 * the other has counted on ({@code BackupUpdateTest}):
 *
 * <ol>
 *   <li>A run counts only if no other has finished since it began. So the next run that counts
 *       takes a later image of the catalog.
 *   <li>A run deletes only files that it wrote, or that were there before it took its image. The
 *       catalog had stopped using those, and no later image has them again.
 * </ol>
 */
final class BackupUpdate {
  private static final String MARKER = "tidemark-backup";

  private final BackupLocation backup;
  private final Volume volume;
  private final long previousNumber;
  private final Optional<Manifest> previous;
  private final Map<String, Volume.Listed> before;

  /** The files that were there before, and those that this run has added. */
  private final Set<String> known = ConcurrentHashMap.newKeySet();

  /** The file that has each object, of those that this run has checked or written. */
  private final Map<StoredObject, String> held = new ConcurrentHashMap<>();

  /** A lock for each file, since objects that start at one byte share theirs. */
  private final Map<String, Object> turns = new ConcurrentHashMap<>();

  /** Takes a location for writing. It must be new, empty or a backup, since a run deletes. */
  static Closeable lock(BackupLocation backup) throws IOException {
    Volume volume = backup.volume();
    if (!backup.has(MARKER)) {
      if (!volume.isEmpty()) {
        throw new IOException(volume + " is neither empty nor a Tidemark backup");
      }
      String note = "Written by 'tidemark backup'. Read by 'tidemark restore'.\n";
      volume.put(MARKER, file -> Files.writeString(file, note));
    }
    return volume.beginWriting();
  }

  /** To be made under the {@link #lock}, and before any image of the catalog is taken. */
  BackupUpdate(BackupLocation backup) throws IOException {
    this.backup = backup;
    volume = backup.volume();
    previousNumber = backup.manifestNumber();
    previous = backup.manifest(previousNumber);
    before = objectFiles();
    known.addAll(before.keySet());
  }

  private Map<String, Volume.Listed> objectFiles() throws IOException {
    var files = new TreeMap<>(volume.list(BackupLocation.OBJECTS));
    files.putAll(volume.list(BackupLocation.SPARES));
    return files;
  }

  Optional<Manifest> previous() {
    return previous;
  }

  /**
   * Deletes what failed runs left and this one has no use for, which could otherwise keep the disk
   * full for good. Without a lock those files may be another run's, and stay until a commit.
   */
  void deleteLeftovers(List<StoredObject> wanted) throws IOException {
    if (!volume.hasLock()) {
      return;
    }
    var leftovers = new HashSet<>(before.keySet());
    Stream.concat(wanted.stream(), previous.stream().flatMap(it -> it.objectsAndPages().stream()))
        .flatMap(it -> Stream.of(BackupLocation.key(it), BackupLocation.spareKey(it)))
        .forEach(leftovers::remove);
    volume.delete(List.copyOf(leftovers));
    known.removeAll(leftovers);
    before.keySet().removeAll(leftovers);
  }

  boolean holds(StoredObject object) {
    return held.containsKey(object);
  }

  /** Sees to it that the backup has the object, and says whether it had to be copied. */
  boolean add(StoredObject object, Volume.Filler download) throws IOException {
    String usual = BackupLocation.key(object);
    String spare = BackupLocation.spareKey(object);
    synchronized (turns.computeIfAbsent(usual, _ -> new Object())) {
      for (String key : List.of(usual, spare)) {
        if (isHeldIn(key, object)) {
          return false;
        }
      }
      // The previous backup may have a shorter object there, which a failure must leave whole.
      String key = volume.replaces() || !known.contains(usual) ? usual : spare;
      if (key.equals(spare) && known.contains(spare)) {
        volume.delete(List.of(spare));
      }
      volume.put(key, download);
      known.add(key);
      held.put(object, key);
      return true;
    }
  }

  private boolean isHeldIn(String key, StoredObject object) throws IOException {
    boolean holds = known.contains(key) && (isUnchanged(key, object) || volume.holds(key, object));
    if (holds) {
      held.put(object, key);
    }
    return holds;
  }

  /** Spares each run a download of the whole bucket. */
  private boolean isUnchanged(String key, StoredObject object) {
    Volume.Listed file = before.get(key);
    return file != null
        && file.length() == object.length()
        && previous.filter(it -> file.tag().equals(it.tags().get(key))).isPresent();
  }

  /** Makes {@code whole} the backup, and deletes the files that it does not use. */
  void commit(Manifest whole) throws IOException {
    SplitImage split = SplitImage.of(whole.catalog());
    PageIndex pages =
        previous
            .map(Manifest::pages)
            .orElse(PageIndex.EMPTY)
            .update(split.logs(), new Pages(), true);
    Manifest manifest = whole.with(split.rest(), pages, Map.of());
    Map<String, Volume.Listed> files = objectFiles();
    var unused = new HashSet<>(known);
    var tags = new TreeMap<String, String>();
    for (StoredObject object : manifest.objectsAndPages()) {
      String key = Objects.requireNonNull(held.get(object));
      Volume.Listed file = files.get(key);
      if (file == null || file.length() < object.length()) {
        throw overtaken();
      }
      unused.remove(key);
      // One that has changed under this run keeps its old tag, so the next run reads it.
      String tag = before.getOrDefault(key, file).tag();
      if (!tag.isEmpty()) {
        tags.put(key, tag);
      }
    }
    volume.sync(BackupLocation.OBJECTS);
    replaceManifest(Format.pack(manifest.with(split.rest(), pages, tags)));
    volume.delete(List.copyOf(unused));
  }

  private void replaceManifest(byte[] packed) throws IOException {
    long number = volume.replaces() ? 0 : previousNumber + 1;
    String key = BackupLocation.manifestKey(number);
    volume.put(key, file -> Files.write(file, packed));
    List<Long> numbers = backup.manifestNumbers();
    if (number > 0
        && (!Arrays.equals(backup.read(key), packed)
            || numbers.stream().anyMatch(it -> it > number))) {
      throw overtaken();
    }
    volume.delete(
        numbers.stream().filter(it -> it != number).map(BackupLocation::manifestKey).toList());
    volume.sync(BackupLocation.MANIFESTS);
  }

  /** Page files are named as objects of collection 0, which no cluster has. */
  private final class Pages implements PageFolder {
    @Override
    public PageFile put(byte[] bytes) throws IOException {
      String unique = "pages" + UUID.randomUUID().toString().replace("-", "");
      PageFile file = PageFile.of(new FileName(0, 0, unique).toString(), bytes);
      var _ = add(Manifest.objectOf(file), path -> Files.write(path, bytes));
      return file;
    }

    @Override
    public boolean holds(PageFile file, boolean thorough) throws IOException {
      StoredObject object = Manifest.objectOf(file);
      return isHeldIn(BackupLocation.key(object), object);
    }
  }

  private IOException overtaken() {
    return new IOException(
        "another backup, or something else, has changed %s meanwhile; run this again"
            .formatted(volume));
  }
}
