package dev.tidemark.engine.flat;

import dev.tidemark.engine.Deadline;
import dev.tidemark.engine.HeapAllowance;
import dev.tidemark.engine.IdleCores;
import dev.tidemark.engine.LiveRows;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.engine.Partial;
import dev.tidemark.engine.PieceRows;
import dev.tidemark.engine.Query;
import dev.tidemark.engine.Slice;
import dev.tidemark.engine.WriteBuffer;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A version's segments, with the live and the patched rows that follow from them. */
final class FlatSlice implements Slice {
  private final CollectionSpec spec;

  /** Those of the pieces, by id. */
  private final Map<Long, OpenSegment> stored;

  private final Vocabulary vocabulary;
  private final LiveRows live;
  private final SearchedSegments all;

  FlatSlice(
      FlatPatcher patcher,
      SearchCache cache,
      ShardSet shards,
      List<Piece> pieces,
      Function<StoredObject, OpenObject> objects,
      @Nullable FlatSlice previous) {
    this.spec = patcher.spec();
    Map<Long, OpenSegment> earlier =
        previous != null && previous.spec.hasLayoutOf(spec) ? previous.stored : Map.of();
    stored = HashMap.newHashMap(pieces.size());
    var segments = new ArrayList<OpenSegment>(pieces.size());
    for (Piece piece : pieces) {
      if (!piece.isSummary()) {
        segments.add(OpenSegment.of(spec, piece, objects, earlier.get(piece.id())));
        stored.put(piece.id(), segments.getLast());
      }
    }
    vocabulary =
        new Vocabulary(
            SearchedSegments.summaryOf(pieces, objects),
            (previous == null ? LazySharedTerms.none() : previous.vocabulary.shared).next(segments),
            spec.synonyms(),
            cache);
    SharedFacets facets =
        (previous == null ? SharedFacets.NONE : previous.all.facets()).next(spec, segments);
    List<PieceRows> rows = segments.stream().map(OpenSegment::rows).toList();
    live = LiveRows.of(rows, previous == null ? null : previous.live, patcher);
    live.patched().forEach(segment -> segments.add((OpenSegment) segment.opened()));
    if (live.layers() instanceof FlatLayers layers) {
      segments.replaceAll(layers::over);
    }
    all = new SearchedSegments(shards, vocabulary, facets, segments, live::dead);
  }

  @Override
  public Partial search(Query query, ShardSet asked, long deadlineNanos) {
    return all.search(query, asked, deadlineNanos);
  }

  @Override
  public Partial search(
      Query query, ShardSet asked, Deadline deadline, HeapAllowance heap, IdleCores cores) {
    return all.search(query, asked, deadline, heap, cores);
  }

  @Override
  public LiveRows liveRows() {
    return live;
  }

  @Override
  public WriteBuffer newBuffer() {
    return new FlatBuffer(spec, all, live, vocabulary.cache);
  }

  @Override
  public long hiddenBytes(Piece piece) {
    int hidden = hiddenRows(piece.id());
    return hidden == 0
        ? 0
        : Objects.requireNonNull(stored.get(piece.id()))
            .weights(spec)
            .of(live.hidden(piece.id()), hidden);
  }
}
