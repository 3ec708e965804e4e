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

/**
 * Rebuilds the collections' largest index in turn, at a fixed pace and whatever became of earlier
 * rebuilds. Both analyzers give the same terms for these words, so no answer may change.
 */
record PacedRebuilds(Run run, double minutesForAll) {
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
    Admin admin = run.testbed().admin();
    long start = System.nanoTime();
    var replies = new ArrayList<CollectionStatus>(1);
    boolean done =
        Clock.await(
                LIMIT,
                POLL,
                () -> replies.add(admin.setIndex(collection, Dataset.DESCRIPTION, settings)))
            && awaitService(replies.getFirst(), LIMIT.minusNanos(System.nanoTime() - start));
    run.tally().count(done ? "rebuilds" : "rebuilds unfinished");
    run.tally().require("every rebuild is served, and the old index freed", done, collection);
  }

  private boolean awaitService(CollectionStatus asked, Duration limit) {
    var timer = new FreeTimer(run.meters().freeing(), asked);
    var served = new AtomicBoolean();
    return Clock.await(
        limit,
        POLL,
        () -> {
          CollectionStatus now = run.testbed().admin().status(asked.name());
          timer.observe(now, !served.get());
          if (Rebuilder.isServed(asked, now)) {
            served.set(true);
          }
          return served.get() && timer.isIdle();
        });
  }
}
