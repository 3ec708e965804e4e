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

/** Ranks each segment's matches by cosine similarity. A graph narrows them down if that pays. */
final class NearestRows {
  /** By default the shards share this many candidates, as each holds only a part of the nearest. */
  private static final int SHARED_CANDIDATES = 128;

  private static final int LEAST_DEFAULT_CANDIDATES = 32;

  /** For each candidate, a search of a whole graph takes as long as a scan of this many vectors. */
  private static final int SCANS_PER_CANDIDATE = 100;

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

  NearestRows(VectorQuery query, int limit, int shards, TopHits top, Runnable checkDeadline) {
    this.field = query.field();
    this.target = VectorIndex.unit(query.values());
    this.limit = limit;
    int usual = Math.max(LEAST_DEFAULT_CANDIDATES, SHARED_CANDIDATES / shards);
    this.candidates = Math.max(limit, query.candidates() == 0 ? usual : query.candidates());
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
      // The fewer rows match, the further the graph must be walked to find some.
      long graphCost = (long) candidates * SCANS_PER_CANDIDATE * segment.rows.size() / count;
      if (index.hasGraph() && graphCost < count) {
        narrow(index);
      }
      score(index.vectors(), top.enter(segment.rows), block);
    }
    matches.clear();
    count = 0;
  }

  /** Keeps only the graph's candidates, unless it finds too few or visits as many as match. */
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
