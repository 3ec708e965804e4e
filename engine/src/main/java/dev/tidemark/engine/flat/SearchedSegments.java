package dev.tidemark.engine.flat;

import dev.tidemark.api.ShardView;
import dev.tidemark.engine.Census;
import dev.tidemark.engine.Deadline;
import dev.tidemark.engine.HeapAllowance;
import dev.tidemark.engine.IdleCores;
import dev.tidemark.engine.Neighbours;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.engine.Partial;
import dev.tidemark.engine.PatchedSegment;
import dev.tidemark.engine.Query;
import dev.tidemark.engine.Searchable;
import dev.tidemark.engine.tail.TailParts;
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
import java.util.function.IntSupplier;
import java.util.function.LongFunction;

/** What a search visits: all the segments of a slice, or some of them. */
final class SearchedSegments implements Searchable {
  /** Stands for it where a reference would keep its segments from being collected. */
  final Object identity = new Object();

  private final ShardSet shards;
  private final Vocabulary vocabulary;
  private final SharedFacets facets;
  private final List<OpenSegment> segments;

  /** The rows of each of {@link #segments} that are not live. */
  private final BitSet[] dead;

  /** Those that have a live row. A segment of patches has none, and may have no indexes. */
  private final BitSet searched = new BitSet();

  SearchedSegments(
      ShardSet shards,
      Vocabulary vocabulary,
      SharedFacets facets,
      List<OpenSegment> segments,
      LongFunction<BitSet> dead) {
    this(
        shards,
        vocabulary,
        facets,
        segments,
        segments.stream().map(each -> dead.apply(each.piece.id())).toArray(BitSet[]::new));
  }

  private SearchedSegments(
      ShardSet shards,
      Vocabulary vocabulary,
      SharedFacets facets,
      List<OpenSegment> segments,
      BitSet[] dead) {
    this.shards = shards;
    this.vocabulary = vocabulary;
    this.facets = facets;
    this.segments = segments;
    this.dead = dead;
    for (int s = 0; s < this.dead.length; s++) {
      searched.set(s, this.dead[s].nextClearBit(0) < segments.get(s).rows.size());
    }
  }

  /** The same segments with others beside them, each with its dead rows. */
  SearchedSegments with(List<OpenSegment> all, BitSet[] theirDead) {
    return new SearchedSegments(shards, vocabulary, facets, all, theirDead);
  }

  SharedFacets facets() {
    return facets;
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
    return search(query, asked, () -> deadlineNanos, HeapAllowance.unlimited(), IdleCores.NONE);
  }

  @Override
  public Partial search(
      Query query, ShardSet asked, Deadline deadline, HeapAllowance heap, IdleCores cores) {
    if (!shards.containsAll(asked)) {
      throw new TidemarkException(
          ErrorCode.VIEW_NOT_HELD, "this slice lacks shards " + asked.minus(shards));
    }
    return switch (query.loosening().round()) {
      case NEIGHBOURS -> {
        Partial passing = visit(query.forNeighbours(true), asked, deadline, heap, cores);
        Partial ofAll =
            query.isFiltered() && !query.loosening().byTiers()
                ? visit(query.forNeighbours(false), asked, deadline, heap, cores)
                : passing;
        yield new Partial(asked, Census.of(Neighbours.of(ofAll, passing)), List.of(), List.of());
      }
      case NEAREST_PASSING -> visit(query.forNearestPassing(), asked, deadline, heap, cores);
      default -> visit(query, asked, deadline, heap, cores);
    };
  }

  private Partial visit(
      Query query, ShardSet asked, Deadline deadline, HeapAllowance heap, IdleCores cores) {
    if (cores.equals(IdleCores.NONE)) {
      int[] next = {0};
      return visit(query, asked, () -> next[0]++, deadline, heap);
    }
    SplitSearch.Share share =
        (next, until, within) ->
            new BufferWork(until, within).run(() -> visit(query, asked, next, until, within));
    List<Partial> parts = new SplitSearch(segments, cores, share).run(deadline, heap);
    Partial sum = parts.getFirst();
    for (Partial part : parts.subList(1, parts.size())) {
      sum = query.add(sum, part);
    }
    return sum;
  }

  private Partial visit(
      Query query, ShardSet asked, IntSupplier next, Deadline deadline, HeapAllowance heap) {
    ShardSet wanted = asked.intersection(query.shards());
    var keywords = new KeywordWords(this, vocabulary.cache, heap);
    SegmentSearch search =
        new SearchContext(query, vocabulary, keywords, facets, deadline, heap).search();
    search.prefetch(segments);
    var read = new ArrayList<Piece>();
    try {
      for (int s = next.getAsInt(); s < dead.length; s = next.getAsInt()) {
        OpenSegment segment = segments.get(s);
        if (segment.piece.shards().intersects(wanted)) {
          if (searched.get(s)) {
            search.visit(segment, segment.piece.shards().intersection(wanted), dead[s]);
          }
          if (!PatchedSegment.is(segment.piece) && !TailParts.is(segment.piece)) {
            read.add(segment.piece);
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Partial(
        asked,
        search.census(),
        search.finish(),
        query.request().explain() ? ShardView.of(wanted, null, read) : List.of());
  }
}
