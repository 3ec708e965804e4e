package dev.tidemark.bench.prices;

import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.run.FreeTimer;
import dev.tidemark.bench.run.Rebuilder;
import dev.tidemark.bench.run.Run;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.client.Admin;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.status.CollectionStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * Rebuilds the collections' largest index in turn, at a fixed pace and whatever became of earlier
 * rebuilds. Both analyzers give the same terms for these words, so no answer may change.
 */
record PacedRebuilds(Run run, double minutesForAll, List<ShopState> shops) {
  private static final IndexSettings STANDARD = new IndexSettings.Text("standard");
  private static final IndexSettings FOLDED = new IndexSettings.Text("folded");
  private static final Duration POLL = Duration.ofMillis(100);

  /** Promise 5: two minutes to reach the newest version, and one more to free the old. */
  private static final Duration LIMIT = Duration.ofMinutes(3);

  void keepRebuilding() {
    List<Dataset> all = run.plan().allDatasets();
    double gapNanos = minutesForAll * 60e9 / all.size();
    var order = new ArrayList<>(all);
    // The first collections are the busiest at the start, and would all be done in the warm-up.
    Collections.shuffle(order, new SplittableRandom(run.plan().seed()));
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int turn = 0;
          run.schedule().reach(run.schedule().start() + (long) (turn * gapNanos));
          turn++) {
        Dataset dataset = order.get(turn % order.size());
        if (run.plan().part().owns(dataset.number())) {
          IndexSettings other = turn / order.size() % 2 == 0 ? STANDARD : FOLDED;
          threads.execute(run.tally().guarded(() -> rebuild(dataset.name(), other)));
        }
      }
    }
  }

  private void rebuild(String collection, IndexSettings settings) {
    boolean done = askAndAwait(collection, settings, Clock.after(LIMIT));
    run.tally().count(done ? "rebuilds" : "rebuilds unfinished");
    run.tally().require("every rebuild is served, and the old index freed", done, collection);
  }

  /** New settings can be lost to a restore as a write can, and are then asked for again. */
  private boolean askAndAwait(String collection, IndexSettings settings, long deadline) {
    Admin admin = run.testbed().admin();
    var replies = new ArrayList<CollectionStatus>(1);
    if (!await(
        deadline, () -> replies.add(admin.setIndex(collection, Dataset.DESCRIPTION, settings)))) {
      return false;
    }
    CollectionStatus asked = replies.getFirst();
    LostWrites lost = lostOf(collection);
    boolean mayBeLost = lost.isBeforeRestore(asked.current().version());
    var timer = new FreeTimer(run.meters().freeing(), asked);
    var served = new AtomicBoolean();
    return await(
        deadline,
        () -> {
          CollectionStatus now = admin.status(collection);
          if (mayBeLost && !now.indexes().equals(asked.indexes())) {
            run.tally().count("rebuilds lost");
            return askAndAwait(collection, settings, deadline);
          }
          timer.observe(now, !served.get());
          if (Rebuilder.isServed(asked, now)) {
            served.set(true);
          }
          return served.get() && timer.isIdle();
        });
  }

  private LostWrites lostOf(String collection) {
    ShopState shop =
        shops.stream().filter(each -> each.name().equals(collection)).findAny().orElseThrow();
    return shop.history.lost;
  }

  private static boolean await(long deadline, BooleanSupplier condition) {
    return Clock.await(Duration.ofNanos(deadline - System.nanoTime()), POLL, condition);
  }
}
