package dev.tidemark.engine.flat;

import dev.tidemark.api.Int8Vector;
import org.apache.lucene.util.VectorUtil;

/**
 * Multiplies a target with the rows of a field that is kept in 8 bits. The target has been rounded
 * like them, so this sums whole numbers, which no processor does differently from another.
 */
final class Int8Scorer {
  private final Vectors vectors;
  private final byte[] wanted;
  private final float step;
  private final byte[] found;
  private final Prefetch batch = new Prefetch();

  Int8Scorer(Vectors vectors, float[] target) {
    this.vectors = vectors;
    wanted = Int8Vector.of(target).digits();
    step = (float) (1 / Math.sqrt(VectorUtil.dotProduct(wanted, wanted)));
    found = new byte[wanted.length];
  }

  /** Of the row's vector and the target at unit length. */
  float dotProduct(int row) {
    float rowsStep = vectors.readDigits(row, found);
    return rowsStep * (step * VectorUtil.dotProduct(wanted, found));
  }

  /** Fetches scattered rows together, ahead of their products. */
  void prefetch(int[] rows, int count) {
    vectors.prefetch(rows, count, batch);
  }
}
