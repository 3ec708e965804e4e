package dev.tidemark.coordinator.backup;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.coordinator.pages.PageFile;
import dev.tidemark.coordinator.pages.PageIndex;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.SplitImage;
import dev.tidemark.model.FileName;
import dev.tidemark.model.StoredObject;
import dev.tidemark.store.BucketVolume;
import dev.tidemark.store.LostObjectException;
import dev.tidemark.store.ObjectTransfer;
import dev.tidemark.store.Volume;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * A backup in a directory or a bucket: a manifest, its page files, and a file for each object.
 * Either can be copied to the other as it is. {@link BackupUpdate} writes one.
 *
 * <p>A bucket replaces no file. So there each manifest has a number, of which the highest counts,
 * and an object whose file has other bytes is kept in a spare one.
 */
public record BackupLocation(Volume volume) implements RestoreSource, Closeable {
  private static final String MANIFEST = "manifest";
  static final String MANIFESTS = "manifests/";
  static final String OBJECTS = "objects/";
  static final String SPARES = "spares/";

  /** Opens a directory, or an {@code s3://} location with a store's options. */
  public static BackupLocation open(String location) {
    return location.contains("://")
        ? new BackupLocation(new BucketVolume(location))
        : of(Path.of(location));
  }

  public static BackupLocation of(Path directory) {
    return new BackupLocation(new DirectoryVolume(directory.toAbsolutePath()));
  }

  /** With its catalog whole. */
  public Manifest manifest() throws IOException {
    Manifest stored =
        manifest(manifestNumber())
            .orElseThrow(() -> new IOException(volume + " holds no finished backup"));
    CatalogImage whole = new SplitImage(stored.catalog(), stored.pages().read(this::read)).whole();
    return stored.with(whole, PageIndex.EMPTY, stored.tags());
  }

  private byte[] read(PageFile file) throws IOException {
    String key = key(Manifest.objectOf(file));
    byte[] bytes = read(key);
    if (!file.matches(bytes)) {
      throw new DamagedSourceException(
          "%s is damaged: %s is missing or fails its checksum. %s".formatted(this, key, remedy()),
          file.name());
    }
    return bytes;
  }

  /** As it is stored, without the lines in its page files. */
  Optional<Manifest> manifest(long number) throws IOException {
    Optional<InputStream> packed = openWhole(manifestKey(number));
    try {
      return packed.isEmpty()
          ? Optional.empty()
          : Optional.of(Format.unpack(packed.get(), Manifest.class));
    } catch (IOException e) {
      throw new IOException(
          "could not read %s in %s: %s".formatted(manifestKey(number), volume, e.getMessage()), e);
    }
  }

  /** That of the manifest which counts, or 0 if none has a number. */
  long manifestNumber() throws IOException {
    List<Long> numbers = manifestNumbers();
    return numbers.isEmpty() ? 0 : numbers.getLast();
  }

  /** In rising order. */
  List<Long> manifestNumbers() throws IOException {
    return volume.list(MANIFESTS).keySet().stream()
        .map(key -> key.substring(MANIFESTS.length()))
        .filter(name -> name.matches("[1-9][0-9]{0,17}"))
        .map(Long::valueOf)
        .sorted()
        .toList();
  }

  static String manifestKey(long number) {
    return number == 0 ? MANIFEST : MANIFESTS + number;
  }

  private Optional<InputStream> openWhole(String key) throws IOException {
    return volume.open(key, 0, Integer.MAX_VALUE);
  }

  boolean has(String key) throws IOException {
    try (InputStream in = openWhole(key).orElse(null)) {
      return in != null;
    }
  }

  /** A file's bytes, or none if it does not exist. */
  byte[] read(String key) throws IOException {
    try (InputStream in = openWhole(key).orElseGet(InputStream::nullInputStream)) {
      return in.readAllBytes();
    }
  }

  /** Objects that start at the same byte share a file, which holds the longest. */
  static String key(StoredObject object) {
    return OBJECTS + place(object);
  }

  static String spareKey(StoredObject object) {
    return SPARES + place(object) + "." + object.length();
  }

  /** Parsing keeps a name from reaching outside the backup. */
  private static String place(StoredObject object) {
    return FileName.parse(object.file()).orElseThrow() + "." + object.offset();
  }

  @Override
  public boolean holds(StoredObject object) throws IOException {
    return volume.holds(key(object), object) || volume.holds(spareKey(object), object);
  }

  @Override
  public void download(StoredObject object, Path target) throws IOException {
    ObjectTransfer transfer = ObjectTransfer.into(object, Files.write(target, new byte[0]));
    try {
      transfer.completeFrom(volume.sourceOf(key(object), object));
    } catch (LostObjectException _) {
      transfer.completeFrom(volume.sourceOf(spareKey(object), object));
    }
  }

  @Override
  public void close() throws IOException {
    volume.close();
  }

  @Override
  public String remedy() {
    return "Try another backup";
  }

  @Override
  public String toString() {
    return "the backup";
  }
}
