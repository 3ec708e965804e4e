package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.assertj.core.api.Assertions.fail;

import dev.tidemark.coordinator.backup.Backup;
import dev.tidemark.coordinator.backup.BackupLocation;
import dev.tidemark.coordinator.backup.Manifest;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.TemporaryFile;
import dev.tidemark.store.Volume;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups to a volume that, like a bucket, has no lock and replaces no file. */
class BackupUpdateTest {
  /** More requests than a run makes. */
  private static final int REQUESTS = 24;

  @TempDir Path dir;
  private final Map<String, byte[]> files = new ConcurrentHashMap<>();
  private final AtomicInteger objectReads = new AtomicInteger();
  private final AtomicInteger copied = new AtomicInteger();
  private Shop shop;

  /** Runs before each request, which it knows by its number. */
  private interface Interference {
    void before(int request, String what) throws IOException;
  }

  private final class Bucket implements Volume {
    private final Interference interference;
    private int requests;

    Bucket(Interference interference) {
      this.interference = interference;
    }

    @Override
    public boolean isEmpty() {
      return files.isEmpty();
    }

    @Override
    public synchronized SortedMap<String, Listed> list(String folder) throws IOException {
      interference.before(requests++, "list " + folder);
      var listed = new TreeMap<String, Listed>();
      files.forEach((key, it) -> listed.put(key, new Listed(it.length, "t" + Arrays.hashCode(it))));
      return listed.subMap(folder, folder + '~');
    }

    @Override
    public synchronized Optional<InputStream> open(String key, long offset, long length)
        throws IOException {
      interference.before(requests++, "open " + key);
      objectReads.addAndGet(key.startsWith("objects/") ? 1 : 0);
      return Optional.ofNullable(files.get(key))
          .map(bytes -> new ByteArrayInputStream(bytes, (int) offset, bytes.length));
    }

    @Override
    public synchronized void put(String key, Filler filler) throws IOException {
      try (var file = new TemporaryFile()) {
        filler.fill(file.path());
        interference.before(requests++, "put " + key);
        files.putIfAbsent(key, Files.readAllBytes(file.path()));
      }
    }

    @Override
    public synchronized void delete(List<String> keys) throws IOException {
      interference.before(requests++, "delete");
      keys.forEach(files::remove);
    }

    @Override
    public boolean replaces() {
      return false;
    }

    @Override
    public void sync(String folder) {}

    @Override
    public Closeable beginWriting() {
      return this;
    }

    @Override
    public void close() {}
  }

  @BeforeEach
  void backUpOnce() throws IOException {
    shop = new Shop(ObjectStore.open(dir.resolve("store").toString())).markStore();
    shop.create("shop");
    shop.seal("shop");
    shop.promote("shop");
    take();
  }

  private Manifest take() throws IOException {
    return take((_, _) -> {});
  }

  private Manifest take(Interference interference) throws IOException {
    copied.set(0);
    var to = new BackupLocation(new Bucket(interference));
    return Backup.take(shop, shop.store, to, 1, _ -> copied.incrementAndGet());
  }

  private long positionOfWholeBackup() throws IOException {
    return positionOfWhole(new BackupLocation(new Bucket((_, _) -> {})));
  }

  private static long positionOfWhole(BackupLocation backup) throws IOException {
    for (StoredObject object : backup.manifest().objects()) {
      assertThat(backup.holds(object)).as("whether it holds %s", object).isTrue();
    }
    return backup.manifest().catalog().position();
  }

  private static void dieIf(boolean due) throws IOException {
    if (due) {
      throw new IOException("killed");
    }
  }

  private void dieBeforeTheManifest() {
    assertThatIOException()
        .isThrownBy(() -> take((_, what) -> dieIf(what.startsWith("put manifests"))));
  }

  @Test
  void anUpdateReadsNoObjectAgainAndKeepsOnlyWhatItUses() throws IOException {
    shop.seal("shop");
    take();
    assertThat(copied).hasValue(2);
    assertThat(objectReads).hasValue(0);

    shop.promote("shop");
    shop.compact("shop");
    take();
    assertThat(files).as("the marker, one manifest and two objects").hasSize(4);
  }

  @Test
  void anUpdateMendsFilesThatWereDeletedOrOverwritten() throws IOException {
    files.remove("objects/1/0-f1.0");
    files.put("objects/1/0-f1.14", new byte[10]);
    take();
    assertThat(copied).hasValue(2);
    files.put("spares/1/0-f1.14.10", new byte[10]);
    take();

    assertThat(positionOfWholeBackup()).isEqualTo(shop.catalog.position());
  }

