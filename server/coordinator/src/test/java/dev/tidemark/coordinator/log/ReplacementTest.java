package dev.tidemark.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.group.LogEnd;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.coordinator.group.Roster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplacementTest {
  private static final Member NEW = new Member("c3", "localhost:33");

  @TempDir Path dir;

  /** Starts the new member on an empty disk. The others keep the list that they started with. */
  private static void startNew(TestGroup group) throws IOException {
    Member old = group.members.put("c3", NEW);
    group.wipe("c3");
    group.start("c3");
    group.members.put("c3", old);
  }

  @Test
  void aDeadMemberIsReplacedAndCannotComeBack() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.write(5);
      assertThatThrownBy(() -> group.replace(NEW, true)).hasMessageContaining("still answers");
      group.stop("c3");
      group.saveDisk("c3");
      assertThatThrownBy(() -> group.replace(new Member("c9", "localhost:9"), false))
          .hasMessageContaining("no member is called c9");
      assertThatThrownBy(() -> group.replace(new Member("c3", "localhost:2"), false))
          .hasMessageContaining("another member");

      assertThat(group.replace(NEW, false).told()).containsExactly("c1", "c2");
      startNew(group);
      group.startAll().assertNothingLost();

      group.stop("c1");
      group.wipe("c1");
      group.startAll().assertNothingLost();

      group.stop("c3");
      group.rollBack("c3");
      group.start("c3");
      TestGroup.until("the old one stops", group.get("c3").failure::isDone);
      assertThat(group.get("c3").failure.join()).hasMessageContainingAll("replaced", NEW.address());
      assertThat(group.get("c3").log.status().caughtUp()).isFalse();
    }
  }

  @Test
  void whileTheGateHoldsASurvivorItTakesForce() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.write(5);
      group.stop("c3");
      group.stop("c2");
      group.start("c2");
      assertThatThrownBy(() -> group.replace(NEW, false))
          .hasMessageContaining("c2 is restarted or down")
          .hasMessageContaining("may be lost");

      group.replace(NEW, true);
      startNew(group);
      group.startAll().assertNothingLost();
    }
  }

  @ParameterizedTest(name = "both restarted: {0}")
  @ValueSource(booleans = {false, true})
  void forceAloneLetsTheSurvivorsGoOn(boolean both) throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.write(5);
      group.stop("c3");
      for (String id : both ? List.of("c2", "c1") : List.of("c2")) {
        group.stop(id);
        group.start(id);
      }
      group.replace(NEW, true);
      group.assertNothingLost();
      startNew(group);
      group.startAll().assertNothingLost();
    }
  }

  @Test
  void aForceFromBeforeARestartDoesWithoutNoSilentMember() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.write(1);
      group.stopAll();
      group.start("c1");
      group.replace(group.members.get("c3"), true);
      group.start("c2");
      group.assertNobodyLeads();
      group.startAll().assertNothingLost();
      assertThat(group.get("c1").log.status().forcedAtMs()).isZero();
    }
  }

  @Test
  void aReplacedMemberAndTwoDisksFromBeforeItsReplacementAreNoGroup() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.write(3);
      group.stopAll();
      for (String id : group.ids()) {
        group.saveDisk(id);
      }
      group.startAll().stop("c3");
      group.replace(NEW, false);
      startNew(group);
      group.startAll().assertNothingLost();
      group.stopAll();
      Files.move(group.disk("c3"), dir.resolve("new"));

      group.storeAnswers = false;
      for (String id : group.ids()) {
        group.rollBack(id);
        group.start(id);
      }
      group.assertNobodyLeads();
      assertThat(group.condition("c1")).contains("looked in the store");
      group.storeAnswers = true;
      TestGroup.until("the old one stops", group.get("c3").failure::isDone);
      group.assertNobodyLeads();
      assertThat(group.condition("c1")).contains(NEW.toString());

      group.stop("c3");
      Files.move(group.disk("c3"), dir.resolve("old"));
      Files.move(dir.resolve("new"), group.disk("c3"));
      group.members.put("c3", NEW);
      group.startAll().assertNothingLost();
    }
  }

  @Test
  void aReplacementHoldsNothingUntilTheStoreKnowsOfIt() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.write(1);
      group.stop("c3");
      group.storeAnswers = false;
      group.replace(NEW, false);
      startNew(group);
      TestGroup.until("it says why", group.get("c3").log.poller()::awaitsWitness);
      group.write(3);
      assertThat(group.get("c3").log.status().logEnd()).isEqualTo(LogEnd.EMPTY);
      group.storeAnswers = true;
      group.startAll().assertNothingLost();
    }
  }

  @Test
  void anEmptyDirectoryAtADeadMembersAddressTakesTheSameForce() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      String dead = group.leader();
      String old = group.others(dead).getFirst();
      String behind = group.others(dead).getLast();
      group.write(1);
      group.stop(old);
      group.saveDisk(old);
      group.startAll().faults(behind, Set.of("*"), Set.of("*"));
      group.write(3); // Only the dead member's own disk will still hold these.
      group.stop(dead);
      group.saveDisk(dead);
      group.stop(old);
      group.rollBack(old);
      group.start(old);
      group.faults(behind, Set.of(), Set.of());

      group.wipe(dead);
      for (int start = 0; start < 2; start++) {
        group.start(dead);
        group.assertNobodyLeads();
        Member member = group.members.get(dead);
        assertThat(group.condition(old)).contains("replace-member " + member + " --force");
        assertThatThrownBy(() -> group.replace(member, false)).hasMessageContaining("may be lost");
        group.stop(dead);
      }
      group.rollBack(dead);
      group.startAll().assertNothingLost();
    }
  }

  @Test
  void aDiskThatWasGivenUpAndReturnsUndoesNothingThatWasSavedSince() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.assertNothingLost();
      group.stop("c3");
      group.awaitAbsent("c3");
      List<String> shared = List.copyOf(group.confirmed);
      for (int election = 0; election < 3; election++) {
        String leader = group.leader();
        group.stop(leader);
        group.start(leader);
        TestGroup.until(leader + " is ready", group.get(leader).log::isReady);
        group.write(1); // In a term that only these two disks know of.
      }
      group.stopAll();
      group.saveDisk("c1");
      group.wipe("c1");
      group.wipe("c2");
      group.confirmed.retainAll(shared);
      group.startAllWithOperator().write(3);

      group.stopAll();
      group.rollBack("c1");
      group.startAll().assertNothingLost();
    }
  }

  @Test
  void aGroupThatAnEarlierReleaseForcedLeapsAtTheUpgrade() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.write(1);
      group.stopAll();
      long forcedAtMs =
          new Roster(group.disk("c1").resolve("roster"), "c1", List.copyOf(group.members.values()))
              .forceNow();

      group.startAll().assertNothingLost();
      assertThat(group.get("c2").log.status().logEnd().term()).isGreaterThan(forcedAtMs);
    }
  }

  @Test
  void everyMemberSavesThatTheGroupWentOnWithoutADiskThatItNeeded() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.write(3);
      group.stop("c3");
      group.wipe("c3");
      group.startAll();
      assertThat(group.get("c3").log.status().forcedAtMs()).isZero();

      group.stopAll();
      for (String id : group.others("c1")) {
        group.wipe(id);
      }
      group.startAllWithOperator().stopAll();

      for (String id : group.ids()) {
        group.start(id);
        assertThat(group.get(id).log.status().forcedAtMs()).isPositive();
        group.stop(id);
      }
    }
  }
}
