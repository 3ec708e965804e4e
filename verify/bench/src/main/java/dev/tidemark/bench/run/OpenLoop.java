package dev.tidemark.bench.run;

import dev.tidemark.bench.workload.Arrivals;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.random.RandomGenerator;

/**
 * Offers a plan's arrivals, each on a virtual thread of its own and whatever became of the earlier
 * ones. Each method returns when the schedule is over and the last call has finished.
 */
public record OpenLoop(Plan plan, Schedule schedule) {
  private static final int MAX_AT_ONCE = 4_000;

  /** A batch's rows are made this long before it is due, as a writer would have them ready. */
  private static final Duration WRITE_LEAD = Duration.ofMillis(150);

  /** What to do for one arrival. */
  public interface Call {
    void make(int collection, long due, RandomGenerator random);
  }

  /** What to do for one that finds too many under way. */
  public interface Shed {
    void count(int collection, long due);
  }

  public void searches(Call call, Shed shed) {
    offer(Arrivals.ofSearches(plan.workload(), plan.seed()), Duration.ZERO, call, shed);
  }

  /** Each call starts early, and is to wait until it is due. */
  public void writes(Call call, Shed shed) {
    Call unlessHeld =
        (collection, due, random) -> {
          if (!schedule.areWritesHeld()) {
            call.make(collection, due, random);
          }
        };
    offer(Arrivals.ofSeals(plan.workload(), plan.seed()), WRITE_LEAD, unlessHeld, shed);
  }

  private void offer(Arrivals arrivals, Duration lead, Call call, Shed shed) {
    var room = new Semaphore(MAX_AT_ONCE);
    for (var next = arrivals.next();
        schedule.includes(next.nanos());
        next = arrivals.next(schedule.load())) {
      int collection = next.collection();
      long due = schedule.start() + next.nanos();
      if (!plan.part().owns(collection)
          || schedule.isThinnedOut(next)
          || !schedule.reach(due - lead.toNanos())) {
        continue;
      }
      if (room.tryAcquire()) {
        var random = new SplittableRandom(next.seed());
        Thread.startVirtualThread(
            () -> {
              try {
                call.make(collection, due, random);
              } finally {
                room.release();
              }
            });
      } else {
        shed.count(collection, due);
      }
    }
    room.acquireUninterruptibly(MAX_AT_ONCE);
  }
}
