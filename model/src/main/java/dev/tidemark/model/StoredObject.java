package dev.tidemark.model;

/**
 * An immutable, checksummed run of bytes in the store: a segment's rows, or one index. It is loaded
 * and freed on its own, although several may share a file so that a seal is one upload.
 *
 * @param file a name from {@link FileName}. A file is written once, so this record is also the
 *     object's identity.
 */
public record StoredObject(String file, long offset, long length, int crc32c) {
  /** The heap that an open object is charged for, beside its mapped pages. */
  public static final long HEAP_BYTES = 16 << 10;

  private static final long PAGE_BYTES = 4 << 10;

  /** What the object counts against a node's budget while it is resident. */
  public long charge() {
    return Math.ceilDiv(length, PAGE_BYTES) * PAGE_BYTES + HEAP_BYTES;
  }

  /** The name that status, logs and {@code explain} show. */
  public String id() {
    return file + "@" + offset;
  }
}
