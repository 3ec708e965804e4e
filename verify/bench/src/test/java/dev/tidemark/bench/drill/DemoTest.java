package dev.tidemark.bench.drill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bench.check.Audit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DemoTest {
  @Test
  void everyRefusedSearchHasItsCause() {
    Map<String, Long> counts =
        Map.of(
            "search failed: timeout",
            3L,
            "unversioned search failed: timeout",
            1L,
            "write failed: backlog",
            9L);

    var result = new Demo.Result(true, 1, 6, Demo.refusals(6, counts), 0, Audit.NONE, List.of());

    assertThat(result.describe())
        .containsSubsequence("6 searches were refused", "2: not sent", "4: timeout")
        .doesNotContain("backlog");
  }
}
