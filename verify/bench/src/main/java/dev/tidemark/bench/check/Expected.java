package dev.tidemark.bench.check;

import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Product;
import dev.tidemark.bench.workload.Query;

/**
 * What one query should make of each row at one watermark. This is the checker's own statement of
 * how search works, and it shares no code with the engine.
 */
final class Expected {
  /** The rank of a row that doesn't match. */
  static final double NO_MATCH = Double.NaN;

  private static final double K1 = 1.2;
  private static final double B = 0.75;
  private static final double AVERAGE_LENGTH = 10;

  private final Dataset dataset;
  private final WriteRecord writes;
  private final long through;
  private final Query query;
  private final Analyzers analyzers;
  private final int[] words;
  private final float[] wanted;
  private final float[] scratch;

  Expected(Dataset dataset, WriteRecord writes, long through, Query query, Analyzers analyzers) {
    this.dataset = dataset;
    this.writes = writes;
    this.through = through;
    this.query = query;
    this.analyzers = analyzers;
    this.words = query.words().stream().mapToInt(Integer::intValue).toArray();
    Product near = query.near();
    this.wanted = new float[near == null ? 0 : dataset.dimensions()];
    this.scratch = new float[wanted.length];
    if (near != null) {
      Dataset.embed(near, wanted);
    }
  }

  Dataset dataset() {
    return dataset;
  }

  /** The row's revision, or -1 if it is deleted. */
  int rev(int row) {
    return writes.revAt(row, through);
  }

  /** Where a product may rank, lowest first, if its segment has the more generous analyzer. */
  double generousRank(Product product) {
    return rank(product, analyzers != Analyzers.STANDARD);
  }

  /** Where it ranks under the stricter one. The two differ only while an analyzer change rolls. */
  double strictRank(double generous, Product product) {
    return analyzers == Analyzers.EITHER && words.length > 0 ? rank(product, false) : generous;
  }

  private double rank(Product product, boolean stemming) {
    if ((wanted.length == 0 && words.length > 0 && !product.mayHave(words[0]))
        || !query.conditions().holdFor(product)) {
      return NO_MATCH;
    }
    double score = wanted.length > 0 ? cosine(product) : textScore(product, stemming);
    if (Double.isNaN(score)) {
      return NO_MATCH;
    }
    return switch (query.order()) {
      case SCORE -> -score;
      case PRICE_ASC -> product.cents();
      case RATING_DESC -> -product.rating();
    };
  }

  /** BM25's term-frequency and length parts, with a fixed average length, in thousandths. */
  private double textScore(Product product, boolean stemming) {
    int length = product.length();
    int ignoredBits = stemming ? 1 : 0;
    double score = 0;
    for (int word : words) {
      int frequency = 0;
      for (int position = 0; position < length; position++) {
        frequency += (product.word(position) ^ word) >> ignoredBits == 0 ? 1 : 0;
      }
      if (frequency == 0) {
        return NO_MATCH;
      }
      double saturation = frequency + K1 * (1 - B + B * length / AVERAGE_LENGTH);
      score += Math.rint(1000 * frequency * (K1 + 1) / saturation) / 1000;
    }
    return score;
  }

  private double cosine(Product product) {
    Dataset.embed(product, scratch);
    double dot = 0;
    double left = 0;
    double right = 0;
    for (int i = 0; i < wanted.length; i++) {
      dot += wanted[i] * scratch[i];
      left += wanted[i] * wanted[i];
      right += scratch[i] * scratch[i];
    }
    return dot / Math.sqrt(left * right);
  }
}
