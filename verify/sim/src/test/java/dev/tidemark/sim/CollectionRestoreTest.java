package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.catalog.history.SavedCollection;
import dev.tidemark.core.planner.Planner;
import dev.tidemark.core.planner.Responder;
import dev.tidemark.core.planner.RestoreStep;
import dev.tidemark.core.planner.RestoreStep.Progress;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Copy;
import dev.tidemark.model.FileName;
import dev.tidemark.model.Residency;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The test plays the operator's command. The simulator checks every answer against the rows. */
class CollectionRestoreTest extends Script {
  private static final long BASE = Restore.base(1_800_000_000_000L);

  /** By then a lease has lapsed, and a sweep has followed. */
  private static final int SWEPT_EPOCHS = Catalog.OPEN_EPOCHS + 7;

  private record Backup(SavedCollection saved, History.Kept rows) {}

  private int keys;

  CollectionRestoreTest() {
    sim.client.appends = true;
  }

  private Backup backUp(String name) {
    return new Backup(
        SavedCollection.of(sim.log.catalog.image(), name).orElseThrow(), sim.history.keep(name));
  }

  /** Sends a step, and gives where its answer will be. A leader that is lost gives none. */
  private List<Supplier<Progress>> send(RestoreStep step) {
    until(
        10 * SECOND, "a leader", () -> sim.log.leader != null && sim.log.leader.planner() != null);
    Planner planner = sim.log.leader.planner();
    var answer = new ArrayList<Supplier<Progress>>();
    planner.restore(
        step,
        null,
        BASE,
        new Responder<>() {
          @Override
          public void reply(Progress progress) {
            answer.add(() -> progress);
          }

          @Override
          public void refuse(TidemarkException why) {
            answer.add(
                () -> {
                  throw why;
                });
          }
        });
    return answer;
  }

  private Progress take(RestoreStep step) {
    List<Supplier<Progress>> answer = send(step);
    until(10 * SECOND, "an answer", () -> !answer.isEmpty());
    return answer.getFirst().get();
  }

  private RestoreStep.Commit copy(Backup backup, String name) {
    Progress lease = take(new RestoreStep.Begin(name));
    var files = new HashMap<String, String>();
    SavedCollection renamed =
        backup.saved.as(
            name,
            lease.id(),
            old ->
                files.computeIfAbsent(
                    old,
                    _ -> new FileName(lease.id(), lease.uploadEpoch(), "r" + files.size()) + ""));
    sim.engine.copied(files);
    renamed.objects().forEach(sim.store::restore);
    sim.history.restoring(lease.id(), name, backup.rows);
    return new RestoreStep.Commit(renamed);
  }

  private void finish(RestoreStep.Commit commit) {
    var renew = new RestoreStep.Renew(commit.collection(), take(commit).id());
    for (int polls = 0; !take(renew).searchable(); polls++) {
      assertThat(polls).as("seconds until it is searchable").isLessThan(120);
      run(SECOND);
    }
  }

  private <R> R guarded(Call<R> call) {
    return sim.call(new Call.Guarded<>(call, "key-" + keys++, sim.log.catalog.token()));
  }

  private Backup droppedShop() {
    cluster(3, GB);
    collection(SHOP, 4, 2, MB);
    Backup backup = backUp(SHOP);
    sim.call(new Call.Drop(SHOP));
    return backup;
  }

  @Test
  void aBusyCollectionComesBackAsOfAnyMomentThoughLeadersAreLostAtItsCommit() {
    cluster(3, GB);
    collection(SHOP, 4, 2, MB);
    guarded(new Call.SetCheckpoint(SHOP, "first", true));
    var states = new ArrayList<CollectionState>();
    for (int round = 0; round < 12; round++) {
      for (int writes = sim.dice.between(1, 12); writes > 0; writes--) {
        int from = sim.dice.between(0, 40);
        saved(write(SHOP, IntStream.range(from, from + 5), sim.dice.chance(0.3) ? MB : Row.BYTES));
      }
      if (round % 3 == 0) {
        guarded(new Call.SetCheckpoint(SHOP, "last", true));
      }
      Backup backup = backUp(SHOP);
      states.add(backup.saved.state());
      long lost = seal(SHOP);
      sim.call(new Call.Drop(SHOP));

      RestoreStep.Commit commit = copy(backup, SHOP);
      var _ = send(commit);
      run(sim.dice.between(0, 120));
      failOver();
      run(SECOND);
      finish(commit);
      run(10 * SECOND); // The writer keeps the old id's build rules for so long.

      assertThat(sim.state(SHOP).spec().hasLost(lost)).isTrue();
      assertThat(answerAt(holderOf(0))).isGreaterThan(lost);
      if (round % 3 == 0) {
        settle();
        served(
            SHOP,
            guarded(new Call.Rollback(SHOP, round % 2 == 0 ? "last" : "first")).change(),
            60 * SECOND);
      }
    }
    settle();
    assertThat(states)
        .anyMatch(state -> !state.tail().entries().isEmpty())
        .anyMatch(state -> !state.waiting().isEmpty())
        .anyMatch(state -> state.cuts().findAny().isPresent());
  }

