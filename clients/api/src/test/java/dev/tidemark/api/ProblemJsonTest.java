package dev.tidemark.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.status.Problem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A client reads the problems of a later release. */
class ProblemJsonTest {
  @ParameterizedTest
  @EnumSource
  void everyKindIsWrittenByItsOwnName(Problem.Kind kind) {
    var problem = new Problem(kind, "shop", "it hurts", "rest");

    byte[] json = Json.write(problem);

    assertThat(Json.REPLIES.readTree(json).path("kind").asString()).isEqualTo(kind.code());
    assertThat(Json.readReply(json, Problem.class)).isEqualTo(problem);
  }

  @Test
  void anUnknownKindIsAWarning() {
    byte[] json = "{\"kind\": \"new\"}".getBytes(UTF_8);

    assertThat(Json.readReply(json, Problem.class).kind()).isEqualTo(Problem.Kind.WARNING);
  }
}
