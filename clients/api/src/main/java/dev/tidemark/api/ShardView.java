package dev.tidemark.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.Content;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One shard's segments and indexes, in a version's listing or as a search read them.
 *
 * @param node the node that served it, in a search's {@code explain}
 * @param segments in order of id
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ShardView(int shard, @Nullable String node, List<SegmentView> segments) {

  /**
   * A segment as one shard reads it.
   *
   * @param object the id of its rows' object
   * @param shards all the shards that it has rows for
   * @param rows all its rows, of any shard, hidden ones and deletes included
   */
  public record SegmentView(
      long id,
      long change,
      Segment.Origin origin,
      String object,
      ShardSet shards,
      int rows,
      long bytes,
      List<IndexView> indexes) {

    static SegmentView of(Segment segment) {
      Content content = segment.content();
      return new SegmentView(
          segment.id(),
          segment.change(),
          segment.origin(),
          content.rows().id(),
          content.shards(),
          content.rowCount(),
          content.rows().length(),
          content.indexes().stream().map(IndexView::of).toList());
    }
  }

  /** One of a segment's indexes. */
  public record IndexView(String field, String object, IndexSettings settings, long bytes) {
    static IndexView of(Index index) {
      return new IndexView(
          index.field(), index.object().id(), index.settings(), index.object().length());
    }
  }

  /** With other segments of the same shard. */
  public ShardView with(ShardView more) {
    return new ShardView(
        shard,
        node,
        Stream.concat(segments.stream(), more.segments.stream())
            .sorted(Comparator.comparingLong(SegmentView::id))
            .toList());
  }

  /** What each of {@code shards} reads of {@code pieces}. */
  public static List<ShardView> of(ShardSet shards, @Nullable String node, List<Piece> pieces) {
    var byShard = new TreeMap<Integer, List<SegmentView>>();
    shards.stream().forEach(shard -> byShard.put(shard, new ArrayList<>()));
    for (Piece piece :
        pieces.stream()
            .filter(each -> !each.isSummary())
            .sorted(Comparator.comparingLong(Piece::id))
            .toList()) {
      SegmentView segment = SegmentView.of(piece.segment());
      byShard.forEach(
          (shard, segments) -> {
            if (piece.shards().contains(shard)) {
              segments.add(segment);
            }
          });
    }
    return byShard.entrySet().stream()
        .map(e -> new ShardView(e.getKey(), node, e.getValue()))
        .toList();
  }
}
