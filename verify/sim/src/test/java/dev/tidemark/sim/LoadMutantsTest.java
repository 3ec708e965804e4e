package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Shows that loaded runs catch the removal of rules that keep promise 5 under load. */
@EnabledIfEnvironmentVariable(named = "TIDEMARK_TEST_MUTANTS", matches = ".+")
class LoadMutantsTest {
  @TempDir Path folder;

  private static void assertFails(String outcome, String... how) {
    if (Boolean.getBoolean("sim.figures")) {
      System.out.println(List.of(how) + ": " + outcome);
    }
    assertThat(outcome).contains(how);
  }

  @Test
  void throwingAwayAnOpenThatTheVersionHasPassed() throws Exception {
    var mutant =
        new Mutant(
            folder,
            "keeper/Snapshots.java",
            "later(snapshot, null, replica.reached)",
            "null",
            "replica.isClose(nowMs)",
            "false");
    assertFails(mutant.run(Trials.RestartUnderLoad.class), "DEADLINE", "to catch up under load");
  }

  @Test
  void leavingALargeTailUntilItIsOld() throws Exception {
    var mutant = new Mutant(folder, "planner/jobs/Flushes.java", "return rows > 0 ||", "return");
    assertFails(mutant.run(Trials.TailSeeds.class), "DEADLINE", "to flush a tail that is due");
  }

  /** A write is admitted into the room of the extra copies, and then never gets it. */
  @Test
  void keepingHotCopiesThatAreInTheWay() throws Exception {
    var mutant =
        new Mutant(
            folder,
            "planner/memory/ReplicaAdmission.java",
            "if (isInTheWay(replica)) {",
            "if (false) {");
    assertThat(mutant.run(Trials.WriteBesideHeat.class)).containsPattern("DEADLINE.* to be served");
  }

  @Test
  void puttingSecondCopiesBeforeFirstOnes() throws Exception {
    var mutant =
        new Mutant(
            folder,
            "planner/placement/MoveRules.java",
            "!from.view().cornered() && !collection.isCrampedOn(from)",
            "true");
    assertFails(mutant.run(Trials.RoomForOneCopy.class), "DEADLINE", "one copy of every shard");
  }

  @Test
  void givingJobsToASickWorker() throws Exception {
    var mutant =
        new Mutant(
            folder,
            "planner/jobs/Workers.java",
            "SICK_AFTER = 2",
            "SICK_AFTER = Integer.MAX_VALUE");
    assertFails(mutant.run(Trials.SickWorker.class), "DEADLINE");
  }
}
