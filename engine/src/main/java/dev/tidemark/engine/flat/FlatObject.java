package dev.tidemark.engine.flat;

import dev.tidemark.engine.OpenObject;
import dev.tidemark.model.StoredObject;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An open object. Its readers own nothing but views of its bytes.
 *
 * @param index null for layers, and for rows, which can be read only once their collection is known
 * @param summary null for anything else
 * @param arena the mapping that it owns, if any
 */
record FlatObject(
    StoredObject object,
    ByteBuffer bytes,
    @Nullable IndexObject index,
    @Nullable TermCounts summary,
    @Nullable Arena arena)
    implements OpenObject {

  /** Checks the format of bytes whose checksum is right. */
  static FlatObject of(StoredObject object, ByteBuffer bytes, @Nullable Arena arena) {
    if (TermCounts.isAtStartOf(bytes)) {
      return new FlatObject(object, bytes, null, new TermCounts(bytes), arena);
    }
    if (LayersObject.isAtStartOf(bytes)) {
      return new FlatObject(object, bytes, null, null, arena);
    }
    if (RowsHeader.isAtStartOf(bytes)) {
      RowsHeader.read(bytes);
      return new FlatObject(object, bytes, null, null, arena);
    }
    return new FlatObject(object, bytes, IndexObject.read(bytes), null, arena);
  }

  boolean isOpen() {
    return arena == null || arena.scope().isAlive();
  }

  @Override
  public void close() {
    if (arena != null && isOpen()) {
      arena.close();
    }
  }
}
