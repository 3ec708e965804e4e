package dev.tidemark.coordinator.disk;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Definition;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import dev.tidemark.wire.RecordCodec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.zip.GZIPInputStream;

/**
 * The encoding of all that coordinators store or send each other: a byte for the format's version,
 * then the value as {@link RecordCodec} writes it. Large values, which are snapshots and backups,
 * are also gzipped, and so checksummed.
 */
public final class Format {
  private static final int VERSION_OF_FIRST_LEVEL = 5;
  private static final int VERSION = versionAt(FeatureLevels.SUPPORTED.highest());
  private static final int BUFFER_BYTES = 64 << 10;

  /**
   * What versions, drafts and checkpoints share on the heap stays shared on disk. A hundred
   * checkpoints of the same rows would otherwise be read back as a hundred copies, and a
   * coordinator that had run well would run out of heap at its next start (SharingTest).
   */
  static final Set<Class<?>> SHARED =
      Set.of(
          Piece.class, Content.class, StoredObject.class, CollectionSpec.class, Definition.class);

  /** A value that holds a catalog, and so has the format of that catalog's feature level. */
  public interface OfCatalog {
    CatalogImage catalog();
  }

  private Format() {}

  public static byte[] encode(Object value) {
    return encode(value, Set.of());
  }

  /** Gives what was {@link #encode encoded} the format of a feature level. */
  public static byte[] atLevel(int level, byte[] encoded) {
    encoded[0] = (byte) versionAt(level);
    return encoded;
  }

  /**
   * Until the level is raised, the release before must be able to read everything. Afterwards it
   * must not, since it would skip the fields that it does not know (StoredFormatsTest).
   */
  private static int versionAt(int level) {
    return VERSION_OF_FIRST_LEVEL + level - FeatureLevels.FIRST;
  }

  private static int levelOf(Object value) {
    return switch (value) {
      case CatalogImage image -> image.level();
      case OfCatalog holder -> holder.catalog().level();
      default -> FeatureLevels.FIRST;
    };
  }

  /** For a value that holds a whole catalog. */
  public static byte[] encodeSharing(Object value) {
    return encode(value, SHARED);
  }

  private static byte[] encode(Object value, Set<Class<?>> shared) {
    var out = new ByteArrayOutputStream();
    try {
      write(value, out, shared);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  private static void write(Object value, OutputStream out, Set<Class<?>> shared)
      throws IOException {
    out.write(versionAt(levelOf(value)));
    codecOf(value.getClass()).write(value, out, shared);
  }

  /** One of a sealed type's records, such as a log entry, is stored with which one it is. */
  @SuppressWarnings("unchecked") // It is given only values of that type.
  private static RecordCodec<Object> codecOf(Class<?> type) {
    for (Class<?> parent : type.getInterfaces()) {
      if (type.isRecord() && parent.isSealed()) {
        return codecOf(parent);
      }
    }
    return new RecordCodec<>((Class<Object>) type);
  }

  /** The format in which a value was {@link #encode encoded}. */
  public static int of(byte[] encoded) {
    return encoded[0];
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    try {
      return read(new ByteArrayInputStream(bytes), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes a large value, and closes {@code out}. */
  public static void pack(Object value, OutputStream out) throws IOException {
    try (out) {
      packInto(value, out);
    }
  }

  /** As {@link #pack(Object, OutputStream)}, but leaves {@code out} open. */
  public static void packInto(Object value, OutputStream out) throws IOException {
    try (var gzip = new QuickGzip(out, BUFFER_BYTES)) {
      write(value, gzip, SHARED);
    }
  }

  public static byte[] pack(Object value) {
    var out = new ByteArrayOutputStream();
    try {
      pack(value, out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  /** Writes a small value with its length and checksum, so that something else can follow it. */
  public static void writePreface(Object value, OutputStream out) throws IOException {
    byte[] packed = pack(value);
    new DataOutputStream(out).writeInt(packed.length);
    out.write(packed);
  }

  /** Takes what {@link #writePreface} wrote off {@code in}, still packed. */
  public static InputStream preface(InputStream in) throws IOException {
    int length = new DataInputStream(in).readInt();
    return new ByteArrayInputStream(in.readNBytes(Math.max(0, length)));
  }

  /** Checks the checksum of what {@link #pack} wrote, and closes {@code in}. */
  public static void verify(InputStream in) throws IOException {
    try (in;
        var gzip = new GZIPInputStream(in, BUFFER_BYTES)) {
      gzip.transferTo(OutputStream.nullOutputStream());
    }
  }

  public static <T> T unpack(byte[] packed, Class<T> type) {
    try {
      return unpack(new ByteArrayInputStream(packed), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads what {@link #pack} wrote, checks its checksum, and closes {@code in}. */
  public static <T> T unpack(InputStream in, Class<T> type) throws IOException {
    try (in;
        var gzip = new GZIPInputStream(in, BUFFER_BYTES)) {
      T value = read(gzip, type);
      gzip.transferTo(OutputStream.nullOutputStream()); // The checksum comes last.
      return value;
    }
  }

  private static <T> T read(InputStream in, Class<T> type) throws IOException {
    int version = in.read();
    if (version < 1 || version > VERSION) {
      String found = "found format " + version + ", and this release reads formats 1 to " + VERSION;
      int level = version - VERSION_OF_FIRST_LEVEL + FeatureLevels.FIRST;
      throw new IOException(
          version < 1
              ? found
              : found
                  + ". Unless the file is damaged, its cluster was finalized at feature level "
                  + level);
    }
    try {
      return version <= CborFormats.LAST
          ? CborFormats.read(in, type)
          : type.cast(codecOf(type).read(in));
    } catch (RuntimeException e) { // Damage can also make a record's constructor refuse.

      throw new IOException("not a valid " + type.getSimpleName(), e);
    }
  }
}
