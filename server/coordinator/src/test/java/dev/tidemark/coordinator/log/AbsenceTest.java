package dev.tidemark.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.group.Attendance;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A member that stays away is voted out, so that the others can restart without it. */
class AbsenceTest {
  @TempDir Path dir;

  @ParameterizedTest(name = "{1} of {0} dead")
  @CsvSource({"3, 1", "5, 1", "5, 2"})
  void theOthersRestartInTurnEvenOnOldDisks(int size, int dead) throws IOException {
    try (var group = new TestGroup(dir, size, 5).startAll()) {
      List<String> gone = group.ids().subList(0, dead);
      List<String> rest = group.ids().subList(dead, size);
      String forgetful = rest.getLast();
      group.write(3);
      group.stop(forgetful);
      group.saveDisk(forgetful);
      group.startAll();
      for (String id : gone) {
        group.stop(id);
      }
      group.awaitAbsent(gone.toArray(String[]::new));
      group.storeAnswers = false;
      group.write(30, "x".repeat(1_000)); // The absence passes into a snapshot.
      for (String id : rest) {
        group.stop(id);
        if (id.equals(forgetful)) {
          group.rollBack(id);
        }
        group.start(id);
        TestGroup.until(id + " is ready", group.get(id).log::isReady);
        group.write(3);
        group.awaitAbsent(gone.toArray(String[]::new));
      }
      group.startAll().assertNothingLost();
    }
  }

  @Test
  void anAttendanceThatWasJudgedInAnEarlierTermIsNotLogged() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      String leader = group.leader();
      ReplicatedLog log = group.get(leader).log;
      long earlier = log.electedTerm();
      group.onlyCandidate = leader;
      group.faults(leader, Set.of("*"), Set.of("*"));
      TestGroup.until("it steps down", () -> log.electedTerm() == 0);
      group.faults(leader, Set.of(), Set.of());
      TestGroup.until("it leads again", () -> log.electedTerm() > earlier);

      var stale = new Attendance(Set.of(group.others(leader).getFirst()), Set.of());
      assertThat(log.append(stale, earlier).join()).as("logged").isFalse();
    }
  }

  @Test
  void aMemberThatIsReadyCanVouchForTheAbsentOne() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.stop("c3");
      group.awaitAbsent("c3");

      for (String id : List.of("c1", "c2", "c1")) {
        group.stop(id);
        group.start(id);
        group.others("c3").forEach(each -> group.slowDisk(each, 100));
        TestGroup.until(id + " is ready", group.get(id).log::isReady);
        assertThat(group.get(id).log.status().absent()).containsExactly("c3");
      }
      group.assertNothingLost();
    }
  }

  @Test
  void twoOldDisksCannotVouchForAnAbsenceThatHasEnded() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      group.stop("c3");
      group.awaitAbsent("c3");
      for (String id : group.others("c3")) {
        group.stop(id);
        group.saveDisk(id);
        group.start(id);
        group.write(3);
        group.awaitAbsent("c3");
      }
      group.startAll().assertNothingLost();
      group.stopAll();
      for (String id : group.others("c3")) {
        group.rollBack(id);
        group.start(id);
      }
      group.assertNobodyLeads();
      assertThat(group.condition("c1")).contains("held", "c3=");
      group.startAll().assertNothingLost();
    }
  }

  /** The member that is cut off would go on vouching, and an old disk would believe it. */
  @Test
  void anAbsentMemberIsNotCalledBackBehindAnothersBack() throws IOException {
    try (var group = new TestGroup(dir, 3, 1_000).startAll()) {
      String away = group.others(group.leader()).getFirst();
      group.faults(away, Set.of("*"), Set.of("*"));
      group.awaitAbsent(away);
      String cutOff = group.others(away).getFirst();
      long end = group.get(away).log.status().logEnd().index();
      group.faults(cutOff, Set.of("*"), Set.of("*"));
      group.faults(away, Set.of(), Set.of());
      TestGroup.until("the leader gives up", () -> group.leading().isEmpty());
      group.assertNobodyLeads();
      assertThat(group.get(away).log.status().logEnd().index()).isEqualTo(end);

      group.faults(cutOff, Set.of(), Set.of());
      group.assertNothingLost();
      group.stop(cutOff);
      group.assertNothingLost();
    }
  }
}
