package dev.tidemark.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request to the archive's folders in the store. A node or worker makes it for a coordinator. */
@SuppressWarnings("ArrayRecordComponent") // Only carried, never compared.
public sealed interface ArchiveRequest {
  /** Saves a file, unless the store lacks the one that it {@code follows}. */
  record Put(String key, byte[] bytes, @Nullable String follows) implements ArchiveRequest {}

  /** Reads up to {@code length} bytes of a file. */
  record Get(String key, int length) implements ArchiveRequest {}

  /** Asks for the first keys of a folder that sort after a key. */
  record ListKeys(String folder, String after, int limit) implements ArchiveRequest {}

  record Delete(List<String> keys) implements ArchiveRequest {}

  /**
   * A {@link Get} or {@link ListKeys} for a process that may have yet to hear from a leader which
   * store is its own. Only a release that supports {@link FeatureLevels#SECOND} serves it.
   *
   * @param markedBy the cluster whose mark the place must have, or 0 if any place will do
   */
  record EarlyRead(long markedBy, ArchiveRequest read) implements ArchiveRequest {}

  /**
   * The answer to any of them.
   *
   * @param missing whether the file to read, or to follow, is not in the store
   */
  record Reply(boolean missing, byte[] bytes, List<String> keys) {
    public static final Reply DONE = new Reply(false, new byte[0], List.of());
    public static final Reply MISSING = new Reply(true, new byte[0], List.of());
  }
}
