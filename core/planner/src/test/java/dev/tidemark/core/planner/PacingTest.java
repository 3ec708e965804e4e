package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A collection of 40 replicas and one of 2, which each get a seal every millisecond. */
class PacingTest {
  private static final int SEALS = 100;

  private final Rig rig = new Rig();

  PacingTest() {
    rig.addNodes(40, 1_000 * MB);
    rig.create("hot", 4, 40);
    rig.create("cold", 4, 2);
    rig.pass(5_000);
    rig.advisersStall = true;
  }

  private long versions(String name) {
    return rig.state(name).current().number();
  }

  private long unserved(String name) {
    return rig.state(name).counters().seal() - rig.state(name).current().through();
  }

  private void sealBoth() {
    rig.now++;
    rig.call(rig.submit("hot", rig.loggedSeal("hot", 0, 100)));
    rig.call(rig.submit("cold", rig.loggedSeal("cold", 0, 100)));
  }

  @Test
  void aPlannerWithTimeToSpareDelaysNoSeal() {
    for (int seal = 0; seal < SEALS; seal++) {
      sealBoth();
      assertThat(unserved("hot")).isZero();
      assertThat(unserved("cold")).isZero();
    }
  }

  @Test
  void whileItIsBehindOnlyTheDearCollectionsSealsShareVersions() {
    long before = versions("hot");
    rig.behind = true;
    for (int seal = 0; seal < SEALS; seal++) {
      sealBoth();
      assertThat(unserved("hot")).isLessThanOrEqualTo(20);
      assertThat(unserved("cold")).isZero();
    }
    assertThat(versions("hot") - before).isBetween(8L, 10L);
  }

  @Test
  void whatWasPutOffGoesOnAsSoonAsNothingElseWaits() {
    rig.behind = true;
    sealBoth();
    sealBoth();
    assertThat(unserved("hot")).isPositive();
    rig.behind = false;
    rig.settle();
    assertThat(unserved("hot")).isZero();
  }
}
