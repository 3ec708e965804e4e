package dev.tidemark.core.planner.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.IgnoredLines;
import java.util.Map;
import org.junit.jupiter.api.Test;

class IgnoredLineCountTest {
  private final IgnoredLineCount count = new IgnoredLineCount();

  @Test
  void aLineCountsOnceHoweverManyCopiesHaveIgnoredIt() {
    count.reported(new IgnoredLines(0, Map.of(0, 5L, 1, 2L)));
    count.reported(new IgnoredLines(0, Map.of(0, 4L)));
    count.reported(new IgnoredLines(0, Map.of(1, 3L)));
    assertThat(count.total()).isEqualTo(8);
  }

  @Test
  void aNewCopyCountsOnFromWhereTheOthersWere() {
    count.reported(new IgnoredLines(0, Map.of(0, 5L)));
    count.reported(new IgnoredLines(40, Map.of()));
    count.reported(new IgnoredLines(0, Map.of(0, 6L)));
    count.reported(new IgnoredLines(40, Map.of(0, 2L)));
    assertThat(count.total()).isEqualTo(7);
  }

  @Test
  void aNewPlannerTakesTheLongestCount() {
    count.reported(new IgnoredLines(40, Map.of(0, 2L)));
    count.reported(new IgnoredLines(0, Map.of(0, 7L)));
    assertThat(count.total()).isEqualTo(7);
  }
}
