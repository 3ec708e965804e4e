package dev.tidemark.engine;

import dev.tidemark.model.Piece;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds the segments and layers that a slice builds from patches. Its owner keeps them open for as
 * long as a slice that lists them in {@link LiveRows#built} is searched or built on.
 */
public interface PatchStore {
  /** Opens a piece's objects, which are given in the order of its content's. */
  List<OpenObject> keep(Piece piece, List<byte[]> objects) throws IOException;

  /** Leaves them to the garbage collector, for a process that has no budget to keep. */
  static PatchStore onHeap(Engine engine) {
    return (piece, objects) -> {
      var open = new ArrayList<OpenObject>();
      for (byte[] bytes : objects) {
        open.add(engine.open(ByteBuffer.wrap(bytes), piece.content().objects().get(open.size())));
      }
      return open;
    };
  }
}
