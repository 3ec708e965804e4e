package dev.tidemark.engine.flat;

import dev.tidemark.engine.OpenObject;
import dev.tidemark.model.StoredObject;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An open object. Its readers own nothing but views of its bytes.
 *
 * @param index null for layers, and for rows, which can be read only once their collection is known
 * @param summary null for anything else
 * @param scope of its bytes
 */
record FlatObject(
    StoredObject object,
    ByteBuffer bytes,
    @Nullable IndexObject index,
    @Nullable TermCounts summary,
    MemorySegment.Scope scope)
    implements OpenObject {

  /** Checks the format of bytes whose checksum is right. */
  static FlatObject of(StoredObject object, ByteBuffer bytes) {
    MemorySegment.Scope scope = MemorySegment.ofBuffer(bytes).scope();
    if (TermCounts.isAtStartOf(bytes)) {
      return new FlatObject(object, bytes, null, new TermCounts(bytes), scope);
    }
    if (LayersObject.isAtStartOf(bytes)) {
      return new FlatObject(object, bytes, null, null, scope);
    }
    if (RowsHeader.isAtStartOf(bytes)) {
      RowsHeader.read(bytes);
      return new FlatObject(object, bytes, null, null, scope);
    }
    return new FlatObject(object, bytes, IndexObject.read(bytes), null, scope);
  }

  boolean isOpen() {
    return scope.isAlive();
  }

  @Override
  public void close() {}
}
