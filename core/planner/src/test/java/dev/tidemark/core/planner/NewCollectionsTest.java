package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NewCollectionsTest {

  private final Rig rig = new Rig();

  /** Creates 24 collections of two copies, and counts their copies on each node. */
  private Map<String, Long> createShops(long bytesEach) {
    var copies = new TreeMap<String, Long>();
    for (int number = 0; number < 24; number++) {
      String name = "shop" + number;
      rig.create(name, 4, 2);
      rig.state(name)
          .placement()
          .serving()
          .forEach(copy -> copies.merge(copy.node(), 1L, Long::sum));
      if (bytesEach > 0) {
        rig.write(name, bytesEach);
      }
    }
    return copies;
  }

  private void fill(String name, long bytesOfEachShard) {
    rig.create(name, 16, 2);
    rig.write(name, bytesOfEachShard);
    rig.pass(1_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 200})
  void theySpreadOverNodesThatAreAboutEquallyFull(long firstBytes) {
    rig.addNodes(4, 1_000 * MB);
    fill("old", 5 * MB);
    fill("older", 6 * MB);

    assertThat(createShops(firstBytes).values()).hasSize(4).allMatch(copies -> copies <= 13);
  }

  @Test
  void aSmallNodeGetsItsShareOfThem() {
    rig.addNodes(3, 1_000 * MB);
    rig.addNodes(1, 500 * MB);

    assertThat(createShops(0).get("n4")).isBetween(6L, 8L);
  }
}
