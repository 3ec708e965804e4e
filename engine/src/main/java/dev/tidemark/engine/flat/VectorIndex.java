package dev.tidemark.engine.flat;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Values;
import dev.tidemark.api.VectorQuery;
import dev.tidemark.engine.IndexLabel;
import dev.tidemark.model.CollectionSpec;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.search.KnnCollector;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.hnsw.RandomVectorScorer;
import org.jspecify.annotations.Nullable;

/** What ranks one segment's rows by the cosine of one field's vectors. */
sealed interface VectorIndex extends IndexObject permits FlatVectorIndex, LuceneVectorIndex {
  /** A graph pays in a segment of this many rows, or of {@link #GRAPH_FLOATS} in fewer. */
  int GRAPH_ROWS = 6_400;

  int GRAPH_FLOATS = 128 * GRAPH_ROWS;
  int FEWEST_GRAPH_ROWS = 1_000;

  /** From this many dimensions on, reading vectors is most of what a walk of a graph costs. */
  int SKETCHED_DIMENSIONS = 128;

  /** Compares rows that have a vector with one target. Blocks must come in order of row. */
  interface Scorer {
    /** Gives a block's rows about (1 + cosine) / 2, by SIMD, and returns the highest. */
    float roughly(Block block) throws IOException;

    /** The cosine of a row of the block that was last scored. It is the same on every machine. */
    float exactly(Block block, int index) throws IOException;

    /**
     * Returns about how far off the scores are that it gave the collector.
     *
     * @param bySketches whether to go by {@link Sketches}, if the index has any
     */
    float searchGraph(KnnCollector collector, FixedBitSet among, boolean bySketches)
        throws IOException;
  }

  /**
   * Leads a walk through a graph, in the same way on every machine. Lucene's sums differ in their
   * last bits with the CPU, so two copies gave different hits ({@code VectorIndexTest}).
   */
  record Guide(int maxOrd, Cosines cosines) implements RandomVectorScorer {
    /** Adds up by {@link #dot}. */
    interface Cosines {
      double of(int node) throws IOException;
    }

    @Override
    public float score(int node) throws IOException {
      return (float) ((1 + cosines.of(node)) / 2);
    }
  }

  boolean hasGraph();

  /** {@code target} may have any length, and {@code place} is the field's. */
  Scorer scorer(float[] target, RowsObject rows, int place) throws IOException;

  /** Checks that it is of these vectors, and that its graph can be searched. */
  void check(List<@Nullable Object> expected);

  /**
   * A graph takes thirty times as long to build as the rest of a segment, so a seal leaves it to a
   * compaction. A segment that spans shards never has one: nodes read different parts of it, and a
   * graph would then find different rows under different placements.
   */
  static boolean wantsGraph(IndexLabel label, boolean urgent) {
    int fewest =
        Math.clamp(GRAPH_FLOATS / label.field().dimensions(), FEWEST_GRAPH_ROWS, GRAPH_ROWS);
    return !urgent && !label.spansShards() && label.rowCount() >= fewest;
  }

  /** A search's vector, rounded if its field's are. */
  static float[] targetOf(VectorQuery query, CollectionSpec spec) {
    return (float[]) Values.of(Checks.field(spec, "vector", query.field()), query.values());
  }

  /**
   * It is rounded once. With each vector rounded to unit length first, some rows were not quite as
   * near as 1 to themselves, and others were nearer ({@code HybridSearchTest}).
   */
  static float cosine(float[] a, float[] b) {
    double product = 0;
    double squaresOfA = 0;
    double squaresOfB = 0;
    for (int i = 0; i < a.length; i++) {
      product += (double) a[i] * b[i];
      squaresOfA += (double) a[i] * a[i];
      squaresOfB += (double) b[i] * b[i];
    }
    return (float) (product / Math.sqrt(squaresOfA * squaresOfB));
  }

  static float[] unit(float[] vector) {
    double length = Math.sqrt(dot(vector, vector));
    var unit = new float[vector.length];
    for (int i = 0; i < unit.length; i++) {
      unit[i] = (float) (vector[i] / length);
    }
    return unit;
  }

  /** The same on every machine, which Lucene's SIMD sums are not. */
  static double dot(float[] a, float[] b) {
    double sum = 0;
    for (int i = 0; i < a.length; i++) {
      sum += (double) a[i] * b[i];
    }
    return sum;
  }
}
