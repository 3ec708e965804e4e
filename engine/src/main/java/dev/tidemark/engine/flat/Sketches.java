package dev.tidemark.engine.flat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.apache.lucene.util.VectorUtil;
import org.apache.lucene.util.hnsw.RandomVectorScorer;
import org.jspecify.annotations.Nullable;

/**
 * Each row's unit vector in four bits a dimension. A walk through a graph spends its time waiting
 * for memory, and these are an eighth as much of it. They only choose candidates.
 *
 * <p>A sketch is of the vector less the segment's mean. Some models give every text one very large
 * component, which would otherwise leave the others no bits. See {@code LongVectorsTest}.
 */
record Sketches(ByteBuffer bytes, int start, int rows, int dimensions) {
  private static final int HIGHEST = 15;
  private static final int HEAD_BYTES = 4 * Float.BYTES;

  /** The mean of the unit vectors, and then each row's sketch: all zeros if it has no vector. */
  static ByteBuffer of(List<@Nullable Object> values, int dimensions) {
    float[] mean = meanOf(values, dimensions);
    var out = allocate(Float.BYTES * dimensions + values.size() * lengthOf(dimensions));
    for (float each : mean) {
      out.putFloat(each);
    }
    for (Object value : values) {
      out.put(
          value instanceof float[] vector
              ? sketch(VectorIndex.unit(vector), mean)
              : allocate(lengthOf(dimensions)));
    }
    return out.clear();
  }

  private static float[] meanOf(List<@Nullable Object> values, int dimensions) {
    var mean = new float[dimensions];
    int count = 0;
    for (Object value : values) {
      if (value instanceof float[] vector) {
        float[] unit = VectorIndex.unit(vector);
        count++;
        for (int i = 0; i < dimensions; i++) {
          mean[i] += (unit[i] - mean[i]) / count;
        }
      }
    }
    return mean;
  }

  /** Each component of the difference is about {@code lowest + step * digit}. */
  private static ByteBuffer sketch(float[] unit, float[] mean) {
    var difference = new float[unit.length];
    float lowest = 0;
    float highest = Float.MIN_NORMAL * HIGHEST;
    for (int i = 0; i < unit.length; i++) {
      difference[i] = unit[i] - mean[i];
      lowest = Math.min(lowest, difference[i]);
      highest = Math.max(highest, difference[i]);
    }
    float step = (highest - lowest) / HIGHEST;
    var digits = new byte[lengthOf(unit.length) - HEAD_BYTES];
    int sum = 0;
    for (int i = 0; i < unit.length; i++) {
      int digit = (int) ((difference[i] - lowest) / step + 0.5f);
      digits[i / 2] |= (byte) (digit << (4 * (i % 2)));
      sum += digit;
    }
    return allocate(lengthOf(unit.length))
        .putFloat(lowest)
        .putFloat(step)
        .putFloat(step * sum)
        .putFloat((float) VectorIndex.dot(difference, mean))
        .put(digits)
        .clear();
  }

  private static int lengthOf(int dimensions) {
    return HEAD_BYTES + Math.ceilDiv(dimensions, 2);
  }

  private static ByteBuffer allocate(int length) {
    return ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Where a row's sketch starts. One past the last row gives their end. */
  int at(int row) {
    return start + Float.BYTES * dimensions + row * lengthOf(dimensions);
  }

  boolean areOf(List<@Nullable Object> values) {
    return bytes.slice(start, at(rows) - start).equals(of(values, dimensions));
  }

  /** Gives about the cosine, less a constant, and the same on every machine. */
  Scorer scorer(float[] target) {
    var mean = new float[dimensions];
    bytes.slice(start, Float.BYTES * dimensions).order(bytes.order()).asFloatBuffer().get(mean);
    return new Scorer(sketch(target, mean));
  }

  final class Scorer implements RandomVectorScorer {
    private final float lowest;
    private final float step;
    private final float sum;
    private final byte[] wanted = new byte[lengthOf(dimensions) - HEAD_BYTES];
    private final byte[] found = new byte[wanted.length];
    private final Prefetch batch = new Prefetch();

    private Scorer(ByteBuffer target) {
      lowest = target.getFloat();
      step = target.getFloat();
      sum = target.getFloat() + lowest * dimensions;
      target.get(HEAD_BYTES, wanted);
    }

    /** The standard deviation of a score, for a row that is as far from the mean as the target. */
    float usualError() {
      return step * step * (float) Math.sqrt(dimensions);
    }

    @Override
    public float score(int row) {
      int at = at(row);
      bytes.get(at + HEAD_BYTES, found);
      int digits = VectorUtil.int4DotProductBothPacked(wanted, found);
      return sum * bytes.getFloat(at)
          + step * digits * bytes.getFloat(at + Float.BYTES)
          + lowest * bytes.getFloat(at + 2 * Float.BYTES)
          + bytes.getFloat(at + 3 * Float.BYTES);
    }

    @Override
    public float bulkScore(int[] neighbours, float[] scores, int count) throws IOException {
      batch.fetchRecords(bytes, lengthOf(dimensions), count, i -> at(neighbours[i]));
      return RandomVectorScorer.super.bulkScore(neighbours, scores, count);
    }

    @Override
    public int maxOrd() {
      return rows;
    }
  }
}
