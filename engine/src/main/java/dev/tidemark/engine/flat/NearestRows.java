package dev.tidemark.engine.flat;

import dev.tidemark.api.VectorQuery;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.TopKnnCollector;
import org.apache.lucene.search.knn.KnnSearchStrategy;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Ranks each segment's matches by cosine similarity. A graph narrows them down if that pays. */
final class NearestRows {
  /** By default the shards share this many candidates, as each holds only a part of the nearest. */
  private static final int SHARED_CANDIDATES = 128;

  private static final int LEAST_CANDIDATES = 32;
  private static final int LEAST_OF_LONG_VECTORS = 16;

  /**
   * For each candidate, a search of a whole graph takes as long as a scan of this many floats, or
   * of a number of vectors between these two.
   */
  private static final int FLOATS_PER_CANDIDATE = 200 * 128;

  private static final int FEWEST_SCANS = 30;
  private static final int MOST_SCANS = 200;

  private static final int ERRORS_APART = 5;
  private static final int MORE_IN_DOUBT = 3;

  /** More than a SIMD dot product of unit vectors can be off by. */
  private static final float ROUNDING = 1e-4f;

  private final SearchContext context;
  private final String field;
  private final float[] target;
  private final int limit;
  private final int candidates;

  /** The nearest groups can lie any number of rows deep, so a grouped search scans every match. */
  private final boolean grouped;

  private final TopHits top;
  private FixedBitSet matches = new FixedBitSet(1);
  private int count;
  private @Nullable Scan scan;

  NearestRows(SearchContext context, VectorQuery query, TopHits top) {
    this.context = context;
    this.top = top;
    field = query.field();
    target = VectorIndex.unit(query.values());
    limit = context.query.wanted();
    grouped = context.query.request().groupBy() != null;
    int shards = context.query.spec().shards();
    int least = target.length >= VectorIndex.LONG_VECTOR ? LEAST_OF_LONG_VECTORS : LEAST_CANDIDATES;
    int usual = Math.max(least, SHARED_CANDIDATES / shards);
    candidates =
        Math.max(
            Math.max(limit, LEAST_OF_LONG_VECTORS),
            query.candidates() == 0 ? usual : query.candidates());
  }

  /** Takes matches of the present segment. It may overwrite the block. */
  void admit(OpenSegment segment, Block block) throws IOException {
    if (limit == 0) {
      return;
    }
    scan = scan == null ? new Scan(segment) : scan;
    if (grouped || !scan.index.hasGraph()) {
      scan.offer(block);
      return;
    }
    matches = FixedBitSet.ensureCapacity(matches, segment.rows.size());
    for (int i = 0; i < block.size; i++) {
      matches.set(block.rows[i]);
    }
    count += block.size;
  }

  /** Ends a segment. If it has a graph, its matches are ranked only now, through an empty block. */
  void leave(Block block) throws IOException {
    if (scan != null && count > 0) {
      int rows = scan.index.label().rowCount();
      int scans = Math.clamp(FLOATS_PER_CANDIDATE / target.length, FEWEST_SCANS, MOST_SCANS);
      // The fewer rows match, the further the graph must be walked to find some.
      if ((long) candidates * scans * rows / count < count) {
        narrow(scan.scorer);
      }
      RowSource source = RowSource.of(matches);
      for (int row = 0; row < rows; block.size = 0) {
        row = source.fill(block, row, rows);
        scan.offer(block);
        context.checkDeadline();
      }
      matches.clear();
      count = 0;
    }
    scan = null;
  }

  /**
   * Keeps only the graph's candidates, unless it finds too few or visits as many as match.
   *
   * <p>In a tight cluster the candidates differ by little more than their sketches are off, and the
   * nearest row is often not among them. It then walks again for more ({@code LongVectorsTest}).
   *
   * <p>Rows with one vector take many candidates' places and lead nowhere. A walk that is still
   * mostly of such rows may have ended anywhere, so all matches are kept ({@code
   * RepeatedVectorsTest}).
   */
  private void narrow(VectorIndex.Scorer scorer) throws IOException {
    ScoreDoc[] found = {};
    boolean varied = false;
    for (int wanted : new int[] {candidates, MORE_IN_DOUBT * candidates}) {
      var collector = new TopKnnCollector(wanted, count, KnnSearchStrategy.Hnsw.DEFAULT);
      float error = scorer.searchGraph(collector, matches);
      if (collector.earlyTerminated() || collector.numCollected() < limit) {
        return;
      }
      found = collector.topDocs().scoreDocs;
      varied = 2 * Arrays.stream(found).map(each -> each.score).distinct().count() > candidates;
      if (varied && found[0].score - found[found.length - 1].score >= ERRORS_APART * error) {
        break;
      }
    }
    if (!varied) {
      return;
    }
    matches.clear();
    for (ScoreDoc each : found) {
      matches.set(each.doc);
    }
  }

  /** Scores one segment's rows, which must come in order. */
  private final class Scan {
    final VectorIndex index;
    private final TopHits.InSegment ranking;
    final VectorIndex.Scorer scorer;

    Scan(OpenSegment segment) throws IOException {
      index = segment.vectors(field);
      ranking = top.enter(segment);
      scorer = index.scorer(target, segment.rows, RowsObject.placeOf(context.query.spec(), field));
    }

    /** Scores the whole block roughly, and then exactly those rows that could be hits. */
    void offer(Block block) throws IOException {
      float best = scorer.roughly(block);
      float least = roughly(top.scoreToBeat());
      if (best < least) {
        return;
      }
      if (top.scoreToBeat() == Float.NEGATIVE_INFINITY && block.size > limit && !grouped) {
        float[] sorted = Arrays.copyOf(block.scores, block.size);
        Arrays.sort(sorted);
        least = sorted[block.size - limit] - ROUNDING;
      }
      int kept = 0;
      for (int i = 0; i < block.size; i++) {
        if (block.scores[i] >= least) {
          block.scores[kept] = scorer.exactly(block, i);
          block.rows[kept++] = block.rows[i];
        }
      }
      block.size = kept;
      ranking.offer(block);
    }

    /** The least rough score that a row of this cosine can have. */
    private static float roughly(float cosine) {
      return (1 + cosine - ROUNDING) / 2;
    }
  }
}
