package dev.tidemark.core.planner;

import static dev.tidemark.core.planner.Rig.MB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.catalog.*;
import dev.tidemark.core.protocol.*;
import dev.tidemark.model.*;
import dev.tidemark.model.Piece;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** While the cell has room, it is made before a write needs it, or else soon after a refusal. */
class HeadroomTest {
  private final Rig rig = new Rig();
  private final FakeWorker worker = new FakeWorker(rig);
  private int calls;

  /** The two nodes are never so uneven that a split copy would be worth it for balance. */
  @Test
  void aNodeThatKeepsGrowingShedsShardsBeforeItRefusesAWrite() {
    rig.addNodes(2, 1_000 * MB);
    List.of("a", "b", "c", "d").forEach(name -> rig.create(name, 40, 1));
    List.of("a", "b", "c", "d").forEach(name -> rig.write(name, 11 * MB));
    for (int writes = 0; writes < 12; writes++) {
      rig.call(rig.submit("a", sealOf("a", ShardSet.of(20), 8 * MB)));
      rig.pass(1_000);
    }
    assertThat(rig.state("a").waiting()).isEmpty();
  }

  @Test
  void aSplitThatGrowsLeavesTheWritersTheirStep() {
    rig.addNodes(1, 40 * MB);
    rig.create("idle", 64, 1);
    rig.write("idle", 540_000);
    rig.create("shop", 64, 1);
    for (int shard = 0; shard < 64; shard += 16) {
      rig.call(rig.submit("shop", sealOf("shop", ShardSet.range(shard, shard + 16), 10_000)));
    }
    for (int seals = 0; seals < 4; seals++) {
      rig.call(rig.submit("shop", sealOf("shop", ShardSet.all(64), 700_000)));
    }
    for (int rounds = 0; rounds < 10; rounds++) {
      worker.compactions(1_000);
      worker.finish();
    }
    rig.call(rig.submit("shop", sealOf("shop", ShardSet.all(64), 700_000)));
    assertThat(rig.state("shop").waiting()).isEmpty();
  }

  @Test
  void aRefusedRollbackStartsTheMovesThatCureIt() {
    fillAndRewrite();
    rig.addNodes(1, 1_000 * MB);
    rig.create("third", 60, 1);
    rig.write("third", 11 * MB);
    rig.pass(3_000);

    assertThatThrownBy(this::rollBack).hasMessageContaining("lacks");
    rig.pass(2_000);
    rollBack();
  }

  @Test
  void aRollbackThatCanNeverFitMovesNothing() {
    fillAndRewrite();
    rig.addNodes(1, 1_000 * MB);
    rig.create("third", 60, 1);
    rig.write("third", 15 * MB);
    rig.write("other", 3 * MB);
    rig.pass(3_000);
    long revision = rig.log.revision();

    for (int retries = 0; retries < 5; retries++) {
      assertThatThrownBy(this::rollBack).hasMessageContaining("lacks");
    }

    assertThat(rig.log.revision()).isEqualTo(revision);
  }

  /** The other node has the room only in its headroom, where its own writes would be refused. */
  @Test
  void aRefusedWriteMovesNothingIntoAnotherNodesHeadroom() {
    rig.addNodes(2, 10_000 * MB);
    List.of("shop", "other").forEach(name -> rig.create(name, 200, 1));
    List.of("shop", "other").forEach(name -> rig.write(name, 46 * MB));
    rig.pass(3_000);
    long revision = rig.log.revision();

    assertThatThrownBy(() -> rig.write("shop", 2 * MB)).hasMessageContaining("lacks");
    rig.pass(2_000);

    assertThat(rig.log.revision()).isEqualTo(revision);
  }

  @Test
  void aRefusedPatchStartsTheMovesThatItsRowsNeed() {
    rig.addNodes(2, 1_000 * MB);
    List.of("shop", "other").forEach(name -> rig.create(name, 50, 1));
    rig.write("shop", 16 * MB);
    rig.write("other", 13 * MB);
    rig.pass(3_000);
    assertThatThrownBy(() -> rig.call(rig.submit("shop", rig.patches("shop", 800))))
        .hasMessageContaining("lacks");

    rig.pass(2_000);

    rig.call(rig.submit("shop", rig.patches("shop", 800)));
  }

