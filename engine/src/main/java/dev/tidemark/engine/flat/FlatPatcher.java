package dev.tidemark.engine.flat;

import dev.tidemark.engine.Engine;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.engine.PatchStore;
import dev.tidemark.engine.Patcher;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Opens the segments that a node builds from patches. */
record FlatPatcher(Engine engine, CollectionSpec spec, PatchStore store) implements Patcher {
  @Override
  public Opened open(Piece piece, List<byte[]> objects) {
    try {
      List<OpenObject> open = store.keep(piece, objects);
      List<StoredObject> names = piece.content().objects();
      return OpenSegment.of(spec, piece, object -> open.get(names.indexOf(object)), null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
