package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.core.catalog.collection.Checkpoint;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.status.State;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What cannot be made again is in every cut of a collection, and only a user gives it up. */
class HistoryTest {
  private final Rig rig = new Rig();
  private FakeNode node;
  private int calls;

  @BeforeEach
  void oneSegment() {
    rig.addNodes(1, 100_000 * MB);
    node = rig.nodes.get("n1");
    rig.create("shop", 1, 1);
    rig.write("shop", MB);
  }

  /** Saves a compaction of the first segment, whose file is lost or not. */
  private Content compact(boolean external, boolean lost) {
    Content output = rig.content("shop", ShardSet.of(0), 100, MB);
    if (lost) {
      node.lost.add(output.rows());
    }
    Piece input = rig.state("shop").current().pieces().getFirst();
    var change =
        new Change.Compact(
            List.of(new Change.Input(input.id(), input.shards())), List.of(output), false);
    rig.call(new Call.Submit("shop", rig.state("shop").spec().id(), List.of(), change, external));
    return output;
  }

  private <R> R guarded(Call<R> call) {
    return rig.call(new Call.Guarded<>(call, "key" + ++calls, rig.log.token()));
  }

  private void checkpoint(String collection, String name) {
    guarded(new Call.SetCheckpoint(collection, name, true));
  }

  private List<Content> served(String name) {
    return rig.state(name).current().pieces().stream().map(Piece::content).toList();
  }

  @Test
  void aPipelinesCompactionWaitsForItsFileAndSaysSo() {
    Content output = compact(true, true);
    rig.pass(60_000);
    assertThat(rig.status("shop").state()).isEqualTo(State.BLOCKED);
    assertThat(rig.status("shop").waits().toString()).contains("in place of change");
    rig.write("shop", MB);
    assertThat(served("shop")).hasSize(2).doesNotContain(output);

    node.lost.clear();
    rig.report(node);
    assertThat(served("shop")).hasSize(2).contains(output);
  }

  @Test
  void theClustersOwnCompactionIsGivenUpWithItsFile() {
    compact(false, true);
    assertThat(rig.state("shop").waiting()).isEmpty();
  }

  @Test
  void aPipelineCanReplaceAChangeOnlyOnceItIsBlockedForALostFile() {
    compact(true, true);
    assertThatThrownBy(() -> compact(true, false)).hasMessageContaining("is being replaced");
    rig.pass(3_000);
    Content second = compact(true, false);
    assertThat(served("shop")).containsExactly(second);
    assertThat(rig.state("shop").waiting()).isEmpty();
  }

  /** Once the lost change is discarded, its files are deleted whenever a worker gets to it. */
  @Test
  void aReplacementCannotReuseAFileOfTheLostChange() {
    Content lost = compact(true, true);
    rig.pass(3_000);
    Content fresh = rig.content("shop", ShardSet.of(0), 100, MB);
    Piece input = rig.state("shop").current().pieces().getFirst();
    var change =
        new Change.Compact(
            List.of(new Change.Input(input.id(), input.shards())), List.of(fresh, lost), false);
    var again =
        Call.Submit.of(
            rig.state("shop").spec(), List.of(new Call.Write("again", 0, null)), change, true);

    assertThatThrownBy(() -> rig.call(again)).hasMessageContaining("submitted already");
    assertThat(rig.state("shop").waiting()).hasSize(1);
    compact(true, false);
    assertThatThrownBy(() -> rig.call(again)).hasMessageContaining("submitted already");
  }

  @Test
  void aPipelinesWaitingCompactionIsInCheckpointsDraftsAndBackups() {
    Content output = compact(true, true);
    checkpoint("shop", "good");
    guarded(new Call.CreateDraft("shop", "shop/copy", null, true, false));

    assertThat(rig.state("shop").checkpoint("good").orElseThrow().rows().pieces())
        .extracting(Piece::content)
        .containsExactly(output);
    assertThat(served("shop/copy")).containsExactly(output);
    assertThat(Restore.essence(rig.state("shop")).waiting())
        .hasExactlyElementsOfTypes(Waiting.Compaction.class);
  }

  /** Leaves one logged segment of a megabyte that no earlier checkpoint has. */
  private void logAfresh() {
    rig.rewrite("shop");
    rig.call(rig.submit("shop", rig.loggedSeal("shop", 0, (int) MB)));
  }

  /** Rolls back until that is refused, and requires that every checkpoint stays. */
  private int fillTheRoom(Runnable change, String refusal) {
    for (int kept = 1; ; kept++) {
      change.run();
      assertThat(rig.state("shop").checkpoints()).as("the checkpoints that are kept").hasSize(kept);
      long saved = rig.state("shop").counters().change();
      Throwable refused = catchThrowable(() -> guarded(new Call.Rollback("shop", "first")));
      if (refused != null) {
        assertThat(refused).hasMessageContaining(refusal);
        assertThat(rig.state("shop").counters().change()).isEqualTo(saved);
        return kept;
      }
    }
  }

  @Test
  void pastTheirNumberNoAutomaticCheckpointEndsEarlyAndTheCureWorks() {
    checkpoint("shop", "first");
    rig.checks = false;
    assertThat(fillTheRoom(() -> {}, "tidemark checkpoint shop before-2 --delete"))
        .isEqualTo(1_501);

    guarded(new Call.SetCheckpoint("shop", "before-2", false));
    guarded(new Call.Rollback("shop", "first"));
  }

  @Test
  void theCureForARefusedRollbackSparesItsTargetAndEndsInTheRollback() {
    checkpoint("shop", "first");
    fillTheRoom(this::logAfresh, "a larger heap");
    List<String> names = rig.state("shop").checkpoints().stream().map(Checkpoint::name).toList();
    var undo = new Call.Rollback("shop", names.get(1));
    assertThatThrownBy(() -> guarded(undo))
        .hasMessageContaining("shop " + names.get(2) + " --delete");

    guarded(new Call.SetCheckpoint("shop", names.get(2), false));
    guarded(new Call.SetCheckpoint("shop", names.get(3), false));
    guarded(undo);
  }

  @Test
  void checkpointsOfTheSameRowsAreChargedOnce() {
    for (String name : List.of("a", "b", "c")) {
      rig.create(name, 1, 1);
      rig.call(rig.submit(name, rig.loggedSeal(name, 0, (int) MB)));
      IntStream.range(0, 100).forEach(day -> checkpoint(name, "day" + day));
      assertThat(rig.state(name).checkpoints()).hasSize(100);
    }
  }

  @Test
  void pastTheirRoomNewCheckpointsAreRefusedAndNoneEndsEarly() {
    checkpoint("shop", "first");
    rig.create("other", 1, 1);
    rig.call(rig.submit("other", rig.loggedSeal("other", 0, (int) MB)));

    assertThat(fillTheRoom(this::logAfresh, "a larger heap"))
        .as("half of 256 MiB")
        .isBetween(120, 129);
    assertThat(rig.state("shop").checkpoints()).extracting(Checkpoint::name).contains("first");
    assertThatThrownBy(() -> checkpoint("shop", "more")).hasMessageContaining("a larger heap");
    checkpoint("other", "itsShare");

    guarded(new Call.SetCheckpoint("shop", rig.state("shop").checkpoints().get(1).name(), false));
    guarded(new Call.SetCheckpoint("other", "itsShare", false));
    checkpoint("shop", "more");
  }
}
