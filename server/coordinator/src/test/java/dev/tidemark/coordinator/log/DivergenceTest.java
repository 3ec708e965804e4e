package dev.tidemark.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.known.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Members whose replicas differ, though their logs agree and each directory looks sound. */
class DivergenceTest {
  @TempDir Path dir;

  /** The members cannot tell these cases apart, so none may choose. */
  @ParameterizedTest(name = "elected: {0}, and c2 is {1}")
  @CsvSource({"c1, right", "c2, right", "c1, wrong"})
  void whatRelease4LeftDifferentIsNotServedUntilAnOperatorChooses(String elected, String second)
      throws IOException {
    try (var group = ofRelease4("wrong", second, "right")) {
      group.onlyCandidate = elected;
      startEach(group);
      assertDisputed(group, "even a majority", "c1", "c2", "c3");
      assertThat(group.get("c3").log.status().forcedAtMs()).as("a break").isPositive();

      group.onlyCandidate = null;
      group.confirmed.add("right");
      if (second.equals("right")) {
        group.stop("c1");
        group.wipe("c1");
        group.startAll().assertNothingLost();
      } else {
        group.stopAll();
        group.wipe("c1");
        group.wipe("c2");
        group.startAllWithOperator().assertNothingLost();
      }
    }
  }

  @Test
  void aLaggardThatRelease4LeftHoldsUpNoUpgrade() throws IOException {
    try (var group = ofRelease4("right", "right", "earlier")) {
      leaveBehind(group, "c3");
      group.confirmed.add("right");
      group.startAll().assertNothingLost();
    }
  }

  @Test
  @KnownBug(
      id = "LOG-27",
      fails = "the history that is served",
      limit = "coordinators.md#when-catalogs-differ")
  void aHistoryThatRelease4SpreadToAllButALaggardIsNotServed() throws IOException {
    try (var group = ofRelease4("wrong", "wrong", "right")) {
      leaveBehind(group, "c3");
      group.onlyCandidate = "c1";
      startEach(group);

      TestGroup.Running leader = group.get(group.leader());
      assertThat(leader.ledger.entries()).as("the history that is served").contains("right");
    }
  }

  @Test
  void withNoMajorityNobodyServesUntilAnOperatorChooses() throws IOException {
    try (var group = ofRelease4("one", "two", "three")) {
      startEach(group);
      assertDisputed(group, "no majority", "c1", "c2", "c3");

      group.stopAll();
      group.wipe("c1");
      group.wipe("c3");
      group.confirmed.add("two");
      group.startAllWithOperator().assertNothingLost();
    }
  }

  @Test
  void aLeaderDoesNotWinItsMajorityBySendingALaggardItsSnapshot() throws IOException {
    try (var group = ofRelease4("wrong", "right", "right")) {
      leaveBehind(group, "c3");
      group.onlyCandidate = "c1";
      startEach(group);
      assertDisputed(group, "no majority", "c1", "c2");
      assertThat(group.get("c3").ledger.entries()).containsExactly("right");
    }
  }

  @ParameterizedTest(name = "it leads: {0}")
  @ValueSource(booleans = {false, true})
  void aMemberThatAppliesAnEntryDifferentlyIsRepaired(boolean leads) throws IOException {
    try (var group = new TestGroup(dir, 3, 5).startAll()) {
      group.assertNothingLost();
      String leader = group.leader();
      TestGroup.Running odd = group.get(leads ? leader : group.others(leader).getFirst());
      odd.ledger.rejects = true;
      TestGroup.until(
          "it stops",
          () -> {
            group.leading().ifPresent(member -> group.tryWrite(member, ""));
            return odd.failure.isDone();
          });
      assertThat(odd.failure.join()).hasMessageContaining("who are a majority");
      ReplicatedLog other = group.get(group.others(odd.member.id()).getFirst()).log;
      TestGroup.until("a break", () -> other.status().forcedAtMs() > 0);
      group.stop(odd.member.id());
      group.startAll().assertNothingLost();
      assertThat(group.get(odd.member.id()).log.warning().orElseThrow()).contains("set-aside");
    }
  }

  @Test
  @KnownBug(id = "LOG-36", fails = "what the leader acknowledged")
  void whatALeaderAcknowledgedSurvivesThoughTheMajorityAppliedItDifferently() throws IOException {
    try (var group = new TestGroup(dir, 3, 5).startAll()) {
      group.assertNothingLost();
      TestGroup.Running leader = group.get(group.leader());
      List<TestGroup.Running> others =
          group.others(leader.member.id()).stream().map(group::get).toList();
      others.forEach(each -> each.ledger.rejects = true);
      var _ = group.tryWrite(leader, "");
      TestGroup.until("it stops", leader.failure::isDone);

      assertThat(others.getFirst().ledger.entries())
          .as("what the leader acknowledged")
          .containsAll(group.confirmed);
    }
  }

  private static void leaveBehind(TestGroup group, String id) throws IOException {
    Path snapshot = group.files(id, "snapshot.").getFirst();
    Files.move(
        snapshot,
        snapshot.resolveSibling(snapshot.getFileName().toString().replace("_1000", "_900")));
  }

  private static void assertDisputed(TestGroup group, String why, String... ids) {
    for (String id : ids) {
      ReplicatedLog log = group.get(id).log;
      TestGroup.until(
          id + " says why",
          () -> {
            assertThat(group.leading()).as("a member that serves").isEmpty();
            return log.warning().orElse("").contains(why);
          });
      assertThat(log.isReady()).isFalse();
    }
    group.assertNobodyLeads();
    assertThat(group.ids()).noneMatch(id -> group.get(id).failure.isDone());
  }

  private static void startEach(TestGroup group) throws IOException {
    for (String id : group.ids()) {
      group.start(id);
    }
  }

  /** A stopped group whose snapshots have no digest, are at one index, and hold these. */
  private TestGroup ofRelease4(String... ledgers) throws IOException {
    var group = new TestGroup(dir, ledgers.length, 1_000).startAll();
    group.stopAll();
    for (int i = 0; i < ledgers.length; i++) {
      String id = group.ids().get(i);
      Files.write(
          group.files(id, "sm").getFirst().resolve("snapshot.100_1000"),
          Puppets.snapshotOf(List.of(ledgers[i])));
      Files.writeString(
          group.files(id, "current").getFirst().resolve("raft-meta"), "term=100\nvotedFor=\n");
      Damage.asOfRelease4(group, id);
    }
    return group;
  }
}