  /** By their estimates, the patches that wait behind the rows would fill both nodes. */
  @Test
  void theRoomForPatchesHoldsUpNoMoveForSavedRows() {
    rig.addNodes(2, 1_000 * MB);
    rig.create("shop", 50, 2);
    rig.create("other", 50, 1);
    rig.write("shop", 2 * MB);
    rig.write("other", 6 * MB);
    FakeNode home = rig.nodes.get(rig.state("other").placement().entries().getFirst());
    rig.nodes.values().forEach(it -> it.loadsBefore = rig.state("shop").current().number() + 1);
    home.silent = true;
    rig.planner.disconnected(home.id);
    rig.pass(1_000);
    rig.write("shop", 8 * MB);
    rig.call(rig.submit("shop", rig.patches("shop", 2_750)));

    rig.restart(home.id, 700 * MB);
    rig.nodes.get(home.id).loadsBefore = rig.state("shop").current().number() + 1;
    rig.pass(2_000);

    assertThat(rig.state("other").placement().servedBy(home.id).size()).isLessThan(30);
  }

  @Test
  void shardsMoveAwayForACompactionThatLacksTheRoomToSettlePatches() {
    rig.addNodes(2, 1_000 * MB);
    List.of("shop", "other").forEach(name -> rig.create(name, 50, 1));
    rig.write("shop", 14 * MB);
    rig.write("other", 13 * MB);
    rig.call(rig.submit("shop", rig.patches("shop", 10)));
    FakeNode home = rig.nodes.get(rig.state("shop").placement().entries().getFirst());
    home.patchedBytes = 180 * MB;
    rig.report(home);
    rig.pass(2_000);
    assertThat(rig.state("shop").placement().entries()).hasSize(1);

    Piece patches = rig.state("shop").current().pieces().getLast();
    List<Content> rows =
        IntStream.range(0, 50)
            .mapToObj(shard -> rig.content("shop", ShardSet.of(shard), 1, 180 * MB / 50))
            .toList();
    var input = new Change.Input(patches.id(), patches.shards());
    rig.call(rig.submit("shop", new Change.Compact(List.of(input), rows, false)));
    rig.pass(3_000);

    assertThat(rig.state("shop").waiting()).isEmpty();
  }

  @Test
  void aCopyForHeatThatIsDroppedTakesNoRoomFromWritesWhileItGoes() {
    rig.addNodes(3, 1_000 * MB);
    rig.create("hot", 30, 2);
    rig.write("hot", 10 * MB);
    rig.create("shop", 1, 1);
    IntStream.range(0, 30).forEach(_ -> rig.write("shop", 10 * MB));
    rig.nodes.get("n1").heat = Map.of("hot", 8_000_000L);
    rig.pass(1_000);
    assertThat(rig.state("hot").placement().serving()).hasSize(3);

    rig.nodes.get("n1").heat = Map.of();
    rig.nodes.get("n2").loadsBefore = rig.state("hot").current().number() + 1;
    rig.write("hot", 1_000);
    rig.nodes.values().forEach(rig::report);
    rig.pass(1_000);
    rig.advisersStall = true;
    rig.pass(31_000);
    rig.advise();
    rig.pass(Timing.TICK_MS);
    rig.advise();

    List<Content> rows =
        Stream.generate(() -> rig.content("shop", ShardSet.of(0), 100, 10 * MB)).limit(50).toList();
    rig.call(rig.submit("shop", new Change.Seal(rows)));
    assertThat(rig.state("hot").placement().serving()).hasSize(2);
    assertThat(rig.state("shop").waiting()).isEmpty();
  }

  /** Leaves 750 MB on the node, and a checkpoint of 300 MB that shares nothing with them. */
  private void fillAndRewrite() {
    rig.addNodes(1, 1_000 * MB);
    rig.create("shop", 30, 1);
    rig.write("shop", 10 * MB);
    rig.create("other", 50, 1);
    rig.write("other", 9 * MB);
    rig.call(guarded(new Call.SetCheckpoint("shop", "good", true)));
    rig.rewrite("shop");
  }

  private void rollBack() {
    var refusals = new ArrayList<TidemarkException>();
    rig.offer(guarded(new Call.Rollback("shop", "good")), _ -> {}, refusals::add);
    rig.pass(500);
    if (!refusals.isEmpty()) {
      throw refusals.getFirst();
    }
    assertThat(rig.state("shop").spec().edition()).isPositive();
  }

  private <R> Call<R> guarded(Call<R> call) {
    return new Call.Guarded<>(call, "key" + ++calls, rig.log.token());
  }

  private Change.Seal sealOf(String name, ShardSet shards, long bytes) {
    return new Change.Seal(List.of(rig.content(name, shards, 1_000, bytes)));
  }
}
