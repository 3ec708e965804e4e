package dev.tidemark.bench.typing;

import dev.tidemark.bench.workload.Zipf;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Vectors like a text model's: uneven clusters in a space of fewer dimensions, some noise in all,
 * and a direction that every vector shares. Each is a function of the seed and a number.
 */
final class Embeddings {
  static final int DIMENSIONS = 384;
  static final int BUCKETS = 100;

  private static final int AXES = 96;
  private static final int CLUSTERS = 1_000;
  private static final float SCALE = 10_000;

  /** A search for the rows nearest to a vector among those of the lowest buckets, and its hits. */
  record Found(long target, int buckets, List<Integer> rows) {}

  private final long salt;
  private final Zipf cluster = new Zipf(CLUSTERS, 0.7, 5);
  private final float[][] centres = new float[CLUSTERS][];
  private final float[][] axes = new float[AXES][];
  private final float[] shared;

  Embeddings(long seed) {
    var dice = new SplittableRandom(seed);
    salt = dice.nextLong();
    Arrays.setAll(centres, _ -> gaussian(dice, AXES, 0.8));
    Arrays.setAll(axes, axis -> gaussian(dice, DIMENSIONS, 1 / Math.sqrt(axis + 1)));
    shared = gaussian(dice, DIMENSIONS, 0.5 / Math.sqrt(DIMENSIONS));
  }

  static String fields(boolean quantize) {
    return "{\"bucket\": \"long\", \"v\": {\"type\": \"vector\", \"dimensions\": %d%s}}"
        .formatted(DIMENSIONS, quantize ? ", \"quantize\": \"int8\"" : "");
  }

  /** It has four decimals, and about unit length. */
  float[] vector(long number) {
    var dice = new SplittableRandom(new SplittableRandom(salt + number).nextLong());
    float[] centre = centres[cluster.draw(dice)];
    var meaning = new float[DIMENSIONS];
    for (int axis = 0; axis < AXES; axis++) {
      addTo(meaning, axes[axis], centre[axis] + (float) dice.nextGaussian());
    }
    float[] vector = gaussian(dice, DIMENSIONS, 0.35 / Math.sqrt(DIMENSIONS));
    addTo(vector, meaning, 1 / length(meaning));
    addTo(vector, shared, 1);
    float length = length(vector);
    for (int at = 0; at < DIMENSIONS; at++) {
      vector[at] = Math.round(vector[at] / length * SCALE) / SCALE;
    }
    return vector;
  }

  String line(int row) {
    var values = new StringJoiner(",");
    for (float value : vector(row)) {
      values.add(Float.toString(value));
    }
    return "{\"id\":\""
        + Shop.id(row)
        + "\",\"bucket\":"
        + row % BUCKETS
        + ",\"v\":["
        + values
        + "]}\n";
  }

  /** The share of the truly nearest rows that some searches found, by a scan of all rows. */
  double recall(List<Found> searches, int rows) {
    // By dimension, so that one row is compared with all targets in a loop that the JIT vectorizes.
    var targets = new float[DIMENSIONS][searches.size()];
    for (int search = 0; search < searches.size(); search++) {
      float[] target = vector(searches.get(search).target());
      for (int at = 0; at < DIMENSIONS; at++) {
        targets[at][search] = target[at];
      }
    }
    var hits = new double[searches.size()][];
    Arrays.setAll(
        hits,
        search ->
            searches.get(search).rows().stream()
                .distinct()
                .filter(row -> row % BUCKETS < searches.get(search).buckets())
                .limit(Typing.PAGE)
                .mapToDouble(row -> scores(row, targets)[search])
                .sorted()
                .toArray());
    var nearer = new AtomicIntegerArray(searches.size() * Typing.PAGE);
    IntStream.range(0, rows)
        .parallel()
        .forEach(
            row -> {
              float[] scores = scores(row, targets);
              for (int search = 0; search < scores.length; search++) {
                int beatable =
                    row % BUCKETS < searches.get(search).buckets() ? hits[search].length : 0;
                for (int hit = 0; hit < beatable && hits[search][hit] < scores[search]; hit++) {
                  nearer.incrementAndGet(search * Typing.PAGE + hit);
                }
              }
            });
    long right =
        IntStream.range(0, nearer.length())
            .filter(at -> at % Typing.PAGE < hits[at / Typing.PAGE].length)
            .filter(at -> nearer.get(at) < Typing.PAGE)
            .count();
    return (double) right / nearer.length();
  }

  private float[] scores(int row, float[][] targets) {
    float[] vector = vector(row);
    float length = length(vector);
    var scores = new float[targets[0].length];
    for (int at = 0; at < DIMENSIONS; at++) {
      addTo(scores, targets[at], vector[at] / length);
    }
    return scores;
  }

  private static void addTo(float[] sum, float[] more, float times) {
    for (int at = 0; at < sum.length; at++) {
      sum[at] += times * more[at];
    }
  }

  private static float length(float[] vector) {
    double squares = 0;
    for (float value : vector) {
      squares += value * value;
    }
    return (float) Math.sqrt(squares);
  }

  private static float[] gaussian(RandomGenerator dice, int length, double deviation) {
    var values = new float[length];
    for (int at = 0; at < length; at++) {
      values[at] = (float) dice.nextGaussian(0, deviation);
    }
    return values;
  }
}
