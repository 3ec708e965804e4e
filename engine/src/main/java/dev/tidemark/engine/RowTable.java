package dev.tidemark.engine;

/** The rows of one rows object, numbered from 0 in {@link SealedRow#ORDER}. */
public interface RowTable {
  int size();

  /** The first row whose shard is {@code shard} or later, or else {@link #size}. */
  int start(int shard);

  byte[] id(int row);

  /** The row of {@code shard} with this id, or else a negative number. */
  int find(int shard, byte[] id);

  /** As {@link SealedRow#seal}. */
  long seal(int row);

  /** The highest {@link #seal} of any row. */
  long newestSeal();

  boolean isDelete(int row);

  byte[] json(int row);
}
