package dev.tidemark.engine.flat;

import dev.tidemark.api.ShardView;
import dev.tidemark.engine.Deadline;
import dev.tidemark.engine.HeapAllowance;
import dev.tidemark.engine.Matches;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.engine.Partial;
import dev.tidemark.engine.PatchedSegment;
import dev.tidemark.engine.Query;
import dev.tidemark.engine.Searchable;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;

/** What a search visits: all the segments of a slice, or some of them. */
final class Segments implements Searchable {
  /** Stands for it where a reference would keep its segments from being collected. */
  final Object identity = new Object();

  private final ShardSet shards;
  private final Vocabulary vocabulary;
  private final List<OpenSegment> segments;

  /** The rows of each of {@link #segments} that are not live. */
  private final BitSet[] dead;

  Segments(
      ShardSet shards,
      Vocabulary vocabulary,
      List<OpenSegment> segments,
      LongFunction<BitSet> dead) {
    this.shards = shards;
    this.vocabulary = vocabulary;
    this.segments = segments;
    this.dead = segments.stream().map(each -> dead.apply(each.piece.id())).toArray(BitSet[]::new);
  }

  ShardSet shards() {
    return shards;
  }

  List<OpenSegment> segments() {
    return segments;
  }

  BitSet deadIn(int segment) {
    return dead[segment];
  }

  static TermCounts summaryOf(List<Piece> pieces, Function<StoredObject, OpenObject> objects) {
    return pieces.stream()
        .filter(Piece::isSummary)
        .findAny()
        .map(piece -> OpenSegment.find(objects, piece.content().rows()).summary())
        .orElse(TermCounts.NONE);
  }

  @Override
  public Partial search(Query query, ShardSet asked, long deadlineNanos) {
    return search(query, asked, () -> deadlineNanos, HeapAllowance.unlimited());
  }

  @Override
  public Partial search(Query query, ShardSet asked, Deadline deadline, HeapAllowance heap) {
    if (!shards.containsAll(asked)) {
      throw new TidemarkException(
          ErrorCode.VIEW_NOT_HELD, "this slice lacks shards " + asked.minus(shards));
    }
    ShardSet wanted = asked.intersection(query.shards());
    var keywords = new KeywordWords(this, vocabulary.cache, heap);
    List<SegmentSearch> searches =
        new SearchContext(query, vocabulary, keywords, deadline, heap).searches();
    if (searches.getLast() instanceof RankedSearch) {
      keywords.checkLimit(query);
    }
    searches.forEach(search -> search.prefetch(segments));
    var read = new ArrayList<Piece>();
    try {
      for (int s = 0; s < dead.length; s++) {
        OpenSegment segment = segments.get(s);
        if (segment.piece.shards().intersects(wanted)) {
          for (SegmentSearch search : searches) {
            search.visit(segment, segment.piece.shards().intersection(wanted), dead[s]);
          }
          if (!PatchedSegment.is(segment.piece)) {
            read.add(segment.piece);
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var levels = new ArrayList<Matches>();
    searches.forEach(search -> levels.addAll(search.finish()));
    return new Partial(
        asked,
        searches.getLast().census(),
        levels,
        query.request().explain() ? ShardView.of(wanted, null, read) : List.of());
  }
}
