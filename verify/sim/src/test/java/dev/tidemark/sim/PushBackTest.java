package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.status.Problem;
import java.util.ArrayList;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Writers must not bury a collection in segments faster than workers can gather them. */
class PushBackTest extends Script {
  @Test
  void sealsAreRefusedWhileGathersAreFarBehindAndTakenOnceTheyCatchUp() {
    cluster(2, 4 * GB);
    collection(SHOP, 4, 2, MB);
    sim.workers.forEach(worker -> worker.bytesPerSecond = 100);

    var writes = new ArrayList<Client.Write>();
    for (int id = 0; id < 1_200; id++) {
      writes.add(write(SHOP, IntStream.of(id), Row.BYTES));
      run(5);
    }
    run(SECOND);

    assertThat(current(SHOP).pieces()).hasSizeLessThan(850);
    assertThat(writes.stream().map(write -> write.refusal).filter(Objects::nonNull))
        .isNotEmpty()
        .allMatch(refusal -> refusal.code() == ErrorCode.BACKLOG);
    assertThat(status(SHOP).problems())
        .filteredOn(problem -> problem.kind() == Problem.Kind.BACKLOG)
        .singleElement()
        .satisfies(problem -> assertThat(problem.message()).contains("being refused", "compacted"));
    saved(sim.client.write(SHOP, sim.client.rows(IntStream.of(1), Row.BYTES, true)));

    for (SimWorker worker : sim.workers) {
      // A job keeps the speed that it started with.
      worker.crash();
      worker.bytesPerSecond = 200 * MB;
      worker.start();
    }
    settle();
    served(SHOP, seal(SHOP), SECOND);
    run(5 * SECOND);
    assertThat(status(SHOP).problems()).isEmpty();
  }
}
