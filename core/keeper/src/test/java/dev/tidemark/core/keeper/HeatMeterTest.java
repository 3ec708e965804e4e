package dev.tidemark.core.keeper;

import static dev.tidemark.core.keeper.Script.UNIT;
import static dev.tidemark.core.keeper.Script.version;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tidemark.core.protocol.FromPeer;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The node has one core, a search takes a millisecond of it, and a report covers 1.2 s. */
class HeatMeterTest {
  private final Script node = new Script(100 * UNIT);
  private HeatMeter.Demand shop;

  @BeforeEach
  void learnTheUsualPrice() {
    node.serve(version(1, "a"));
    shop = node.keeper.demandOf("shop");
    answer(200, 0);
    node.pass(1_200);
    node.sent.clear();
  }

  private void answer(int searches, long waitedMs) {
    for (int i = 0; i < searches; i++) {
      shop.arrived();
      shop.started(waitedMs);
      shop.served(1_000);
    }
  }

  private Map<String, Long> heatAfter(long ms) {
    node.pass(ms);
    return node.sent(FromPeer.Report.class).stream()
        .map(FromPeer.Report::heat)
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow();
  }

  private void assertLoad(long afterMs, double load) {
    assertThat(heatAfter(afterMs).get("shop") / 1e6).isCloseTo(load, withinPercentage(3));
  }

  @Test
  void searchesThatNeverWaitCountForTheirCpuTime() {
    answer(120, HeatMeter.LATE_MS - 1);
    assertLoad(1_200, 0.1);
  }

  @Test
  void thoseThatWaitOrWereRefusedCountTooAndAreReportedSooner() {
    answer(100, 0);
    for (int i = 0; i < 800; i++) {
      shop.arrived();
    }
    assertLoad(300, 3);
  }

  @Test
  void aNodeOnWhichSearchesWaitIsFullHoweverLittleCpuItGets() {
    node.pass(900);
    answer(120, HeatMeter.LATE_MS);
    assertLoad(300, 1);
  }

  @Test
  void andPartlyFullIfSomeWait() {
    answer(90, 0);
    answer(30, HeatMeter.LATE_MS);
    assertLoad(1_200, 0.25);
  }

  @Test
  void aFewLateSearchesMakeNoIdleNodeHot() {
    answer(6, 500);
    assertLoad(1_200, 0.005 * HeatMeter.LEAST_SHARE);
  }

  @Test
  void writesCountUpToWhatTheSearchesBesideThemAskFor() {
    answer(120, 0);
    shop.applied(60_000);
    assertLoad(1_200, 0.15);

    node.sent.clear();
    answer(12, 0);
    shop.applied(600_000);
    assertLoad(1_200, 0.02);

    node.sent.clear();
    shop.applied(600_000);
    assertThat(heatAfter(1_200)).isEmpty();
  }
}
