package dev.tidemark.engine.lucene;

import dev.tidemark.api.VectorQuery;
import java.io.IOException;
import org.apache.lucene.index.FloatVectorValues;
import org.apache.lucene.index.KnnVectorValues;
import org.apache.lucene.search.AcceptDocs;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.TopKnnCollector;
import org.apache.lucene.search.knn.KnnSearchStrategy;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.VectorUtil;

/**
 * Ranks each segment's matches by cosine similarity. The graph narrows them down where there are
 * many. A segment that spans shards is always scanned: nodes read different parts of it, and a
 * graph would then find different rows under different placements.
 */
final class NearestRows {
  private static final int DEFAULT_CANDIDATES = 64;

  /** A graph search reads about this many vectors for each candidate. */
  private static final int VISITS_PER_CANDIDATE = 20;

  /** More than a SIMD dot product of unit vectors can be off by. */
  private static final float ROUNDING = 1e-4f;

  private final String field;
  private final float[] target;
  private final int limit;
  private final int candidates;
  private final TopHits top;
  private final Runnable checkDeadline;
  private FixedBitSet matches = new FixedBitSet(1);
  private int count;

  NearestRows(VectorQuery query, int limit, TopHits top, Runnable checkDeadline) {
    this.field = query.field();
    this.target = VectorIndex.unit(query.values());
    this.limit = limit;
    this.candidates =
        Math.max(limit, query.candidates() == 0 ? DEFAULT_CANDIDATES : query.candidates());
    this.top = top;
    this.checkDeadline = checkDeadline;
  }

  /** Notes matches of the present segment. */
  void admit(Block block) {
    if (block.size > 0) {
      matches = FixedBitSet.ensureCapacity(matches, block.rows[block.size - 1]);
      for (int i = 0; i < block.size; i++) {
        matches.set(block.rows[i]);
      }
      count += block.size;
    }
  }

  /** Offers the nearest of the noted matches to the top hits, through an empty block. */
  void rank(OpenSegment segment, Block block) throws IOException {
    if (count > 0 && limit > 0) {
      VectorIndex index = segment.vectors(field);
      if (!index.label().spansShards() && count > candidates * VISITS_PER_CANDIDATE) {
        narrow(index);
      }
      score(index.vectors(), top.enter(segment.rows), block);
    }
    matches.clear();
    count = 0;
  }

  /** Keeps only the graph's candidates, unless finding them costs more than a scan of all. */
  private void narrow(VectorIndex index) throws IOException {
    matches = FixedBitSet.ensureCapacity(matches, index.label().rowCount());
    var collector = new TopKnnCollector(candidates, count, KnnSearchStrategy.Hnsw.DEFAULT);
    index.searchGraph(target, collector, new Matches());
    if (!collector.earlyTerminated() && collector.numCollected() >= limit) {
      matches.clear();
      for (ScoreDoc found : collector.topDocs().scoreDocs) {
        matches.set(found.doc);
      }
    }
  }

  private void score(FloatVectorValues vectors, TopHits.InSegment ranking, Block block)
      throws IOException {
    KnnVectorValues.DocIndexIterator stored = vectors.iterator();
    var rows = new BitSetIterator(matches, count);
    int scored = 0;
    for (int row = rows.nextDoc(); row != DocIdSetIterator.NO_MORE_DOCS; row = rows.nextDoc()) {
      stored.advance(row);
      float[] vector = vectors.vectorValue(stored.index());
      if (VectorUtil.dotProduct(target, vector) + ROUNDING >= top.scoreToBeat()) {
        block.add(row, (float) VectorIndex.dot(target, vector));
        ranking.offer(block);
        block.size = 0;
      }
      if (++scored % Block.CAPACITY == 0) {
        checkDeadline.run();
      }
    }
  }

  private final class Matches extends AcceptDocs {
    @Override
    public Bits bits() {
      return matches;
    }

    @Override
    public DocIdSetIterator iterator() {
      return new BitSetIterator(matches, count);
    }

    @Override
    public int cost() {
      return count;
    }
  }
}
