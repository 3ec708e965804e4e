package dev.tidemark.coordinator.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.wire.Reach;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RejoinGuardTest {
  private final RejoinGuard gate = new RejoinGuard();

  private static MemberStatus at(long term, long entryTerm, long index) {
    var end = new LogEnd(entryTerm, index);
    return new MemberStatus(
        new Member("c", "localhost:1"),
        1,
        term,
        end,
        RejoinGuard.Stage.HELD,
        false,
        false,
        false,
        Set.of(),
        Set.of(),
        0,
        List.of(),
        false,
        new Fitness(0, 0, Reach.Count.NONE),
        SkipOrders.NONE);
  }

  @Test
  void refusesEverythingUntilItHasHeardFromEveryone() {
    gate.reached(new LogEnd(9, 99));
    assertThat(gate.mayFollow(9)).isFalse();
    assertThat(gate.mayVote(10, new LogEnd(9, 99))).isFalse();
    assertThat(gate.mayPreVote(new LogEnd(9, 99))).isFalse();
  }

  @Test
  void actsAsIfItHadTheHighestTermAndLog() {
    gate.heard(List.of(at(1, 1, 3), at(7, 4, 50), at(5, 5, 20)));
    assertThat(gate.mayFollow(6)).isFalse();
    assertThat(gate.mayFollow(7)).isTrue();
    assertThat(gate.mayVote(7, new LogEnd(5, 20))).isFalse();
    assertThat(gate.mayVote(8, new LogEnd(4, 50))).isFalse();
    assertThat(gate.mayVote(8, new LogEnd(5, 20))).isTrue();

    gate.reached(new LogEnd(5, 19));
    assertThat(gate.isOpen()).isFalse();
    gate.reached(new LogEnd(5, 20));
    assertThat(gate.isOpen()).isTrue();
    assertThat(gate.mayFollow(6)).isFalse();
    assertThat(gate.mayVote(7, new LogEnd(5, 20))).isFalse();
  }

  @Test
  void aLaterRoundLowersTheFloorsEntryButNeverItsTerm() {
    gate.heard(List.of(at(7, 5, 20)));
    gate.heard(List.of(at(6, 5, 18)));
    gate.heard(List.of(at(9, 9, 90)));
    assertThat(gate.mayVote(8, new LogEnd(5, 18))).isTrue();
    assertThat(gate.mayFollow(6)).isFalse();
  }
}
