package dev.tidemark.model;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.ArrayList;
import java.util.List;

/**
 * A segment, as far as some shards read it. A pipeline may compact a segment for only some of its
 * shards, and its rows for shards outside {@code shards} then count for nothing.
 */
public record Piece(Segment segment, ShardSet shards) {
  public static Piece whole(Segment segment) {
    return new Piece(segment, segment.content().shards());
  }

  /** What {@code shards} read of some pieces. */
  public static List<Piece> cutTo(ShardSet shards, List<Piece> pieces) {
    var result = new ArrayList<Piece>();
    for (Piece piece : pieces) {
      if (shards.containsAll(piece.shards())) {
        result.add(piece);
      } else if (shards.intersects(piece.shards())) {
        result.add(new Piece(piece.segment(), piece.shards().intersection(shards)));
      }
    }
    return result;
  }

  public static List<StoredObject> objectsOf(List<Piece> pieces) {
    return pieces.stream().flatMap(piece -> piece.content().objects().stream()).toList();
  }

  public long id() {
    return segment.id();
  }

  /** See {@link Content#isSummary}. */
  @JsonIgnore
  public boolean isSummary() {
    return content().isSummary();
  }

  /** Whether it is a {@link TailCut}. */
  @JsonIgnore
  public boolean isCut() {
    return segment.origin() == Segment.Origin.LINES;
  }

  public Content content() {
    return segment.content();
  }
}
