package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two nearly full nodes with many small collections. */
class SmallTailsTest extends Script {
  private static final int SHOPS = 100;
  private static final int ROWS = 20;

  private final List<Client.Write> writes = new ArrayList<>();

  @Test
  void tailsThatAreLargeOnlyTogetherAreFlushed() {
    fill(307_000); // Each has room for a buffer, and for 12 KB in it.
    put(30 * SHOPS);

    writes.forEach(this::saved);
    settle();
  }

  @Test
  void aFewSmallTailsAreNotWorthAJob() {
    fill(352_000); // Only the headroom is left.
    put(10);
    run(SECOND);

    writes.forEach(this::saved);
    assertThat(sim.tally.flushes).isZero();
  }

  private void fill(long ballastOfAShard) {
    cluster(2, 30 * MB);
    for (int shop = 0; shop < SHOPS; shop++) {
      collection(SHOP + shop, 1, 2, 0);
      saved(write(SHOP + shop, IntStream.range(0, ROWS), Row.BYTES));
    }
    settle();
    collection("ballast", 64, 2, ballastOfAShard);
    sim.client.appends = true;
  }

  private void put(int count) {
    for (int at = 0; at < count; at++) {
      writes.add(write(SHOP + at % SHOPS, IntStream.of(at / SHOPS % ROWS), Row.BYTES));
      run(5);
    }
  }
}
