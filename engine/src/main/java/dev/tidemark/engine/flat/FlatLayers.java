package dev.tidemark.engine.flat;

import dev.tidemark.engine.Layers;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.LayerPieces;
import dev.tidemark.model.Piece;
import dev.tidemark.model.RowLayout;
import dev.tidemark.model.StoredObject;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The layers of one slice. {@link LayersEditor} makes them.
 *
 * @param stacks by segment, for those that have any
 * @param shared the object that has each one's {@link LayerStack#recent}, if any has that
 */
record FlatLayers(CollectionSpec spec, Map<Long, LayerStack> stacks, @Nullable Piece shared)
    implements Layers {
  @Override
  public List<Piece> pieces() {
    var pieces = new ArrayList<Piece>();
    for (LayerStack stack : stacks.values()) {
      stack.kept().forEach(kept -> pieces.add(kept.piece()));
    }
    if (shared != null) {
      pieces.add(shared);
    }
    return pieces;
  }

  @Override
  public boolean suit(CollectionSpec other) {
    return other.hasLayoutOf(spec) || RowLayout.of(spec).suits(other);
  }

  /** A segment as searches are to see it. */
  OpenSegment over(OpenSegment segment) {
    LayerStack stack = stacks.get(segment.piece.id());
    return stack == null ? segment : segment.under(stack.layers());
  }

  /** The same for a part of a pinned slice, whose layers are among its {@code pieces}. */
  static List<OpenSegment> over(
      List<OpenSegment> segments, List<Piece> pieces, Function<StoredObject, OpenObject> objects) {
    List<Map<Long, ByteBuffer>> oldestFirst =
        pieces.stream()
            .filter(LayerPieces::is)
            .sorted(Comparator.comparing(LayerPieces::isShared).thenComparingLong(Piece::id))
            .map(it -> LayersObject.read(OpenSegment.find(objects, it.content().rows()).bytes()))
            .toList();
    return segments.stream()
        .map(
            segment ->
                segment.under(
                    oldestFirst.stream()
                        .map(object -> object.get(segment.piece.id()))
                        .filter(Objects::nonNull)
                        .map(bytes -> new Layer(bytes, segment.rows.size()))
                        .toList()))
        .toList();
  }
}
