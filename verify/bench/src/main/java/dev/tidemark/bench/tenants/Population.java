package dev.tidemark.bench.tenants;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * All tenants of a run.
 *
 * @param active the tenth that is searched all the time
 * @param large sleepers of 5 to 10 MB, which have a quarter of the bytes
 * @param idle the other sleepers. Their sizes, like the active ones', are log-normal.
 */
record Population(List<Tenant> active, List<Tenant> large, List<Tenant> idle) {

  static final String LARGE_PREFIX = "large-";

  private static final long LEAST_LARGE = 5_000_000;
  private static final long MOST_LARGE = 10_000_000;

  /** About what a collection is charged beside its rows. */
  private static final long FIXED_BYTES = 30_000;

  /** The largest hundredth then has a fifth of their bytes. */
  private static final double SIGMA = 1.5;

  static Population of(TenantsPlan plan) {
    var random = new SplittableRandom(plan.seed());
    var large = new ArrayList<Tenant>();
    long left = plan.dataBytes();
    while (left > plan.dataBytes() * 3 / 4 && large.size() < plan.collections() / 2) {
      long bytes = random.nextLong(LEAST_LARGE, MOST_LARGE);
      large.add(new Tenant(LARGE_PREFIX + large.size(), random.nextLong(), bytes));
      left -= bytes;
    }
    int count = plan.collections() - large.size();
    left = Math.max(0, left - count * FIXED_BYTES);
    var others = new ArrayList<Tenant>();
    while (others.size() < count) {
      double bytes = Math.exp(SIGMA * random.nextGaussian() - SIGMA * SIGMA / 2) * left / count;
      others.add(
          new Tenant(
              "shop-" + others.size(), random.nextLong(), Math.min((long) bytes, MOST_LARGE)));
    }
    int active = plan.collections() / 10;
    return new Population(others.subList(0, active), large, others.subList(active, count));
  }

  /** In an order that has nothing to do with their sizes. */
  List<Tenant> all() {
    return Stream.of(active, large, idle)
        .flatMap(List::stream)
        .sorted(Comparator.comparingInt(tenant -> tenant.name.hashCode() * 0x9E3779B9))
        .toList();
  }
}
