package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Version;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Listings of segments beside a tail. */
class ListingTest {
  private static final long MB = 1 << 20;
  private static final String SHOP = "shop";

  private final Simulation sim =
      new Simulation(new Dice(1), new PlannerSettings(10_000, 5_000, 512 * MB));

  /** The collection is so large that only the listing has the write flushed. */
  @Test
  void savedHasASmallWriteThatIsNotServedYet() {
    sim.addNode(1_000 * MB);
    sim.addWorker();
    sim.clock.run(300);
    sim.call(new Call.Create(Client.spec(SHOP, 2, 1), 0));
    sim.client.load(SHOP, () -> sim.client.rows(IntStream.range(0, 100), MB, false));
    sim.client.appends = true;

    for (int id = 0; id < 20; id++) {
      sim.convergence.require();
      Client.Write write =
          sim.client.write(SHOP, sim.client.rows(IntStream.of(id), Row.BYTES, false));
      while (!write.ended()) {
        sim.clock.run(1);
      }
      Version saved = sim.call(new Call.GetVersion(SHOP, Call.GetVersion.SAVED));

      assertThat(saved.through()).isEqualTo(write.change);
    }
  }
}