  @Test
  void aCopyUnderAnotherNameOutlivesItsOriginalAndDisturbsNoSearch() {
    cluster(3, GB);
    collection(SHOP, 4, 2, MB);
    seal(SHOP);
    keepSearching(50, SHOP);
    finish(copy(backUp(SHOP), "copy"));
    keepSearching(50, "copy");
    keepWriting(100, SHOP, "copy");
    run(5 * SECOND);
    settle();

    sim.call(new Call.Drop(SHOP));
    keepSearching(50, "copy");
    sim.call(new Call.CompactAll("copy"));
    run(10 * SECOND);
    settle();
    assertNoSearchWasRefused();
  }

  @Test
  void anOnDemandOneArrivesAsleepIfItCanWakeAndThenKeepsItsRoom() {
    cluster(2, 100 * MB);
    sim.call(new Call.Create(Client.spec(SHOP, 4, 2).withResidency(Residency.ON_DEMAND), 0));
    saved(write(SHOP, IntStream.range(0, 60), MB));
    long last = seal(SHOP);
    Backup sleeper = backUp(SHOP);
    sim.call(new Call.Drop(SHOP));
    collection("kept", 50, 2, MB);
    Backup kept = backUp("kept");
    assertThatThrownBy(() -> take(new RestoreStep.Check(SHOP, sleeper.saved)))
        .hasMessageContaining("could not wake");

    sim.call(new Call.Drop("kept"));
    List.of("a", SHOP, "b").forEach(name -> finish(copy(sleeper, name)));
    assertThat(sim.state(SHOP).isAsleep()).isTrue();
    assertThatThrownBy(() -> take(new RestoreStep.Check("kept", kept.saved)))
        .hasMessageContaining("no room");
    assertThat(outcome(search(sim.nodes.getFirst(), 0L).start()).answer.through()).isEqualTo(last);
    settle();
  }

  @Test
  void sweepsSpareASlowRestoresFilesUnderAnyLeader() {
    RestoreStep.Commit commit = copy(droppedShop(), SHOP);
    for (int epoch = 0; epoch < SWEPT_EPOCHS; epoch++) {
      run(sim.settings.epochMs() + SECOND);
      failOver();
      take(new RestoreStep.Renew(SHOP, commit.saved().state().spec().id()));
    }

    assertThat(sim.store.files()).containsAll(commit.saved().state().files());
    finish(commit);
  }

  @Test
  void theFilesOfOneThatFellSilentAreSweptAndItCannotGoOn() {
    RestoreStep.Commit commit = copy(droppedShop(), SHOP);
    run(SWEPT_EPOCHS * sim.settings.epochMs());

    assertThat(sim.store.files()).isEmpty();
    var renew = new RestoreStep.Renew(SHOP, commit.saved().state().spec().id());
    for (RestoreStep step : List.of(renew, commit)) {
      assertThatThrownBy(() -> take(step)).hasMessageContaining("run it again");
    }
  }

  @Test
  void ofTwoRestoresOneWinsAndItsLateRepeatUndoesNoDrop() {
    Backup backup = droppedShop();
    RestoreStep.Commit first = copy(backup, SHOP);
    RestoreStep.Commit second = copy(backup, SHOP);
    finish(first);
    assertThatThrownBy(() -> take(second)).hasMessageContaining("collection shop exists");

    sim.call(new Call.Drop(SHOP));
    assertThatThrownBy(() -> take(first)).hasMessageContaining("dropped since");
  }

  @Test
  void aDropFromBeforeTheRestoreIsLate() {
    Backup backup = droppedShop();
    RestoreStep.Commit commit = copy(backup, SHOP);
    var drop = new Call.Guarded<>(new Call.Drop(SHOP), "late", sim.log.catalog.token());
    finish(commit);

    assertThatThrownBy(() -> sim.call(drop)).hasMessageContaining("since this call began");
  }

