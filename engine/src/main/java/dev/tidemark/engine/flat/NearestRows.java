package dev.tidemark.engine.flat;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.VectorQuery;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.TopKnnCollector;
import org.apache.lucene.search.knn.KnnSearchStrategy;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Ranks each segment's matches by cosine similarity. A graph narrows them down if that pays.
 *
 * <p>A segment gives its rows in one order, however many the page needs. Each walk of its graph
 * settles the rows down to some cosine, and a wider walk only adds rows from there on. It may also
 * find a nearer row that the last one missed, but that would shift rows between pages, and is left
 * out ({@code LargeSegmentTest}).
 */
final class NearestRows {
  /** By default the shards share this many candidates, as each holds only a part of the nearest. */
  private static final int SHARED_CANDIDATES = 128;

  private static final int LEAST_BY_DEFAULT = 32;
  private static final int LEAST_CANDIDATES = 16;

  /**
   * For each candidate, a search of a whole graph takes as long as a scan of this many floats, or
   * of a number of vectors between these two.
   */
  private static final int FLOATS_PER_CANDIDATE = 200 * 128;

  private static final int FEWEST_SCANS = 30;
  private static final int MOST_SCANS = 200;

  private static final int ERRORS_APART = 2;
  private static final int MORE_IN_DOUBT = 3;

  /** Each walk has this many times the candidates of the last. */
  private static final int WIDER = 4;

  /** More than a SIMD dot product of unit vectors can be off by. */
  static final float ROUNDING = 1e-4f;

  private final SearchContext context;
  private final String field;
  private final float[] target;
  private final int limit;
  private final int candidates;

  /** The nearest groups can lie any number of rows deep, so a grouped search scans every match. */
  private final boolean grouped;

  /** So does one with {@code min_similarity}, which has had to compare them all to count them. */
  private final boolean scansAll;

  private final TopHits top;
  private FixedBitSet matches = new FixedBitSet(1);
  private int count;
  private @Nullable Scan scan;

  NearestRows(SearchContext context, VectorQuery query, TopHits top) {
    this.context = context;
    this.top = top;
    field = query.field();
    target = VectorIndex.targetOf(query, context.query.spec());
    limit = context.query.wanted();
    grouped = context.query.request().groupBy() != null;
    scansAll = grouped || query.minSimilarity() != null;
    int shards = context.query.spec().shards();
    int usual = Math.max(LEAST_BY_DEFAULT, SHARED_CANDIDATES / shards);
    candidates = Math.max(LEAST_CANDIDATES, query.candidates() == 0 ? usual : query.candidates());
  }

  /** Takes matches of the present segment. It may overwrite the block. */
  void admit(OpenSegment segment, Block block) throws IOException {
    if (limit == 0) {
      return;
    }
    scan = scan == null ? new Scan(segment) : scan;
    if (scansAll || !scan.index.hasGraph()) {
      scan.offer(block, Float.POSITIVE_INFINITY);
      return;
    }
    matches = FixedBitSet.ensureCapacity(matches, segment.rows.size());
    for (int i = 0; i < block.size; i++) {
      matches.set(block.rows[i]);
    }
    count += block.size;
  }

  /** Takes all matches of the present segment at once. */
  void admitAll(OpenSegment segment, PassingRows all) throws IOException {
    if (limit > 0) {
      scan = new Scan(segment);
      matches = all.mask().clone();
      count = all.count();
    }
  }

  /** Ends a segment. If it has a graph, its matches are ranked only now, through an empty block. */
  void leave(Block block) throws IOException {
    if (scan != null && count > 0) {
      rank(scan, block);
      matches.clear();
      count = 0;
    }
    scan = null;
  }

  private void rank(Scan first, Block block) throws IOException {
    int rows = first.index.label().rowCount();
    int scans = Math.clamp(FLOATS_PER_CANDIDATE / target.length, FEWEST_SCANS, MOST_SCANS);
    Scan next = first;
    float ceiling = Float.POSITIVE_INFINITY;
    // The fewer rows match, the further the graph must be walked to find some.
    for (int width = candidates;
        first.index.hasGraph() && (long) width * scans * rows / count < count;
        width *= WIDER) {
      // A walk is least sure of its last candidates, so it settles only the first half.
      int settles = Math.max(SearchRequest.DEFAULT_LIMIT, width / 2);
      int[] found = walk(next.scorer, width);
      if (found.length <= settles) {
        break;
      }
      ceiling = next.offerBest(found, settles, ceiling, block);
      if (ceiling < top.scoreToBeat()) {
        return;
      }
      context.checkDeadline();
      next = new Scan(first.segment);
    }
    CandidateSource source = CandidateSource.of(matches);
    for (int row = 0; row < rows; block.size = 0) {
      row = source.fill(block, row, rows);
      next.offer(block, ceiling);
      context.checkDeadline();
    }
  }

