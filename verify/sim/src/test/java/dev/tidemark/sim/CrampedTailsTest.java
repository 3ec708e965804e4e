package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.planner.jobs.CrampedTails;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ToPeer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many collections, a few of them busy, whose tails have filled their room on two nodes. */
class CrampedTailsTest extends Script {
  private static final int SHOPS = 40;
  private static final int ROWS = 100;
  private static final long GAP_MS = 5;

  private final List<Client.Write> writes = new ArrayList<>();
  private final List<Job> jobs = new ArrayList<>();

  @BeforeEach
  void fill() {
    cluster(2, 48 * MB);
    collection("ballast", 50, 2, 680_000);
    for (int shop = 0; shop < SHOPS; shop++) {
      collection(SHOP + shop, 1, 2, 0);
      saved(write(SHOP + shop, IntStream.range(0, ROWS), Row.BYTES));
    }
    settle();
    sim.client.appends = true;
    put(2_000, GAP_MS);
    sim.network.tap =
        new Network.Tap() {
          @Override
          public void toPeer(String from, String to, ToPeer message, Consumer<ToPeer> send) {
            if (message instanceof ToPeer.Work work) {
              jobs.add(work.job());
            }
            send.accept(message);
          }
        };
  }

  @Test
  void aBurstThatDoesNotFitWaitsForRoomAndIsSaved() {
    put(2_000, 0);
    run(SECOND / 10);
    assertThat(writes).anyMatch(write -> !write.ended());

    writes.forEach(this::saved);
    settle();
  }

  @Test
  void onlyAFewFlushesAreUnderWayAtATime() {
    sim.workers.forEach(worker -> worker.bytesPerSecond = 20_000);

    put(400, 2);

    assertThat(jobs)
        .filteredOn(job -> job instanceof Job.Flush)
        .hasSizeBetween(1, CrampedTails.FLUSHES_AT_ONCE + 1);
    sim.workers.forEach(worker -> worker.bytesPerSecond = GB);
    settle();
  }

  @Test
  void aNewPlannerTakesTheWritesThatWaited() {
    failOver();
    put(2_000, 0);
    put(300, GAP_MS);

    writes.forEach(this::saved);
    settle();
  }

  @Test
  void aNewPlannerStartsNoJobForEveryCollection() {
    put(400, GAP_MS);
    int usual = jobs.size();
    jobs.clear();

    failOver();
    put(400, GAP_MS);

    figure("jobs in 2 s, before and after", List.of(usual, jobs.size()));
    assertThat(jobs).hasSizeLessThan(usual + SHOPS / 8);
    settle();
  }

  private void put(int count, long gapMs) {
    for (int at = 0; at < count; at++) {
      int shop = sim.dice.between(0, sim.dice.between(0, SHOPS - 1));
      writes.add(write(SHOP + shop, IntStream.of(sim.dice.between(0, ROWS - 1)), Row.BYTES));
      run(gapMs);
    }
  }
}
