package dev.tidemark.node.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.RawJson;
import dev.tidemark.model.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;

class SuspectsTest {
  private static final Suspects.Query QUERY =
      new Suspects.Query(1, List.of(0), new RawJson("\"sum\"".getBytes(UTF_8)));

  private long nowMs;
  private final Suspects suspects = new Suspects("sales", () -> nowMs);

  @Test
  void aQueryThatWasOpenAtAnEndRunsAloneUntilItIsAnswered() {
    suspects.wasOpenAtTheEnd(QUERY, false);
    suspects.wasOpenAtTheEnd(QUERY, false);
    assertThat(suspects.isSuspect(QUERY)).as("two callers of it, and one end").isTrue();

    suspects.answered(QUERY);
    assertThat(suspects.isSuspect(QUERY)).isFalse();
  }

  @Test
  void onlyOneThatHasCrashedTwoNodesEnginesIsRefusedByAThird() {
    suspects.wasOpenAtTheEnd(QUERY, false);
    assertThat(suspects.wasOpenAtTheEnd(QUERY, true)).as("this node may be at fault").isZero();

    var second = new Suspects("sales", () -> nowMs);
    second.heard(QUERY, 0);
    assertThat(second.isSuspect(QUERY)).isTrue();
    var third = new Suspects("sales", () -> nowMs);
    third.heard(QUERY, second.wasOpenAtTheEnd(QUERY, true));
    third.heard(QUERY, 0);
    assertThatThrownBy(() -> third.isSuspect(QUERY)).hasMessageContaining("has ended the engine");
  }

  @Test
  void oneThatEndsTheEngineAloneIsRefusedForATimeThatDoubles() {
    suspects.wasOpenAtTheEnd(QUERY, false);
    for (long banMs : List.of(Suspects.FIRST_BAN_MS, 2 * Suspects.FIRST_BAN_MS)) {
      suspects.wasOpenAtTheEnd(QUERY, true);
      nowMs += banMs - 1;
      assertThatThrownBy(() -> suspects.isSuspect(QUERY))
          .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
          .hasMessageContaining("has ended the engine sales");
      nowMs++;
      assertThat(suspects.isSuspect(QUERY)).isTrue();
    }
  }
}
