package dev.tidemark.engine;

import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.nio.ByteBuffer;
import java.util.List;

/** A segment's objects that are not uploaded yet. See {@link SegmentFile}. */
@SuppressWarnings("ArrayRecordComponent")
public record BuiltSegment(
    ShardSet shards, int rowCount, int deleteCount, byte[] rows, List<BuiltIndex> indexes) {

  /** The bytes of all its objects. */
  public long length() {
    return rows.length + indexes.stream().mapToLong(index -> index.bytes().length).sum();
  }

  /** What it will count against a node's budget. */
  public long charge() {
    return charge(rows) + indexes.stream().mapToLong(index -> charge(index.bytes())).sum();
  }

  private static long charge(byte[] bytes) {
    return new StoredObject("", 0, bytes.length, 0).charge();
  }

  static StoredObject objectAt(String file, long offset, byte[] bytes) {
    return new StoredObject(
        file, offset, bytes.length, StoredObject.checksum(ByteBuffer.wrap(bytes)));
  }
}
