package dev.tidemark.coordinator.pages;

import dev.tidemark.model.StoredObject;
import java.nio.ByteBuffer;

/** A file with entries of many write logs. It never changes, and its name never has other bytes. */
public record PageFile(String name, int length, int crc32c) {
  public static PageFile of(String name, byte[] bytes) {
    return new PageFile(name, bytes.length, StoredObject.checksum(ByteBuffer.wrap(bytes)));
  }

  public boolean matches(byte[] bytes) {
    return equals(of(name, bytes));
  }
}
