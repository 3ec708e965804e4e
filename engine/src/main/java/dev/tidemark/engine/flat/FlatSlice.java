package dev.tidemark.engine.flat;

import dev.tidemark.api.ShardView;
import dev.tidemark.engine.HeapAllowance;
import dev.tidemark.engine.LiveRows;
import dev.tidemark.engine.Matches;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.engine.Partial;
import dev.tidemark.engine.PieceRows;
import dev.tidemark.engine.Query;
import dev.tidemark.engine.Slice;
import dev.tidemark.engine.analysis.Synonyms;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Open segments with their live rows. */
final class FlatSlice implements Slice {
  private final CollectionSpec spec;
  private final ShardSet shards;

  /** Those of the pieces, by id. */
  private final Map<Long, OpenSegment> stored;

  /** Those, and then the ones of patched rows. */
  private final List<OpenSegment> segments;

  private final TermCounts table;
  private final Synonyms synonyms;
  private final LiveRows live;

  /** The rows of each of {@link #segments} that are not live. */
  private final BitSet[] dead;

  FlatSlice(
      FlatPatcher patcher,
      ShardSet shards,
      List<Piece> pieces,
      Function<StoredObject, OpenObject> objects,
      @Nullable FlatSlice previous) {
    this.spec = patcher.spec();
    this.shards = shards;
    Map<Long, OpenSegment> earlier =
        previous != null && previous.spec.hasLayoutOf(spec) ? previous.stored : Map.of();
    stored = HashMap.newHashMap(pieces.size());
    segments = new ArrayList<>(pieces.size());
    TermCounts summary = null;
    for (Piece piece : pieces) {
      if (piece.isSummary()) {
        summary = OpenSegment.find(objects, piece.content().rows()).summary();
        continue;
      }
      segments.add(OpenSegment.of(spec, piece, objects, earlier.get(piece.id())));
      stored.put(piece.id(), segments.getLast());
    }
    table = summary == null ? TermCounts.NONE : summary;
    synonyms =
        previous != null && previous.spec.synonyms().equals(spec.synonyms())
            ? previous.synonyms
            : new Synonyms(spec.synonyms());
    List<PieceRows> rows = segments.stream().map(OpenSegment::rows).toList();
    live = LiveRows.of(rows, previous == null ? null : previous.live, patcher);
    live.patched().forEach(segment -> segments.add((OpenSegment) segment.opened()));
    dead = segments.stream().map(s -> live.dead(s.piece.id())).toArray(BitSet[]::new);
  }

  @Override
  public Partial search(Query query, ShardSet asked, long deadlineNanos) {
    return search(query, asked, deadlineNanos, HeapAllowance.unlimited());
  }

  @Override
  public Partial search(Query query, ShardSet asked, long deadlineNanos, HeapAllowance heap) {
    if (!shards.containsAll(asked)) {
      throw new TidemarkException(
          ErrorCode.VIEW_NOT_HELD, "this slice lacks shards " + asked.minus(shards));
    }
    ShardSet wanted = asked.intersection(query.shards());
    List<SegmentSearch> searches =
        new SearchContext(query, table, synonyms, deadlineNanos, heap).searches();
    searches.forEach(search -> search.prefetch(segments));
    var read = new ArrayList<Piece>();
    try {
      for (int s = 0; s < dead.length; s++) {
        OpenSegment segment = segments.get(s);
        if (segment.piece.shards().intersects(wanted)) {
          for (SegmentSearch search : searches) {
            search.visit(segment, segment.piece.shards().intersection(wanted), dead[s]);
          }
          if (s < stored.size()) {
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
        asked, levels, query.request().explain() ? ShardView.of(wanted, null, read) : List.of());
  }

  @Override
  public LiveRows liveRows() {
    return live;
  }
}
