package dev.tidemark.engine.flat;

import static dev.tidemark.engine.InvalidObjectException.require;

import dev.tidemark.engine.IndexLabel;
import dev.tidemark.engine.InvalidObjectException;
import dev.tidemark.engine.SpillOutput;
import dev.tidemark.model.Field;
import dev.tidemark.model.IndexSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.codecs.hnsw.FlatVectorScorerUtil;
import org.apache.lucene.index.VectorSimilarityFunction;
import org.apache.lucene.search.KnnCollector;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.VectorUtil;
import org.apache.lucene.util.hnsw.HnswGraphSearcher;
import org.apache.lucene.util.hnsw.RandomVectorScorer;
import org.jspecify.annotations.Nullable;

/**
 * One over the length of each row's vector, and perhaps a {@link Graph} with {@link Sketches}. The
 * vectors themselves are read from the rows object, so that a node holds them once.
 */
final class FlatVectorIndex implements VectorIndex {
  /** Past this length, or its inverse, a sum of floats could overflow or vanish. */
  private static final double EXTREME = 1e15;

  /** A vector that is this many times shorter than the longest would lose too many digits. */
  private static final float MUCH_SHORTER = 64;

  private final IndexLabel label;
  private final ByteBuffer bytes;
  private final int inverses;
  private final float leastInverse;
  private final @Nullable Sketches sketches;
  private final Graph graph;

  FlatVectorIndex(IndexLabel label, ByteBuffer bytes, int at) {
    this.label = label;
    this.bytes = bytes;
    inverses = at;
    int rows = label.rowCount();
    float least = Float.MAX_VALUE;
    for (int row = 0; row < rows; row++) {
      least = inverseLength(row) > 0 ? Math.min(least, inverseLength(row)) : least;
    }
    leastInverse = least;
    int flag = at + Float.BYTES * rows;
    boolean sketched = Objects.checkIndex(bytes.get(flag), 2) == 1;
    sketches = sketched ? new Sketches(bytes, flag + 1, rows, label.field().dimensions()) : null;
    graph = new Graph(bytes, sketches == null ? flag + 1 : sketches.at(rows), rows);
  }

  static void write(
      SpillOutput out,
      IndexSettings.Vector settings,
      List<@Nullable Object> values,
      Field field,
      boolean withGraph)
      throws IOException {
    boolean sketched =
        withGraph && field.quantize() == null && field.dimensions() >= SKETCHED_DIMENSIONS;
    var graph = new GraphWriter(field);
    for (int row = 0; row < values.size(); row++) {
      Object value = values.get(row);
      out.writeInt(Float.floatToRawIntBits(inverseLength(value)));
      if (withGraph && value instanceof float[] vector) {
        graph.add(row, VectorIndex.unit(vector));
      }
    }
    out.writeByte((byte) (sketched ? 1 : 0));
    if (sketched) {
      ByteBuffer sketches = Sketches.of(values, field.dimensions());
      out.writeBytes(sketches, sketches.position(), sketches.remaining());
    }
    graph.write(out, settings, values.size());
  }

  /** Zero for no vector, and for one that can only be scored exactly. */
  private static float inverseLength(@Nullable Object value) {
    double length = value instanceof float[] v ? Math.sqrt(VectorIndex.dot(v, v)) : 0;
    return length > 1 / EXTREME && length < EXTREME ? (float) (1 / length) : 0;
  }

  private float inverseLength(int row) {
    return bytes.getFloat(inverses + Float.BYTES * row);
  }

  @Override
  public IndexLabel label() {
    return label;
  }

  @Override
  public boolean hasGraph() {
    return !graph.isEmpty() && !label.spansShards();
  }

  @Override
  public Scorer scorer(float[] target, RowsObject rows, int place) throws IOException {
    return new RowScorer(target, rows, place);
  }

  @Override
  public void check(List<@Nullable Object> expected) {
    var present = new FixedBitSet(Math.max(1, expected.size()));
    for (int row = 0; row < expected.size(); row++) {
      Object value = expected.get(row);
      require(
          Float.compare(inverseLength(row), inverseLength(value)) == 0,
          "a vector index is of other vectors");
      if (value != null) {
        present.set(row);
      }
    }
    require(sketches == null || sketches.areOf(expected), "a vector index has other sketches");
    try {
      graph.check(present);
    } catch (IndexOutOfBoundsException e) {
      throw new InvalidObjectException("a vector index's graph is malformed", e);
    }
  }