  /**
   * The graph's candidates in order of row, or none if it visits as many rows as match.
   *
   * <p>In a tight cluster the candidates differ by little more than their sketches are off, and the
   * nearest row is often not among them. It then walks again, by the vectors themselves ({@code
   * VectorRecallTest}).
   *
   * <p>Rows with one vector take many candidates' places and lead nowhere. A walk that is still
   * mostly of such rows may have ended anywhere, so it gives none either ({@code
   * RepeatedVectorsTest}).
   */
  private int[] walk(VectorIndex.Scorer scorer, int width) throws IOException {
    Walk walk = walk(scorer, width, true);
    if (!walk.found.isEmpty() && !walk.isVaried(width)) {
      walk = walk(scorer, MORE_IN_DOUBT * width, true);
    }
    if (walk.isBlurred()) {
      walk = walk(scorer, walk.found.size(), false);
    }
    return walk.isVaried(width)
        ? walk.found.stream().mapToInt(each -> each.doc).sorted().toArray()
        : new int[0];
  }

  private Walk walk(VectorIndex.Scorer scorer, int wanted, boolean bySketches) throws IOException {
    var collector = new TopKnnCollector(wanted, count, KnnSearchStrategy.Hnsw.DEFAULT);
    float error = scorer.searchGraph(collector, matches, bySketches);
    return new Walk(
        collector.earlyTerminated() ? List.of() : List.of(collector.topDocs().scoreDocs), error);
  }

  /** The candidates of one walk, the best first, and about how far off their scores are. */
  private record Walk(List<ScoreDoc> found, float error) {
    boolean isVaried(int width) {
      return 2 * found.stream().map(each -> each.score).distinct().count() > width;
    }

    /** Whether a row of the best third may well have been scored below the last candidate. */
    boolean isBlurred() {
      return !found.isEmpty()
          && found.get(found.size() / 3).score - found.getLast().score < ERRORS_APART * error;
    }
  }

  /** Scores one segment's rows, which must come in order. */
  private final class Scan {
    final OpenSegment segment;
    final VectorIndex index;
    private final TopHits.InSegment ranking;
    final VectorIndex.Scorer scorer;

    Scan(OpenSegment segment) throws IOException {
      this.segment = segment;
      index = segment.vectors(field);
      ranking = top.enter(segment);
      scorer = index.scorer(target, segment.rows, RowsObject.placeOf(context.query.spec(), field));
    }

    /** Offers the rows of a block whose cosines are at most {@code ceiling}. */
    void offer(Block block, float ceiling) throws IOException {
      boolean allCompete = !grouped && ceiling == Float.POSITIVE_INFINITY;
      score(block, allCompete ? limit : Block.CAPACITY);
      offerBetween(Float.NEGATIVE_INFINITY, ceiling, block);
    }

    /**
     * The same for the {@code best} of some rows, less any that tie with the next. Returns the
     * ceiling for the rest of the segment.
     */
    float offerBest(int[] found, int best, float ceiling, Block block) throws IOException {
      var cosines = new float[found.length];
      int kept = 0;
      for (int at = 0; at < found.length; at += Block.CAPACITY) {
        block.size = Math.min(Block.CAPACITY, found.length - at);
        System.arraycopy(found, at, block.rows, 0, block.size);
        score(block, best + 1);
        System.arraycopy(block.rows, 0, found, kept, block.size);
        System.arraycopy(block.scores, 0, cosines, kept, block.size);
        kept += block.size;
      }
      float[] sorted = Arrays.copyOf(cosines, kept);
      Arrays.sort(sorted);
      float floor = kept > best ? sorted[kept - best - 1] : Float.NEGATIVE_INFINITY;
      for (int at = 0; at < kept; at += Block.CAPACITY) {
        block.size = Math.min(Block.CAPACITY, kept - at);
        System.arraycopy(found, at, block.rows, 0, block.size);
        System.arraycopy(cosines, at, block.scores, 0, block.size);
        offerBetween(floor, ceiling, block);
      }
      block.size = 0;
      return Math.min(floor, ceiling);
    }

    private void offerBetween(float floor, float ceiling, Block block) {
      int kept = 0;
      for (int i = 0; i < block.size; i++) {
        if (block.scores[i] > floor && block.scores[i] <= ceiling) {
          block.move(i, kept++);
        }
      }
      block.size = kept;
      ranking.offer(block);
    }

    /**
     * Scores the whole block roughly, and keeps, with exact scores, the rows that could be both
     * hits and among its {@code most} nearest.
     */
    private void score(Block block, int most) throws IOException {
      float best = scorer.roughly(block);
      float least = roughly(top.scoreToBeat());
      if (best < least) {
        block.size = 0;
        return;
      }
      if (top.scoreToBeat() == Float.NEGATIVE_INFINITY && block.size > most) {
        float[] sorted = Arrays.copyOf(block.scores, block.size);
        Arrays.sort(sorted);
        least = sorted[block.size - most] - ROUNDING;
      }
      int kept = 0;
      for (int i = 0; i < block.size; i++) {
        if (block.scores[i] >= least) {
          block.scores[kept] = scorer.exactly(block, i);
          block.rows[kept++] = block.rows[i];
        }
      }
      block.size = kept;
    }

    /** The least rough score that a row of this cosine can have. */
    private static float roughly(float cosine) {
      return (1 + cosine - ROUNDING) / 2;
    }
  }
}
