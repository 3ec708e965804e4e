package dev.tidemark.engine;

import dev.tidemark.model.Content;
import dev.tidemark.model.Index;
import dev.tidemark.model.LargeRows;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A segment's objects that are not uploaded yet. See {@link SegmentFile}. */
@SuppressWarnings("ArrayRecordComponent")
public record BuiltSegment(
    ShardSet shards,
    int rowCount,
    int deleteCount,
    int editCount,
    boolean noSettledRevisions,
    List<LargeRows> largeRows,
    long patchBytes,
    byte[] rows,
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
        null);
  }

  /** Its content, given that its objects lie end to end from {@code offset} of {@code file}. */
  public Content at(String file, long offset) {
    var stored = new ArrayList<Index>();
    long next = offset + rows.length;
    for (BuiltIndex index : indexes) {
      stored.add(index.at(file, next));
      next += index.bytes().length;
    }
    return with(objectAt(file, offset, rows), stored);
  }

  /** Like {@link #at}, for objects that carry their bytes into the log, and have no file. */
  public Content logged(String file, long offset) {
    Content named = at(file, offset);
    var carried = new ArrayList<Index>();
    for (Index index : named.indexes()) {
      byte[] bytes = indexes.get(carried.size()).bytes();
      carried.add(new Index(index.field(), index.settings(), index.object().withLogged(bytes)));
    }
    return with(named.rows().withLogged(rows), carried);
  }

  /** In the order of its content's. */
  public List<byte[]> objects() {
    var objects = new ArrayList<>(List.of(rows));
    indexes.forEach(index -> objects.add(index.bytes()));
    return objects;
  }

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
