package dev.tidemark.store;

import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;

/** Checks bytes against a {@link StoredObject}, wherever they come from. */
public final class Checksums {
  private Checksums() {}

  /** Whether {@code file} holds the object's bytes and nothing else. */
  public static boolean matches(StoredObject object, Path file) throws IOException {
    return Files.size(file) == object.length() && begins(object, file);
  }

  /** Whether the first bytes of {@code file} are the object's. */
  public static boolean begins(StoredObject object, Path file) throws IOException {
    try (InputStream in = verifying(object, Files.newInputStream(file), _ -> {})) {
      in.transferTo(OutputStream.nullOutputStream());
      return true;
    } catch (LostObjectException e) {
      return false;
    }
  }

  /**
   * The first {@code object.length()} bytes of {@code source}. If they are too few or have another
   * checksum, the last read throws {@link LostObjectException}, so that no reader ever gets all the
   * bytes of a bad object.
   *
   * @param progress is told the number of bytes read so far
   */
  public static InputStream verifying(
      StoredObject object, InputStream source, LongConsumer progress) {
    return new BulkStream(source) {
      private final CRC32C crc = new CRC32C();
      private long done;

      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        if (done == object.length()) {
          return -1;
        }
        int read = source.read(buffer, offset, (int) Math.min(length, object.length() - done));
        if (read < 0) {
          throw corrupt("ends after " + done + " of its " + object.length() + " bytes");
        }
        crc.update(buffer, offset, read);
        done += read;
        if (done == object.length() && (int) crc.getValue() != object.crc32c()) {
          throw corrupt("fails its checksum: its CRC-32C is " + (int) crc.getValue());
        }
        progress.accept(done);
        return read;
      }

      // The detail tells one bad read from another.
      private LostObjectException corrupt(String detail) {
        return new LostObjectException(object, LostObjectException.Reason.CORRUPT, detail);
      }
    };
  }
}
