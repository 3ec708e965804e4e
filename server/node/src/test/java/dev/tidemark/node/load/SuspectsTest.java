package dev.tidemark.node.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.RawJson;
import dev.tidemark.known.KnownBug;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.node.load.Suspects.Beside;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SuspectsTest {
  private static final Suspects.Query QUERY =
      new Suspects.Query(1, List.of(0), new RawJson("\"sum\"".getBytes(UTF_8)));

  private long nowMs;
  private final Suspects suspects = new Suspects("sales", () -> nowMs);

  @Test
  void aQueryThatWasOpenAtAnEndRunsAloneUntilItIsAnswered() {
    suspects.wasOpenAtTheEnd(QUERY, Beside.ANYTHING);
    suspects.wasOpenAtTheEnd(QUERY, Beside.ANYTHING);
    assertThat(suspects.isSuspect(QUERY)).as("two callers of it, and one end").isTrue();

    suspects.answered(QUERY);
    assertThat(suspects.isSuspect(QUERY)).isFalse();
  }

  @Test
  void onlyOneThatHasCrashedTwoNodesEnginesIsRefusedByAThird() {
    suspects.wasOpenAtTheEnd(QUERY, Beside.ANYTHING);
    assertThat(suspects.wasOpenAtTheEnd(QUERY, Beside.NOTHING))
        .as("this node may be at fault")
        .isZero();

    var second = new Suspects("sales", () -> nowMs);
    second.heard(QUERY, 0);
    assertThat(second.isSuspect(QUERY)).isTrue();
    var third = new Suspects("sales", () -> nowMs);
    third.heard(QUERY, second.wasOpenAtTheEnd(QUERY, Beside.NOTHING));
    third.heard(QUERY, 0);
    assertThatThrownBy(() -> third.isSuspect(QUERY)).hasMessageContaining("has ended the engine");
  }

  /** A hang outlasts its caller's patience, so the call reaches every copy before any is ended. */
  @Test
  @KnownBug(id = "ENGINE-4", fails = "engines that it ended")
  void aQueryThatHangsAndIsRetriedEndsEachCopyOnceAndOneMore() {
    List<Suspects> copies = Stream.generate(() -> new Suspects("sales", () -> 0)).limit(3).toList();
    int ends = 0;
    for (int retry = 0; retry < 3; retry++) {
      var hung = new LinkedHashMap<Suspects, Beside>();
      for (Suspects copy : copies) {
        if (!copy.isBanned(QUERY)) {
          hung.put(copy, copy.isSuspect(QUERY) ? Beside.NOTHING : Beside.ANYTHING);
        }
      }
      hung.forEach(
          (copy, beside) -> {
            long banMs = copy.wasOpenAtTheEnd(QUERY, beside);
            copies.stream().filter(it -> !it.equals(copy)).forEach(it -> it.heard(QUERY, banMs));
          });
      ends += hung.size();
    }

    assertThat(ends).as("engines that it ended").isLessThanOrEqualTo(copies.size() + 1);
  }

  @Test
  void oneThatEndsTheEngineAloneIsRefusedForATimeThatDoubles() {
    suspects.wasOpenAtTheEnd(QUERY, Beside.ANYTHING);
    for (long banMs : List.of(Suspects.FIRST_BAN_MS, 2 * Suspects.FIRST_BAN_MS)) {
      suspects.wasOpenAtTheEnd(QUERY, Beside.NOTHING);
      nowMs += banMs - 1;
      assertThatThrownBy(() -> suspects.isSuspect(QUERY))
          .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
          .hasMessageContaining("has ended the engine sales");
      nowMs++;
      assertThat(suspects.isSuspect(QUERY)).isTrue();
    }
  }

  @Test
  void anOpenThatLaterSealsHaveJoinedIsTheSameCall() {
    suspects.wasOpenAtTheEnd(toOpen("bad"), Beside.ANYTHING);
    assertThat(suspects.isSuspect(toOpen("bad", "second"))).isTrue();
    suspects.wasOpenAtTheEnd(toOpen("bad", "second"), Beside.NOTHING);

    nowMs += Suspects.FIRST_BAN_MS - 1;
    assertThatThrownBy(() -> suspects.isSuspect(toOpen("bad", "second", "third")))
        .hasMessageContaining("60 s");
    assertThat(suspects.isSuspect(toOpen("second", "third"))).isFalse();
    nowMs++;
    suspects.wasOpenAtTheEnd(toOpen("bad", "second", "third"), Beside.NOTHING);
    assertThatThrownBy(() -> suspects.isSuspect(toOpen("bad", "second", "third", "fourth")))
        .hasMessageContaining("120 s");

    suspects.answered(toOpen("bad", "second", "third", "fourth"));
    assertThat(suspects.isSuspect(toOpen("bad"))).isFalse();
  }

  private static Suspects.Query toOpen(String... objects) {
    return Suspects.Query.toOpen(1, Set.of(objects));
  }
}
