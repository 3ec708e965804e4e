package dev.tidemark.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.status.Problem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A client reads the problems of a later release. */
class ProblemJsonTest {
  private static final String KINDS_OF_0_4_0 =
      "cell_down|no_worker|no_room|over_quota|blocked|backlog|coordinator_down|node_down|warning|copy_missing|lagging|slow_freshness";

  @ParameterizedTest
  @EnumSource
  void aKindIsOneThatEveryReleasedClientKnows(Problem.Kind kind) {
    var problem = new Problem(kind, "shop", "it hurts", "rest");

    byte[] json = Json.write(problem);

    assertThat(Json.REPLIES.readTree(json).path("kind").asString()).matches(KINDS_OF_0_4_0);
    assertThat(Json.readReply(json, Problem.class)).isEqualTo(problem);
  }

  @Test
  void anUnknownSubkindIsPassedOver() {
    byte[] json = "{\"kind\": \"warning\", \"subkind\": \"new\"}".getBytes(UTF_8);

    assertThat(Json.readReply(json, Problem.class).kind()).isEqualTo(Problem.Kind.WARNING);
  }
}