  @Test
  void aLongerObjectAtTheSameByteLeavesThePreviousBackupWhole() throws IOException {
    Content upload = shop.upload("shop");
    StoredObject rows = upload.rows();
    var start = ByteBuffer.wrap(shop.store.read(rows), 0, 4);
    var header = new StoredObject(rows.file(), 0, 4, StoredObject.checksum(start));
    shop.save(
        "shop", new Change.Seal(List.of(new Content(upload.shards(), 3, 1, header, List.of()))));
    long first = take().catalog().position();
    shop.save("shop", new Change.Seal(List.of(upload)));

    dieBeforeTheManifest();
    assertThat(positionOfWholeBackup()).isEqualTo(first);
    take();
    assertThat(positionOfWholeBackup()).isGreaterThan(first);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void runsThatFinishAtAnyStepOfAnotherAreNeitherUndoneNorDamaged(int runs) throws IOException {
    int overtaken = 0;
    for (int step = 0; step < REQUESTS; step++) {
      int at = step;
      shop.compact("shop");
      dieBeforeTheManifest();
      shop.seal("shop");
      Interference others =
          (request, _) -> {
            for (int run = 0; request == at && run < runs; run++) {
              shop.promote("shop");
              shop.compact("shop");
              shop.seal("shop");
              take();
            }
          };
      overtaken += catchIOException(() -> take(others)) == null ? 0 : 1;

      assertThat(positionOfWholeBackup()).as("at step %d", at).isEqualTo(shop.catalog.position());
    }
    assertThat(overtaken).isBetween(1, REQUESTS - 1);
  }

  @Test
  void aCollectionsBackupIsNotReplacedByThatOfANamesake() throws IOException {
    var moving = BackupLocation.of(dir.resolve("moving"));
    Backup.take(shop, shop.store, moving, "shop", 1, _ -> {});
    long position = positionOfWhole(moving);
    shop.apply(new CatalogRecord.Dropped("shop"));
    shop.create("shop");

    assertThatThrownBy(() -> Backup.take(shop, shop.store, moving, "shop", 2, _ -> {}))
        .hasMessageContaining("an earlier collection shop");
    assertThat(positionOfWhole(moving)).isEqualTo(position);
  }

  @Test
  void whatAFailedRunLeftInADirectoryGoesBeforeMoreIsCopiedUnlessItIsStillOfUse()
      throws IOException {
    var to = BackupLocation.of(dir.resolve("disk"));
    Backup.take(shop, shop.store, to, 1, _ -> {});
    long position = positionOfWhole(to);
    StoredObject dropped = failAfterCopyingTheFileOf(to, "dropped");
    failAfterCopyingTheFileOf(to, "kept");
    assertThat(to.holds(dropped)).isTrue();

    shop.apply(new CatalogRecord.Dropped("dropped"));
    shop.apply(new CatalogRecord.Dropped("shop"));
    failAfterCopyingTheFileOf(to, "new");

    assertThat(to.holds(dropped)).isFalse();
    assertThat(positionOfWhole(to)).isEqualTo(position);
    Backup.take(shop, shop.store, to, 3, _ -> fail("a file was copied again"));
  }

  private StoredObject failAfterCopyingTheFileOf(BackupLocation to, String name)
      throws IOException {
    shop.create(name);
    Content upload = shop.upload(name);
    var rows = new Content(upload.shards(), 3, 1, upload.rows(), List.of());
    shop.save(name, new Change.Seal(List.of(rows)));
    LongConsumer fails =
        _ -> {
          throw new IllegalStateException("full");
        };
    assertThatThrownBy(() -> Backup.take(shop, shop.store, to, 2, fails))
        .hasMessageContaining("full");
    return upload.rows();
  }

  @Test
  void aCopyInADirectoryOpensAndCanBeUpdated() throws IOException {
    for (var file : files.entrySet()) {
      Path copy = dir.resolve("copy").resolve(file.getKey());
      Files.createDirectories(copy.getParent());
      Files.write(copy, file.getValue());
    }
    var copy = BackupLocation.of(dir.resolve("copy"));
    assertThat(positionOfWhole(copy)).isEqualTo(shop.catalog.position());

    shop.compact("shop");
    Backup.take(shop, shop.store, copy, 2, _ -> {});
    assertThat(positionOfWhole(copy)).isEqualTo(shop.catalog.position());
  }
}
