package dev.tidemark.store;

import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** Checks bytes against a {@link StoredObject}, wherever they come from. */
public final class Checksums {
  private static final int READ_BYTES = 128 << 10;

  /** Castagnoli's. As in the checksums themselves, the highest bit stands for x^0. */
  private static final int POLYNOMIAL = 0x82F63B78;

  private static final int X_TO_THE_8 = 1 << 23;

  private Checksums() {}

  /** Whether {@code file} holds the object's bytes and nothing else. */
  public static boolean matches(StoredObject object, Path file) throws IOException {
    return Files.size(file) == object.length() && begins(object, file);
  }

  /** Whether the first bytes of {@code file} are the object's. */
  public static boolean begins(StoredObject object, Path file) throws IOException {
    var crc = new CRC32C();
    byte[] buffer = new byte[Math.clamp(object.length(), 1, READ_BYTES)];
    try (InputStream in = Files.newInputStream(file)) {
      for (long left = object.length(); left > 0; ) {
        int read = in.read(buffer, 0, (int) Math.min(buffer.length, left));
        if (read < 0) {
          return false;
        }
        crc.update(buffer, 0, read);
        left -= read;
      }
    }
    return (int) crc.getValue() == object.crc32c();
  }

  /**
   * The CRC-32C of two runs of bytes end to end, from theirs. So an object's one checksum vouches
   * for a list of its blocks' checksums, however it is cut and wherever that list is kept.
   */
  public static int join(int first, int second, long secondLength) {
    // Appending n bytes multiplies a checksum by x^(8n), which is built up by squaring.
    int shifted = first;
    int power = X_TO_THE_8;
    for (long rest = secondLength; rest > 0 && shifted != 0; rest >>= 1) {
      shifted = (rest & 1) == 0 ? shifted : multiply(shifted, power);
      power = multiply(power, power);
    }
    return shifted ^ second;
  }

  private static int multiply(int left, int right) {
    int product = 0;
    int term = right;
    for (int bit = Integer.SIZE - 1; bit >= 0; bit--) {
      product ^= ((left >>> bit) & 1) == 0 ? 0 : term;
      term = (term >>> 1) ^ ((term & 1) == 0 ? 0 : POLYNOMIAL);
    }
    return product;
  }
}
