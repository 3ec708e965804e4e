package dev.tidemark.model;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, checksummed run of bytes in the store: a segment's rows, or one index. It is loaded
 * and freed on its own, although several may share a file so that a seal is one upload.
 *
 * @param file a name from {@link FileName}. A file is written once, so this record is also the
 *     object's identity.
 * @param logged its bytes, if it has no file in the store: it is a {@link TailCut}, or of a small
 *     segment that a release up to 0.6.0 kept in the log. They go wherever this record goes, until
 *     a worker replaces it. Never modified.
 * @param declaredCharge the memory that an opaque collection's pipeline says it takes, or else 0
 */
@SuppressWarnings("ArrayRecordComponent") // The bytes take no part in equality.
public record StoredObject(
    String file,
    long offset,
    long length,
    int crc32c,
    @JsonInclude(JsonInclude.Include.NON_NULL) byte @Nullable [] logged,
    @JsonProperty("charge") @JsonInclude(JsonInclude.Include.NON_DEFAULT) long declaredCharge) {
  /** The most heap that the readers and records of one open object are charged for. */
  public static final long HEAP_BYTES = 16 << 10;

  /** An object up to this long lives on a node's heap, and has no file there. */
  public static final long SMALL_BYTES = 64 << 10;

  /** The marks of live rows and a graph's offsets are charged at one byte for so many. */
  public static final long BYTES_PER_MARK = 128;

  /** A tiny vector index has the largest readers for its length. See {@code ObjectChecksTest}. */
  private static final long HEAP_PER_BYTE = 5;

  private static final long LEAST_HEAP_BYTES = 768;

  /** Beyond this, an object's heap grows only by the readers of columns that it keeps. */
  private static final long FIXED_HEAP_BYTES = 3 << 10;

  private static final long BYTES_PER_KEPT_BYTE = 4;

  private static final long PAGE_BYTES = 4 << 10;

  /** An object in the store. */
  public StoredObject(String file, long offset, long length, int crc32c) {
    this(file, offset, length, crc32c, null);
  }

  public StoredObject(String file, long offset, long length, int crc32c, byte @Nullable [] logged) {
    this(file, offset, length, crc32c, logged, 0);
  }

  /** The same object, carrying its bytes, or none. */
  public StoredObject withLogged(byte @Nullable [] bytes) {
    return new StoredObject(file, offset, length, crc32c, bytes);
  }

  /** Whether its bytes are in the catalog's log, and not in the store. */
  public boolean inLog() {
    return logged != null;
  }

  /** The {@link #crc32c} of the bytes that remain in a buffer, which it leaves as it is. */
  public static int checksum(ByteBuffer bytes) {
    var crc = new CRC32C();
    crc.update(bytes.duplicate());
    return (int) crc.getValue();
  }

  /** Whether these are its bytes, by length and checksum. */
  public boolean matches(ByteBuffer bytes) {
    return bytes.remaining() == length && checksum(bytes) == crc32c;
  }

  /** What the object counts against a node's budget while it is resident. */
  public long charge() {
    if (declaredCharge > 0) {
      return declaredCharge;
    }
    return (isSmall() ? length : Math.ceilDiv(length, PAGE_BYTES) * PAGE_BYTES) + heapCharge();
  }

  /** The part of its charge that is for the heap beside its bytes. */
  public long heapCharge() {
    long readers =
        Math.min(HEAP_PER_BYTE * length, FIXED_HEAP_BYTES + length / BYTES_PER_KEPT_BYTE);
    return Math.clamp(readers, LEAST_HEAP_BYTES, HEAP_BYTES) + length / BYTES_PER_MARK;
  }

  @JsonIgnore
  public boolean isSmall() {
    return length <= SMALL_BYTES && declaredCharge == 0;
  }

  /** The name that status, logs and {@code explain} show. */
  public String id() {
    return file + "@" + offset;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof StoredObject that
        && crc32c == that.crc32c
        && offset == that.offset
        && length == that.length
        && file.equals(that.file);
  }

  @Override
  public int hashCode() {
    return 31 * file.hashCode() + Long.hashCode(offset);
  }

  @Override
  public String toString() {
    return id() + "+" + length;
  }
}
