package dev.tidemark.core.keeper;

import static dev.tidemark.core.keeper.Script.object;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Timing;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProbesTest {
  private final Script node = new Script(1L << 40);
  private long bytes;

  /** The loads that run keep getting bytes, and never end. */
  private void crawl(long ms) {
    for (long left = ms; left > 0; left -= Timing.TICK_MS) {
      node.loads.values().forEach(load -> load.progress(++bytes));
      node.pass(Timing.TICK_MS);
    }
  }

  private void answer(String file, boolean missing) {
    assertThat(node.probes).containsExactly(object(file));
    node.keeper.probed(node.probes.remove(), missing);
    node.settle();
  }

  @Test
  void aLostFileIsReportedAlsoIfItsLoadHasFailedBefore() {
    String[] files = IntStream.range(0, 400).mapToObj(n -> "F" + n).toArray(String[]::new);
    node.assign(Script.version(1), null, Script.staged(2, files));
    while (!node.loads.isEmpty()) {
      node.loadFailed(node.loads.keySet().iterator().next(), false);
    }
    crawl(2 * Timing.STALL_MS);

    String file = node.probes.element().file();
    answer(file, true);
    assertThat(node.holding().troubles())
        .contains(new ReplicaReport.Trouble(object(file), true, "is not in the store"));
  }

  @Test
  void aFileThatIsLostBehindSlowLoadsIsReportedAndSoIsItsReturn() {
    String[] files = IntStream.range(0, 400).mapToObj(n -> "F" + n).toArray(String[]::new);
    node.assign(Script.version(1), null, Script.staged(2, files));
    crawl(Timing.STALL_MS - Timing.TICK_MS);
    assertThat(node.probes).isEmpty();

    crawl(Timing.TICK_MS);
    answer("F399", true);
    assertThat(node.holding().troubles())
        .containsExactly(new ReplicaReport.Trouble(object("F399"), true, "is not in the store"));
    answer("F398", false);
    while (!node.probes.isEmpty()) {
      answer(node.probes.element().file(), false);
    }

    crawl(Timing.STALL_MS);
    answer("F399", false);
    crawl(2 * Timing.STALL_MS);
    assertThat(node.holding().troubles()).isEmpty();
    assertThat(node.probes).isEmpty();
  }
}
