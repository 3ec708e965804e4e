package dev.tidemark.bench.coordinators;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FreshnessTest {
  private final List<Long> fresh = new ArrayList<>();
  private final Freshness freshness = new Freshness(fresh::add);

  @Test
  void waitsForTheSlowestEntryUntilThatIsWithdrawn() {
    freshness.offered("a", 1);
    freshness.offered("b", 1);
    freshness.saved(3, 30);
    freshness.saved(2, 20);
    freshness.offered("a", 3);
    assertThat(fresh).isEmpty();
    freshness.offered("b", 2);
    assertThat(fresh).containsExactly(20L);
    assertThat(freshness.stale()).containsExactly(30L);
    freshness.withdrawn("b");
    assertThat(fresh).containsExactly(20L, 30L);
  }

  @Test
  void countsAnOfferThatOvertookItsAcknowledgement() {
    freshness.offered("a", 2);
    freshness.saved(2, 20);
    assertThat(fresh).containsExactly(20L);
  }

  @Test
  void nothingIsFreshWithoutAnEntry() {
    freshness.saved(2, 20);
    assertThat(freshness.stale()).containsExactly(20L);
  }
}
