package dev.tidemark.engine.flat;

import dev.tidemark.engine.Engine;
import dev.tidemark.engine.Layers;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.engine.PatchStore;
import dev.tidemark.engine.PatchedSegment;
import dev.tidemark.engine.Patcher;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.LayerPieces;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Opens the segments and layers that a node builds from patches, for a slice of some shards. */
record FlatPatcher(Engine engine, CollectionSpec spec, ShardSet shards, PatchStore store)
    implements Patcher {
  @Override
  public Opened open(Piece piece, List<byte[]> objects) {
    List<OpenObject> open = keep(piece, objects);
    List<StoredObject> names = piece.content().objects();
    return OpenSegment.of(spec, piece, object -> open.get(names.indexOf(object)), null);
  }

  @Override
  public Layers.Editor edit(@Nullable Layers earlier) {
    return new LayersEditor(this, (FlatLayers) earlier);
  }

  /** Gives a layer over a segment an object of its own. */
  LayerStack.Kept keep(Piece over, Layer layer) {
    var one = new HashMap<>(Map.of(over.id(), layer));
    Piece piece = keep(over.id(), over.shards(), one);
    return new LayerStack.Kept(piece, Objects.requireNonNull(one.get(over.id())));
  }

  private Piece keep(long over, ShardSet itsShards, Map<Long, Layer> layers) {
    byte[] bytes = LayersObject.write(layers);
    long id = PatchedSegment.newId();
    var object =
        new StoredObject(
            PatchedSegment.fileOf(spec, id),
            0,
            bytes.length,
            StoredObject.checksum(ByteBuffer.wrap(bytes)));
    Piece piece = LayerPieces.of(id, over, itsShards, object);
    var open = (FlatObject) keep(piece, List.of(bytes)).getFirst();
    Map<Long, ByteBuffer> kept = LayersObject.read(open.bytes());
    layers.replaceAll((segment, layer) -> layer.movedTo(Objects.requireNonNull(kept.get(segment))));
    return piece;
  }

  private List<OpenObject> keep(Piece piece, List<byte[]> objects) {
    try {
      return store.keep(piece, objects);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Gives some segments' layers one object, and replaces each with its copy there. */
  Piece keepShared(Map<Long, Layer> layers) {
    return keep(LayerPieces.SHARED, shards, layers);
  }

  /** Runs a merge that a slice can do without, and that a full node therefore leaves for later. */
  static void ifRoom(Runnable merge) {
    try {
      merge.run();
    } catch (TidemarkException e) {
      if (e.code() != ErrorCode.NO_ROOM) {
        throw e;
      }
    }
  }
}
