package dev.tidemark.bench.prices;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.bench.report.Report;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.run.Parallel;
import dev.tidemark.bench.run.Run;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;

/**
 * Holds a restore from the archive to its promises, and tells the judges which writes it lost. Call
 * its steps in their order here.
 *
 * <p>The cluster says where each collection's loss begins, since it refuses a {@code min_change}
 * that it has lost. That is not taken on trust: every later answer must have exactly the writes up
 * to there, and no write may be lost that was acknowledged before this check began.
 */
public final class RestoreCheck {
  public static final Duration ALLOWED_LOSS = Duration.ofSeconds(5);

  private static final String LOSS_GUARD =
      "no write is lost that was saved over 5 s before the kill";
  private static final Duration LIMIT = Duration.ofMinutes(2);
  private static final Duration POLL = Duration.ofMillis(20);
  private static final int CALLS_AT_ONCE = 32;

  /** A restore's numbers jump to the Unix time in milliseconds, times this. */
  private static final long NUMBERS_PER_MS = 100;

  private final Run run;
  private final List<ShopState> shops;
  private final long base = System.currentTimeMillis() * NUMBERS_PER_MS;
  private final Map<String, Long> mustKeep = new HashMap<>();

  /** Begins {@link #ALLOWED_LOSS} before the coordinators are killed. */
  RestoreCheck(Run run, List<ShopState> shops) {
    this.run = run;
    this.shops = shops;
    for (ShopState shop : shops) {
      shop.history.lost.expect(base);
      mustKeep.put(shop.name(), shop.history.newestChange());
    }
  }

  /** Call just before the restore, when all that has been seen is the old cluster's. */
  public void checkOldNumbers() {
    for (ShopState shop : shops) {
      long highest = Math.max(shop.judge.newestVersion(), shop.history.newestChange());
      requireUnused(highest < base, shop, highest);
    }
  }

  /** Waits until the restored cluster has saved a write of the load, and says whether it has. */
  public boolean awaitWrite() {
    return Clock.await(
        LIMIT, POLL, () -> shops.stream().anyMatch(shop -> shop.lastSaved() >= base));
  }

  /** Returns once every collection has answered with all the writes that it kept. */
  public void findLosses() {
    Parallel.forEach(
        shops,
        CALLS_AT_ONCE,
        shop -> {
          shop.history.lost.keptThrough(lastKept(shop));
          long version = run.testbed().admin().status(shop.name()).current().version();
          requireUnused(version >= base, shop, version);
        });
  }

  public void conclude(String name, long killedAt) {
    LongSummaryStatistics ages =
        shops.stream()
            .flatMap(shop -> shop.history.lost.times().stream())
            .mapToLong(savedAt -> killedAt - savedAt)
            .summaryStatistics();
    Duration oldest = Duration.ofNanos(Math.max(0, ages.getMax()));
    run.tally().figure(name + ": writes lost", (double) ages.getCount());
    run.tally().figure(name + Report.OLDEST_LOST_WRITE, (double) oldest.toMillis());
    run.tally().require(LOSS_GUARD, oldest.compareTo(ALLOWED_LOSS) <= 0, oldest.toMillis() + " ms");
  }

  private void requireUnused(boolean holds, ShopState shop, long number) {
    String seen =
        holds ? "yes" : "%s had %d, and the base is %d".formatted(shop.name(), number, base);
    run.tally().require("no version number is used twice", holds, seen);
  }

  /** Takes doubling steps from a change that must be kept, and then halving ones. */
  private long lastKept(ShopState shop) {
    long kept = mustKeep.getOrDefault(shop.name(), 0L);
    if (!isKept(shop, kept)) {
      run.tally().require(LOSS_GUARD, false, "%s lacks change %d".formatted(shop.name(), kept));
      return kept;
    }
    long step = 1;
    for (; isKept(shop, kept + step); step *= 2) {
      kept += step;
    }
    for (step /= 2; step > 0; step /= 2) {
      kept += isKept(shop, kept + step) ? step : 0;
    }
    return kept;
  }

  private boolean isKept(ShopState shop, long change) {
    SearchRequest search =
        ShopSearch.lookup(List.of(0)).request().minVersion(base).minChange(change).build();
    try {
      if (Clock.await(
          LIMIT,
          POLL,
          () -> run.testbed().client().search(shop.name(), search).through() >= change)) {
        return true;
      }
    } catch (TidemarkException e) {
      if (e.code() == ErrorCode.CONFLICT) {
        return false;
      }
      throw e;
    }
    throw new IllegalStateException(
        "%s neither serves change %d nor says that it is lost".formatted(shop.name(), change));
  }
}