  private Backup fillNodesAndBackUp(int copies) {
    cluster(3, 12 * MB);
    sim.engine.sizesVary = true;
    sim.engine.halvesSeals = true;
    var open = new ArrayList<>(List.of(SHOP, "a", "b"));
    open.forEach(name -> collection(name, 16, copies, 0));
    for (int from = 0; !open.isEmpty(); from += 25) {
      String name = sim.dice.pick(open);
      Client.Write write = write(name, IntStream.range(from, from + 25), 4_000);
      until(SECOND, "an answer", write::ended);
      run(300);
      open.removeIf(each -> write.refusal != null && each.equals(name));
    }
    settle();
    return backUp(SHOP);
  }

  /**
   * Its one shard needs over half a node. Once the other collection has spread, no node has that
   * much free, whatever the simulator draws.
   */
  @Test
  void nodesTakeBackWhatWasDroppedAlsoOnceOthersHaveSpread() {
    cluster(3, 100 * MB);
    collection(SHOP, 1, 1, 0);
    fill(SHOP, 60);
    collection("other", 48, 1, 0);
    fill("other", 150);
    Backup backup = backUp(SHOP);
    sim.call(new Call.Drop(SHOP));
    run(60 * SECOND);
    settle();
    assertThat(sim.call(new Call.ListNodes()).nodes())
        .allMatch(node -> node.memory().residentBytes() > 40 * MB);

    assertThatThrownBy(() -> take(new RestoreStep.Check(SHOP, backup.saved)))
        .hasMessageContaining("moving out of their way");
    awaitRoom(backup);
    finish(copy(backup, SHOP));
  }

  /** It needs room on two nodes, which the others have filled alike. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void soDoFullNodesThatHaveSplitTheirCopies(int copies) {
    cluster(4, 100 * MB);
    collection(SHOP, 2 / copies, copies, 0);
    fill(SHOP, 112 / copies);
    List.of("a", "b").forEach(name -> collection(name, 64, copies, 1_750_000 / copies));
    Backup backup = backUp(SHOP);
    sim.call(new Call.Drop(SHOP));
    run(60 * SECOND);
    assertThat(fits(backup)).isFalse();

    awaitRoom(backup);

    finish(copy(backup, SHOP));
    settle();
  }

  @Test
  void aRestoreThatCannotFitMovesNothing() {
    cluster(3, 100 * MB);
    collection(SHOP, 1, 1, 0);
    fill(SHOP, 60);
    Backup backup = backUp(SHOP);
    sim.call(new Call.Drop(SHOP));
    collection("other", 48, 1, 0);
    fill("other", 230);
    List<Copy> before = sim.state("other").placement().serving();

    assertThatThrownBy(() -> take(new RestoreStep.Check(SHOP, backup.saved)))
        .hasMessageContaining("Add nodes");
    run(10 * SECOND);

    assertThat(sim.state("other").placement().serving()).isEqualTo(before);
  }

  /** As the command does. */
  private void awaitRoom(Backup backup) {
    for (int tries = 0; tries < 120 && !fits(backup); tries++) {
      run(SECOND);
    }
  }

  private void fill(String name, int megabytes) {
    for (int from = 0; from < 10 * megabytes; from += 20) {
      saved(write(name, IntStream.range(from, from + 20), MB / 10));
      run(SECOND);
    }
    settle();
  }

  private boolean fits(Backup backup) {
    return catchThrowable(() -> take(new RestoreStep.Check(SHOP, backup.saved))) == null;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void fullNodesRefuseACopyAndTakeBackWhatWasDroppedFromThem(int copies) {
    Backup backup = fillNodesAndBackUp(copies);
    long lastId = sim.log.catalog.lastCollectionId();

    assertThatThrownBy(() -> take(new RestoreStep.Check("copy", backup.saved)))
        .hasMessageContaining("no room");
    assertThat(sim.log.catalog.lastCollectionId()).isEqualTo(lastId);

    // The other collections soon spread over the room, and it may then be in pieces too small.
    RestoreStep.Commit back = copy(backup, "back");
    RestoreStep.Commit twin = copy(backup, "twin");
    sim.call(new Call.Drop(SHOP));
    var _ = send(back);
    assertThatThrownBy(() -> take(twin)).as("at the same moment").hasMessageContaining("no room");
    finish(back);
    settle();
    assertThat(status("back").blocked()).isNull();
  }
}
