package dev.tidemark.engine;

import dev.tidemark.model.Content;
import dev.tidemark.model.Index;
import dev.tidemark.model.LargeRows;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A segment's objects that are not uploaded yet. See {@link SegmentFile}. Large ones last only as
 * long as the {@link Scratch} that they were built in. Nobody may move their buffers' positions.
 */
public record BuiltSegment(
    ShardSet shards,
    int rowCount,
    int deleteCount,
    int editCount,
    boolean noSettledRevisions,
    List<LargeRows> largeRows,
    long patchBytes,
    Content.@Nullable Patches patches,
    ByteBuffer rows,
    List<BuiltIndex> indexes) {

  /** Its content, given where its objects are. */
  public Content with(StoredObject storedRows, List<Index> storedIndexes) {
    return new Content(
        shards,
        rowCount,
        deleteCount,
        storedRows,
        storedIndexes,
        editCount,
        noSettledRevisions,
        largeRows,
        patchBytes,
        null,
        patches);
  }

  /** Its content, given that its objects lie end to end from {@code offset} of {@code file}. */
  public Content at(String file, long offset) {
    var stored = new ArrayList<Index>();
    long next = offset + rows.remaining();
    for (BuiltIndex index : indexes) {
      stored.add(index.at(file, next));
      next += index.bytes().remaining();
    }
    return with(objectAt(file, offset, rows), stored);
  }

  /** In the order of its content's. */
  public List<ByteBuffer> buffers() {
    var objects = new ArrayList<>(List.of(rows));
    indexes.forEach(index -> objects.add(index.bytes()));
    return objects;
  }

  /** The same on the heap. */
  public List<byte[]> objects() {
    return buffers().stream().map(SpillOutput::arrayOf).toList();
  }

  /** The bytes of all its objects. */
  public long length() {
    return rows.remaining() + indexes.stream().mapToLong(index -> index.bytes().remaining()).sum();
  }

  /** What it will count against a node's budget. */
  public long charge() {
    return charge(rows) + indexes.stream().mapToLong(index -> charge(index.bytes())).sum();
  }

  private static long charge(ByteBuffer bytes) {
    return new StoredObject("", 0, bytes.remaining(), 0).charge();
  }

  static StoredObject objectAt(String file, long offset, ByteBuffer bytes) {
    return new StoredObject(file, offset, bytes.remaining(), StoredObject.checksum(bytes));
  }
}
