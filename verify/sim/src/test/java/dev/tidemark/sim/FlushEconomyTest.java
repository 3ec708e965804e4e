package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * What a feed of updates costs a full node, in uploads and in memory. Its collections are as busy
 * as Zipf's law has it, and the busy ones change. No update adds a row.
 */
class FlushEconomyTest extends Script {
  private static final long BUDGET = 64 * MB;
  private static final int SHOPS = 24;
  private static final int ROWS = 400;
  private static final long HOT_SPOT_MS = 20 * SECOND;

  private final List<Client.Write> writes = new ArrayList<>();
  private final Set<String> files = new HashSet<>();

  /**
   * What happened while a feed ran, also to earlier writes.
   *
   * @param fullest the most that the node held, as a share of its budget
   */
  private record Outcome(long saved, long refused, int uploads, double fullest) {}

  @Test
  void aSteadyFeedCostsFewUploadsAndLeavesRoomForABurst() {
    fill(0.85);
    feed(300, 12);

    Outcome steady = feed(300, 20);

    assertThat(steady.refused()).isZero();
    assertThat(1_000.0 * steady.uploads() / steady.saved()).as("uploads").isLessThan(6.5);
    assertThat(steady.fullest()).isLessThan(0.92);
    settle();
  }

  @Test
  void anOverloadSavesNoLessAndIsSoonOver() {
    fill(0.90);
    sim.workers.forEach(worker -> worker.bytesPerSecond = MB / 4);
    feed(300, 6);
    Outcome peak = feed(300, 10);
    assertThat(peak.refused()).isZero();

    feed(900, 4);
    Outcome overload = feed(900, 10);
    feed(100, 6);
    Outcome after = feed(100, 4);

    assertThat(overload.refused()).isPositive();
    assertThat(overload.saved()).isGreaterThan(peak.saved());
    assertThat(after.refused()).isZero();
    assertThat(after.fullest()).isLessThan(0.95);
    settle();
  }

  private void fill(double share) {
    cluster(1, BUDGET);
    for (int shop = 0; shop < SHOPS; shop++) {
      collection(SHOP + shop, 1, 1, 0);
      saved(write(SHOP + shop, IntStream.range(0, ROWS), Row.BYTES));
    }
    settle();
    collection("ballast", 1, 1, 0);
    for (int id = 0; share * BUDGET - resident() > 50_000; id++) {
      long bytes = Math.min(MB, Math.round(0.75 * (share * BUDGET - resident())));
      served("ballast", saved(write("ballast", IntStream.of(id), bytes)), 10 * SECOND);
    }
    settle();
    sim.client.appends = true;
    sim.store.slow = true;
    files.addAll(sim.store.files());
  }

  private long resident() {
    return sim.nodes.getFirst().keeper().memory().residentBytes();
  }

  /**
   * The client sends a write again while it waits, so one that it saw refused may be among them.
   */
  private long saved() {
    return IntStream.range(0, SHOPS)
            .mapToLong(shop -> sim.state(SHOP + shop).counters().change())
            .sum()
        - sim.tally.flushes
        - sim.tally.compactions;
  }

  private Outcome feed(int perSecond, int seconds) {
    writes.removeIf(Client.Write::ended);
    long savedBefore = saved();
    int filesBefore = files.size();
    long fullest = 0;
    for (int step = 0; step < 20 * seconds; step++) {
      long hottest = sim.clock.nowMs() / HOT_SPOT_MS * SHOPS / 3;
      for (int each = 0; each < perSecond / 20; each++) {
        int rank = (int) Math.pow(SHOPS + 1, sim.dice.between(0, 999) / 1e3) - 1;
        int id = sim.dice.between(0, ROWS - 1);
        writes.add(write(SHOP + (hottest + rank) % SHOPS, IntStream.of(id), Row.BYTES));
      }
      run(SECOND / 20);
      files.addAll(sim.store.files());
      fullest = Math.max(fullest, resident());
    }
    long refused = writes.stream().filter(write -> write.refusal != null).count();
    var outcome =
        new Outcome(
            saved() - savedBefore, refused, files.size() - filesBefore, (double) fullest / BUDGET);
    figure("%d a second for %d s".formatted(perSecond, seconds), outcome);
    return outcome;
  }
}