  private final class RowScorer implements Scorer, RandomVectorScorer {
    private final float[] sought;

    /** The same at unit length. */
    private final float[] target;

    private final RowsObject rows;
    private final int place;
    private final @Nullable Vectors vectors;
    private final float[] vector;

    /** Lucene wants dot products within 1 of 0, so its target is shortened by the longest. */
    private final @Nullable RandomVectorScorer inPlace;

    private final @Nullable Int8Scorer quantized;

    RowScorer(float[] sought, RowsObject rows, int place) throws IOException {
      this.sought = sought;
      target = VectorIndex.unit(sought);
      this.rows = rows;
      this.place = place;
      vectors = rows.vectors(place);
      vector = new float[target.length];
      quantized = vectors != null && vectors.isQuantized() ? new Int8Scorer(vectors, target) : null;
      var shortened = new float[target.length];
      for (int i = 0; i < target.length; i++) {
        shortened[i] = target[i] * leastInverse;
      }
      inPlace =
          vectors == null || !vectors.areFloatsOffHeap() || leastInverse == Float.MAX_VALUE
              ? null
              : FlatVectorScorerUtil.getLucene99FlatVectorsScorer()
                  .getRandomVectorScorer(VectorSimilarityFunction.DOT_PRODUCT, vectors, shortened);
    }

    @Override
    public float score(int row) {
      float inverse = inverseLength(row);
      return (1 + (inverse == 0 ? cosine(row) : inverse * dotProduct(row))) / 2;
    }

    private float dotProduct(int row) {
      return quantized == null
          ? VectorUtil.dotProduct(target, read(row))
          : quantized.dotProduct(row);
    }

    @Override
    public float bulkScore(int[] some, float[] scores, int count) throws IOException {
      if (quantized != null) {
        quantized.prefetch(some, count);
      }
      return RandomVectorScorer.super.bulkScore(some, scores, count);
    }

    private double steadily(int row) {
      float inverse = inverseLength(row);
      return inverse == 0 ? cosine(row) : inverse * VectorIndex.dot(target, read(row));
    }

    @Override
    public int maxOrd() {
      return label.rowCount();
    }

    @Override
    public float roughly(Block block) throws IOException {
      if (inPlace == null || vectors == null) {
        return bulkScore(block.rows, block.scores, block.size);
      }
      inPlace.bulkScore(vectors.ordinals(block), block.scores, block.size);
      float longest = 1 / leastInverse;
      float best = Float.NEGATIVE_INFINITY;
      for (int i = 0; i < block.size; i++) {
        float shorter = longest * inverseLength(block.rows[i]);
        float score =
            shorter > 0 && shorter < MUCH_SHORTER
                ? 0.5f + (block.scores[i] - 0.5f) * shorter
                : score(block.rows[i]);
        block.scores[i] = score;
        best = score > best ? score : best;
      }
      return best;
    }

    @Override
    public float exactly(Block block, int index) {
      return cosine(block.rows[index]);
    }

    @Override
    public float searchGraph(KnnCollector collector, FixedBitSet among, boolean bySketches)
        throws IOException {
      if (quantized != null) {
        HnswGraphSearcher.search(this, collector, graph.new Walk(), among);
        return 0;
      }
      Sketches.Scorer sketched = bySketches && sketches != null ? sketches.scorer(target) : null;
      HnswGraphSearcher.search(
          sketched == null ? new Guide(maxOrd(), this::steadily) : sketched,
          collector,
          graph.new Walk(),
          among);
      return sketched == null ? 0 : sketched.usualError();
    }

    private float cosine(int row) {
      return VectorIndex.cosine(sought, read(row));
    }

    /** A pipeline may pair this index with rows of format 2, which have vectors only as JSON. */
    private float[] read(int row) {
      return vectors != null
          ? vectors.read(row, vector)
          : (float[]) Objects.requireNonNull(rows.fields(row).at(place));
    }
  }
}
