package dev.tidemark.engine.flat;

import dev.tidemark.api.Boost;
import dev.tidemark.engine.Query;
import dev.tidemark.model.CollectionSpec;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToDoubleFunction;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** What a search's boosts together multiply each row's relevance by. */
final class Booster {
  /** Keeps a product of many boosts, and its inverse, well within a float. */
  private static final double MOST = 1e30;

  /** One boost. Its factors are over 0. */
  sealed interface Factor permits FieldBoost, FilterBoost {
    void enter(OpenSegment segment);

    float of(int row);

    /** The rows of the present segment that it lifts, if they are few. Nobody may change it. */
    default @Nullable FixedBitSet fewLifted() {
      return null;
    }

    /** No other row of that segment has a higher factor. */
    float most();
  }

  private final Factor[] factors;

  private Booster(List<Boost> boosts, CollectionSpec spec) {
    factors = new Factor[boosts.size()];
    for (int at = 0; at < factors.length; at++) {
      Boost boost = boosts.get(at);
      if (boost.filter() != null) {
        factors[at] = new FilterBoost(RowFilter.allOf(boost.filter(), spec), boost.weight());
      } else {
        factors[at] = new FieldBoost(Objects.requireNonNull(boost.field()), boost.weight(), spec);
      }
    }
  }

  static @Nullable Booster of(Query query) {
    List<Boost> boosts = query.request().boost();
    return boosts.isEmpty() ? null : new Booster(boosts, query.spec());
  }

  /** A lift of 1 doubles relevance, and one of -1 halves it. */
  static float factorOfLift(double lift) {
    return (float) (lift >= 0 ? 1 + lift : 1 / (1 - lift));
  }

  void enter(OpenSegment segment) {
    for (Factor factor : factors) {
      factor.enter(segment);
    }
  }

  float factor(int row) {
    if (factors.length == 1) {
      return factors[0].of(row);
    }
    double product = 1;
    for (Factor factor : factors) {
      product *= factor.of(row);
    }
    return bounded(product);
  }

  /** The rows that {@link #ceilings} does not hold for, or null if there are none. */
  @Nullable FixedBitSet fewLifted() {
    FixedBitSet all = null;
    for (Factor factor : factors) {
      FixedBitSet some = factor.fewLifted();
      if (some != null) {
        all = all == null ? new FixedBitSet(some.length()) : all;
        all.or(some);
      }
    }
    return all;
  }

  /** The boost by a number that sets the present segment's rows furthest apart, if there is one. */
  @Nullable FieldBoost lead() {
    FieldBoost lead = null;
    for (Factor factor : factors) {
      if (factor instanceof FieldBoost each && (lead == null || each.spread() > lead.spread())) {
        lead = each;
      }
    }
    return lead;
  }

  /**
   * By ordinal of the {@link #lead}, the highest factor that a row of the present segment can have.
   * It multiplies in the order that {@link #factor} does, so no rounding lifts a row above it.
   */
  IntToDoubleFunction ceilings() {
    int lead = Arrays.asList(factors).indexOf(lead());
    double[] most = Arrays.stream(factors).mapToDouble(Factor::most).toArray();
    return ordinal -> {
      double product = 1;
      for (int at = 0; at < most.length; at++) {
        product *= at == lead ? ((FieldBoost) factors[at]).factorOf(ordinal) : most[at];
      }
      return bounded(product);
    };
  }

  private static float bounded(double product) {
    return (float) Math.clamp(product, 1 / MOST, MOST);
  }
}
