package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Nearly full nodes get more updates than they can store. No update adds a row, so all the room
 * that they take can be had back.
 */
class OverloadTest extends Script {
  private static final long BUDGET = 16 * MB;

  private int shops;
  private int rows;

  @Test
  void smallCollectionsTakeWritesAgainOnceTheLoadHasFallen() {
    fill(20, 1, 200, 0.95);
    assertRecovery();
  }

  @Test
  void soDoesOneThatIsTooLargeForAFlushToRewrite() {
    fill(1, 2, 8_000, 0.95);
    assertRecovery();
  }

  @Test
  void aFloodOfOneCollectionHasNoWriteOfItsNeighboursRefused() {
    fill(10, 1, 200, 0.90);
    var flood = new ArrayList<Client.Write>();
    var quiet = new ArrayList<Client.Write>();
    for (int at = 0; at < 6_000; at++) {
      flood.add(update(0));
      if (at % 100 == 0) {
        quiet.add(update(sim.dice.between(1, shops - 1)));
      }
      run(1);
    }

    assertThat(refusedAmong(flood)).isGreaterThan(flood.size() / 4);
    assertThat(refusedAmong(quiet)).isZero();
    settle();
  }

  /** These are too long to be refused by their estimate, so each that is saved is built first. */
  @Test
  void fewOfTheWritesThatAreRefusedAreBuilt() {
    fill(10, 1, 200, 0.945);
    var files = new HashSet<>(sim.store.files());
    int before = files.size();
    var writes = new ArrayList<Client.Write>();
    for (int at = 0; at < 2_000; at++) {
      int first = sim.dice.between(0, rows - 10);
      writes.add(write(SHOP + at % shops, IntStream.range(first, first + 10), Row.BYTES));
      run(3);
      files.addAll(sim.store.files());
    }

    figure("uploads", files.size() - before);
    assertThat(refusedAmong(writes)).isGreaterThan(writes.size() * 3 / 4);
    assertThat(files.size() - before).as("uploads").isLessThan(writes.size() / 2);
    settle();
  }

  private void assertRecovery() {
    assertThat(refusedAmong(updates(800, 20))).as("refused in the overload").isPositive();
    updates(20, SECOND);

    assertThat(refusedAmong(updates(40, SECOND))).as("refused afterwards").isLessThan(10);
    settle();
  }

  private void fill(int collections, int shards, int rowsEach, double share) {
    shops = collections;
    rows = rowsEach;
    cluster(1, BUDGET);
    for (int shop = 0; shop < shops; shop++) {
      collection(SHOP + shop, shards, 1, 0);
      for (int from = 0; from < rows; from += 200) {
        saved(write(SHOP + shop, IntStream.range(from, from + 200), Row.BYTES));
        run(SECOND / 2);
      }
    }
    settle();
    collection("ballast", 1, 1, 0);
    for (int id = 0; share * BUDGET - resident() > 20_000; id++) {
      long bytes = Math.min(250_000, Math.round(0.75 * (share * BUDGET - resident())));
      served("ballast", saved(write("ballast", IntStream.of(id), bytes)), 10 * SECOND);
    }
    settle();
    figure("full", (double) resident() / BUDGET);
    sim.client.appends = true;
    sim.store.slow = true;
    sim.workers.forEach(worker -> worker.bytesPerSecond = MB);
  }

  private long resident() {
    return sim.nodes.getFirst().memory().bytes();
  }

  private List<Client.Write> updates(int count, long gapMs) {
    var writes = new ArrayList<Client.Write>();
    for (int at = 0; at < count; at++) {
      writes.add(update(sim.dice.between(0, shops - 1)));
      run(gapMs);
    }
    return writes;
  }

  private Client.Write update(int shop) {
    return write(SHOP + shop, IntStream.of(sim.dice.between(0, rows - 1)), Row.BYTES);
  }

  private long refusedAmong(List<Client.Write> writes) {
    until(30 * SECOND, "the replies", () -> writes.stream().allMatch(Client.Write::ended));
    long refused = writes.stream().filter(write -> write.refusal != null).count();
    figure("refused of " + writes.size(), refused);
    return refused;
  }
}
