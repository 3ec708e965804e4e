package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Small collections that take many small writes, on nodes that are nearly full. */
class TailMergeTest extends Script {
  private static final int ROWS = 200;
  private static final List<String> SHOPS = List.of(SHOP, "second", "third", "fourth");
  private static final List<Row.Kind> MIX =
      List.of(Row.Kind.PUT, Row.Kind.PUT, Row.Kind.PATCH, Row.Kind.DELETE);

  private final List<Client.Write> writes = new ArrayList<>();

  @BeforeEach
  void fill() {
    cluster(2, 32 * MB);
    collection("ballast", 50, 2, MB / 2);
    for (String shop : SHOPS) {
      collection(shop, 4, 2, 0);
      saved(write(shop, IntStream.range(0, ROWS), Row.BYTES));
    }
    settle();
    sim.client.appends = true;
    keepSearching(20, SHOPS.toArray(String[]::new));
  }

  @Test
  void oneJobFreesAllThatATailTook() {
    long compactions = sim.tally.compactions;
    put(2_000, 5);

    assertThat(sim.tally.refusedWrites).isZero();
    assertThat(sim.tally.mergedFlushes).isPositive().isEqualTo(sim.tally.flushes);
    assertThat(sim.tally.compactions).isEqualTo(compactions);
    assertNoSearchWasRefused();
    settle();
  }

  @Test
  void writersWaitForSlowFlushesAndLeaveTheHeadroomAlone() {
    put(1_000, 5);
    sim.workers.forEach(worker -> worker.bytesPerSecond = 100_000);
    put(6_000, 1);

    assertThat(writes.subList(0, 6_900)).as("some wait").anyMatch(write -> !write.ended());
    until(3 * SECOND, "every write to end", () -> writes.stream().allMatch(Client.Write::ended));

    assertThat(writes)
        .map(write -> write.refusal)
        .filteredOn(Objects::nonNull)
        .isNotEmpty()
        .allMatch(why -> why.code() == ErrorCode.BACKLOG);
    sim.workers.forEach(worker -> worker.bytesPerSecond = GB);
    settle();
  }

  /** The tail grows longer than one flush takes, and the seal's patches need all of it. */
  @Test
  void aSealIsNotSettledWithoutTheEntriesThatItOvertook() {
    sim.workers.forEach(worker -> worker.failures = 1);
    for (int id = ROWS; id < 3 * ROWS; id += 10) {
      saved(write(SHOP, IntStream.range(id, id + 10), Row.BYTES));
    }
    sim.client.appends = false;
    long write = sim.nextId();
    saved(
        sim.client.write(
            SHOP,
            IntStream.range(3 * ROWS - 5, 3 * ROWS)
                .mapToObj(id -> Row.written(id, 1, Row.Kind.PATCH, write, 0))
                .toList()));
    run(SECOND);
    sim.workers.forEach(worker -> worker.failures = 0);
    failOver();
    run(5 * SECOND);
    settle();
  }

  @Test
  void mergesKeepEveryAnswerRightBesideSealsAndFaults() {
    collection("more", 10, 2, MB / 6); // Tails are then cramped before a seal has them flushed.
    for (int count = 1; count <= 3_000; count++) {
      sim.client.appends = !sim.dice.chance(0.02);
      long revision = sim.dice.chance(0.2) ? count + sim.dice.between(0, 500) : 0;
      Row row =
          Row.written(sim.dice.between(0, ROWS), 1, sim.dice.pick(MIX), sim.nextId(), revision);
      sim.client.write(sim.dice.pick(SHOPS), List.of(row));
      run(5);
      if (count % 1_000 == 500) {
        failOver();
      } else if (count == 1_000) {
        SimNode node = holderOf(0);
        node.kill();
        node.start();
      }
    }
    settle();
    assertThat(sim.tally.mergedFlushes).isPositive();
  }

  private void put(int count, long gapMs) {
    for (int at = 0; at < count; at++) {
      writes.add(
          write(sim.dice.pick(SHOPS), IntStream.of(sim.dice.between(0, ROWS - 1)), Row.BYTES));
      run(gapMs);
    }
  }
}
