package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/**
 * Shows that the simulator catches the removal of each rule of the barrier, and that each naive
 * policy fails a scenario that Tidemark passes. A change to a line named here needs the same change
 * in its test.
 */
@EnabledIfEnvironmentVariable(named = "TIDEMARK_TEST_MUTANTS", matches = ".+")
class MutantsTest {
  private static final String BARRIER = "planner/barrier/Barrier.java";
  private static final String PROMOTION = "planner/promotion/Promotion.java";
  private static final String EACH_PIN = "for (Pin pin : pins) {";

  @TempDir Path folder;
  private String test;

  @BeforeEach
  void name(TestInfo info) {
    test = info.getDisplayName();
  }

  /** The barrier, retaining what {@code edit} makes of the set {@code retained}. */
  private Mutant retaining(String edit) throws IOException {
    return new Mutant(
        folder,
        BARRIER,
        EACH_PIN,
        "var retained = new HashSet<>(pins); " + edit + " for (Pin pin : retained) {");
  }

  private void assertFails(String outcome, String how) {
    if (Boolean.getBoolean("sim.figures")) {
      System.out.println(test + ": " + outcome);
    }
    assertThat(outcome).contains(how);
  }

  @Test
  void promotingBeforeEveryShardHasNext() throws Exception {
    var mutant =
        new Mutant(folder, PROMOTION, "!collection.isCoveredBy(copies)", "copies.isEmpty()");
    assertFails(mutant.run(Trials.RandomSeeds.class), "EARLY_PROMOTION");
  }

  @Test
  void neverFlushingAQuietTail() throws Exception {
    var mutant =
        new Mutant(
            folder,
            "planner/jobs/Flushes.java",
            "collection.now() - oldestAt >= MAX_AGE_MS",
            "false");
    assertFails(mutant.run(Trials.TailSeeds.class), "to flush its tail");
  }

  @Test
  void answeringFromAShorterTail() throws Exception {
    var mutant = new Mutant(folder, "keeper/TailBuffer.java", " || length > now.readable", "");
    assertFails(mutant.run(Trials.TailSeeds.class), "WRONG_ANSWER");
  }

  @Test
  void answeringFromALongerTail() throws Exception {
    var mutant =
        new Mutant(folder, "keeper/TailBuffer.java", "Math.min(length, now.last)", "now.last");
    assertFails(mutant.run(Trials.TailSeeds.class), "WRONG_ANSWER");
  }

  @Test
  void notRetainingWhatEntriesPin() throws Exception {
    var mutant = new Mutant(folder, BARRIER, "holding.pins());", "List.of());");
    assertFails(mutant.run(Trials.RandomSeeds.class), "BARRIER");
  }

  @Test
  void notRetainingAnOfferThatIsNotYetAcknowledged() throws Exception {
    var mutant =
        retaining(
            "retained.clear(); for (ReplicaState entry : collection.replicas()) { var its = pinsOf(entry); if (hasOpenOffer(entry)) its.removeLast(); retained.addAll(its); }");
    assertFails(mutant.run(Trials.RandomSeeds.class), "BARRIER");
  }

  @Test
  void retiringAfterAFailoverBeforeEntriesHaveReported() throws Exception {
    var mutant =
        new Mutant(folder, BARRIER, "version.number() <= state.current().number()", "false");
    assertFails(mutant.run(Trials.RandomSeeds.class), "BARRIER");
  }

  @Test
  void obeyingAnEarlierTerm() throws Exception {
    String hear = "leading(from, command.session().term());";
    var mutant =
        new Mutant(
            folder,
            "keeper/Conversation.java",
            hear,
            hear + "if (command.session().term() < term) return true;");
    assertFails(mutant.run(Trials.LateOffer.class), "BARRIER");
  }

  /** A followed patch is then carried out without its row, and so does nothing. */
  @Test
  void convertingFollowedWritesAsIfTheyWereAllTheRows() throws Exception {
    var mutant =
        new Mutant(folder, "planner/jobs/Conversions.java", "inputs, whole,", "inputs, true,");
    assertFails(mutant.run(Trials.PatchSeeds.class), "lacks the rows of its seals");
  }

  /** Only runs with patches or revisions reach the changed case. */
  @Test
  void settlingPatchesWithoutTheRowsThatTheyChange() throws Exception {
    var mutant =
        new Mutant(
            folder,
            "planner/compaction/Surveyor.java",
            "!ids.contains(piece.id())",
            "!ids.contains(piece.id()) && run.inputs().stream().noneMatch(input -> input.content().editCount() > 0 && input.content().deleteCount() == 0)");
    assertFails(mutant.run(Trials.PatchSeeds.class), "lacks the rows of its seals");
  }

  @Test
  void replacingNextByTimer() throws Exception {
    String start = "void promote(LongConsumer served) {";
    var mutant =
        new Mutant(
            folder,
            PROMOTION,
            start,
            start + "if (collection.now() - chosenAt >= 60_000) abandon(List.of());",
            "LARGE_SEAL_BYTES = 1 << 20",
            "LARGE_SEAL_BYTES = Long.MAX_VALUE");
    assertFails(mutant.run(Trials.Churn.class), "to be less than: 100000");
  }

  @Test
  void freeingWhatIsInNeitherTarget() throws Exception {
    var mutant = retaining("retained.clear();");
    assertFails(mutant.run(Trials.Wave.class), "BARRIER");
  }

  @Test
  void freeingOnCommandWithoutCountingSearches() throws Exception {
    var mutant =
        new Mutant(folder, "keeper/Snapshots.java", "snapshot.release();", "dispose(snapshot);");
    assertFails(mutant.run(Trials.RandomSeeds.class), "FREED_IN_USE");
  }

  @Test
  void retainingEverything() throws Exception {
    var mutant =
        retaining(
            "if (collection.state().counters().rewrite() > 0) collection.state().superseded().forEach(old -> retained.add(new Pin(0, old.number())));");
    assertFails(mutant.run(Trials.Wave.class), "DEADLINE: waited 180000 ms for the wave");
  }

  @Test
  void savingWhatCannotLoad() throws Exception {
    assertFails(neverRefusing().run(Trials.Overfilled.class), "no copy of shards");
  }

  @Test
  void savingWhatCannotWake() throws Exception {
    assertFails(neverRefusing().run(Trials.OverfilledSleeper.class), "cannot wake");
  }

  private Mutant neverRefusing() throws IOException {
    String start = "List<Lack> lacks(Growth growth) {";
    return new Mutant(
        folder, "planner/memory/RoomCheck.java", start, start + "if (true) return List.of();");
  }

  @Test
  void takingAFailedFreeForDone() throws Exception {
    var mutant =
        new Mutant(
            folder,
            "keeper/ViewKeeper.java",
            "ledger.freeFailed(object);",
            "ledger.freed(object);");
    assertFails(mutant.run(Trials.FailingFrees.class), "BUDGET");
  }

  /** The drop of a segment's old index has the slot, so its new index cannot load until then. */
  @Test
  void oneTaskSlotASegment() {
    var script =
        new IndexSwapTest() {
          @Override
          void cluster(int nodes, long budgetBytes) {
            super.cluster(nodes, budgetBytes);
            for (SimNode node : sim.nodes) {
              node.hangsOn = object -> object.offset() == 0 && sim.engine.indexedBy(object) != null;
            }
          }
        };
    assertFails(
        Trials.of(script, IndexSwapTest::aRebuildIsNotFinishedUntilEveryOldIndexIsReallyGone),
        "DEADLINE: waited 10000 ms for the swaps");
  }
}
