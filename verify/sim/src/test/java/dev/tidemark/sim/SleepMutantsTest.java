package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each takes one rule of sleeping and waking out, and a script of {@link SleepTest} must fail. */
class SleepMutantsTest {
  @TempDir Path folder;

  @Test
  void takingARewriteUnread() throws Exception {
    var mutant =
        new Mutant(
            folder,
            "planner/jobs/ReadBacks.java",
            "|| verified.contains(change.number())",
            "|| true");
    assertThat(mutant.run(Unread.class)).contains("unread rewrite");
  }

  @Test
  void rankingByTheLastUse() throws Exception {
    var mutant =
        new Mutant(
            folder,
            "planner/residency/Uses.java",
            "Math.max(previous, last - FORGOTTEN_MS)",
            "last");
    assertThat(mutant.run(Sweeps.class)).contains("but was");
  }

  @Test
  void lettingManyWakesDisplaceBusyCollections() throws Exception {
    var mutant =
        new Mutant(
            folder, "planner/residency/WakePlacement.java", "waits ? List.of() : first", "first");
    assertThat(mutant.run(Sweeps.class)).contains("but was");
  }

  @Test
  void lettingLaterWakesTakeTheRoomOfAnOlderOne() throws Exception {
    var mutant =
        new Mutant(
            folder, "planner/residency/WakePlacement.java", "(now.isEmpty() ? alone : now)", "now");
    assertThat(mutant.run(LargeWake.class)).contains("still waking");
  }

  @Test
  void keepingNoRoomForASleeperThatIsPastItsOwn() throws Exception {
    var mutant =
        new Mutant(
            folder, "planner/memory/WakeRoom.java", "STEPS_OF_DELETES = 3", "STEPS_OF_DELETES = 0");
    assertThat(mutant.run(PastItsRoom.class)).contains("not to be null");
  }

  @Test
  void offeringARouteBeforeTheWakeHasEnded() throws Exception {
    var mutant =
        new Mutant(folder, "planner/barrier/Barrier.java", "!collection.isWaking()", "true");
    assertThat(mutant.run(SlowWake.class)).contains("but was");
  }

  static final class Unread implements Supplier<String> {
    @Override
    public String get() {
      return Trials.of(new SleepTest(), SleepTest::anOutputThatTheStoreDidNotKeepReplacesNothing);
    }
  }

  static final class Sweeps implements Supplier<String> {
    @Override
    public String get() {
      return Trials.of(new SleepTest(), SleepTest::sweepsLeaveTheBusyCollectionsAwake);
    }
  }

  static final class LargeWake implements Supplier<String> {
    @Override
    public String get() {
      return Trials.of(new SleepTest(), SleepTest::aLargeWakeIsNotStarvedBySmallOnes);
    }
  }

  static final class PastItsRoom implements Supplier<String> {
    @Override
    public String get() {
      return Trials.of(
          new SleepTest(), SleepTest::aNewLeaderKeepsTheRoomOfASleeperThatDeletesHaveTakenPastIt);
    }
  }

  static final class SlowWake implements Supplier<String> {
    @Override
    public String get() {
      return Trials.of(
          new SleepTest(), SleepTest::searchesThatReachItsNodesDuringASlowWakeWaitForIt);
    }
  }
}
