package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.collection.Placement;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.DisplayName;
import org.junit.jupiter.api.Test;

/** Public bug reports of similar systems about versions and coordinators, restated as steps. */
class VersionFailuresTest extends Script {
  /** Two shards with one copy each, on two nodes. */
  private void twoShardsApart() {
    cluster(2, GB);
    sim.call(new Call.Create(Client.spec(SHOP, 2, 1), 600 * MB));
    saved(write(SHOP, IntStream.range(0, 2), 10 * MB));
    settle();
    assertThat(holderOf(0)).isNotEqualTo(holderOf(1));
  }

  @Test
  @DisplayName("milvus#24171: being loaded does not make a segment readable")
  void aSegmentAndItsCompactionAreNeverReadTogether() {
    twoShardsApart();
    List<StoredObject> inputs = objects(current(SHOP));
    SimNode node = holderOf(0);
    node.linkBytesPerSecond = 2 * MB;
    keepSearching(5, SHOP);

    sim.call(new Call.CompactAll(SHOP));
    run(3 * SECOND);
    assertThat(node.keeper().memory().stagedBytes()).isPositive();
    assertThat(holdsAny(node, inputs)).isTrue();

    settle();
    assertThat(holdsAny(node, inputs)).isFalse();
    assertNoSearchWasRefused();
  }

  @Test
  @DisplayName("milvus#38511: replacement is one atomic step")
  void aCoordinatorCrashAtEveryStepOfACompactionLeavesNoHalfOfIt() {
    cluster(2, GB);
    collection(SHOP, 1, 2, 0);
    keepSearching(20, SHOP);
    for (int entries = 1; entries <= 6; entries++) {
      saved(write(SHOP, IntStream.range(0, 6), 6 * MB));
      sim.call(new Call.CompactAll(SHOP));
      long position = sim.log.catalog.position() + entries;
      for (int ms = 0; ms < SECOND && sim.log.catalog.position() < position; ms++) {
        run(1);
      }
      failOver();
      sim.await(30 * SECOND, sim.convergence::unsettled);
    }

    assertThat(sim.tally.compactions).isGreaterThanOrEqualTo(6);
    settle();
  }

  @Test
  @DisplayName("milvus#43173: the successor is invisible until the switch")
  void aDelayedSwitchKeepsAnsweringFromTheOldForm() {
    twoShardsApart();
    SimNode late = holderOf(0);
    long old = current(SHOP).number();
    Runnable release = holdBack(late, _ -> current(SHOP).number() > old);
    keepSearching(5, SHOP);

    sim.call(new Call.CompactAll(SHOP));
    until(5 * SECOND, "a promotion", () -> current(SHOP).number() > old);
    assertThat(answerAt(late)).isEqualTo(old);

    release.run();
    settle();
    assertThat(answerAt(late)).isGreaterThan(old);
  }

  @Test
  @DisplayName("milvus#46348: one stalled shard blocks promotion, and is named")
  void aStalledShardIsNamed() {
    twoShardsApart();
    long old = current(SHOP).number();
    SimNode stalled = holderOf(1);
    stalled.hangsOn = _ -> true;

    saved(write(SHOP, IntStream.range(2, 4), 10 * MB));
    run(7 * SECOND);

    assertThat(current(SHOP).number()).isEqualTo(old);
    assertThat(status(SHOP).blocked().shard()).isEqualTo(1);
    stalled.hangsOn = _ -> false;
    settle();
  }

  @Test
  @DisplayName("milvus#46348: a shard with no leader blocks promotion, and is named")
  void aShardWithNoCopyIsNamed() {
    twoShardsApart();
    long old = current(SHOP).number();
    SimNode other = holderOf(0);
    SimNode gone = holderOf(1);

    gone.kill();
    saved(write(SHOP, IntStream.range(2, 4), 10 * MB));
    run(2 * SECOND);

    assertThat(other.keeper().memory().residentBytes()).isGreaterThan(20 * MB);
    assertThat(current(SHOP).number()).isEqualTo(old);
    assertThat(status(SHOP).blocked().shard()).isEqualTo(1);
    gone.start();
    settle();
  }

  @Test
  @DisplayName("milvus#39680: a first load outlives the deletion of what it was fetching")
  void aFirstLoadWhoseTargetIsCompactedAwayFinishes() {
    cluster(1, GB);
    collection(SHOP, 2, 1, 10 * MB);
    List<StoredObject> target = objects(current(SHOP));
    SimNode loader = sim.addNode(GB);
    loader.hangsOn = target::contains;
    until(SECOND, "the node to join", loader.keeper()::caughtUp);
    sim.call(new Call.SetCopies(SHOP, 2));
    until(2 * SECOND, "the load to begin", () -> holdsAny(loader, target));

    sim.call(new Call.CompactAll(SHOP));
    until(60 * SECOND, "the deletes", () -> target.stream().noneMatch(sim.store::has));

    sim.await(5 * SECOND, sim.convergence::unsettled);
    assertThat(loader.memory().loaded()).containsAll(objects(current(SHOP)));
  }

  @Test
  @DisplayName("druid#379: a release that arrives after its planner was deposed frees nothing")
  void aDeposedCoordinatorsReleaseIsIgnored() {
    cluster(2, GB);
    collection(SHOP, 2, 2, 10 * MB);
    sim.call(new Call.SetCopies(SHOP, 1));
    var late = new ArrayList<Runnable>();
    sim.network.tap =
        new Network.Tap() {
          @Override
          public void toPeer(String from, String to, ToPeer message, Consumer<ToPeer> send) {
            if (message instanceof ToPeer.Command command && !command.released().isEmpty()) {
              late.add(() -> send.accept(message));
            } else {
              send.accept(message);
            }
          }
        };
    until(2 * SECOND, "a release", () -> !late.isEmpty());
    sim.network.tap = Network.UNTAPPED;
    failOver();
    sim.call(new Call.SetCopies(SHOP, 2));
    settle();

    late.forEach(Runnable::run);

    for (int ms = 0; ms < SECOND; ms++) {
      run(1);
      sim.nodes.forEach(
          node -> assertThat(node.memory().loaded()).containsAll(objects(current(SHOP))));
    }
  }

  @Test
  @DisplayName("milvus#30576: a paused query keeps its version, and a dead router's pin goes")
  void aPausedQueryKeepsItsVersion() {
    twoShardsApart();
    SimNode router = holderOf(0);
    SimNode other = holderOf(1);
    for (boolean routerDies : List.of(false, true)) {
      Version old = current(SHOP);
      SimSearch paused = search(router, 0L);
      paused.sendMs = 5 * SECOND;
      paused.start();
      sim.call(new Call.CompactAll(SHOP));
      run(3 * SECOND);
      assertThat(objects(current(SHOP))).doesNotContainAnyElementsOf(objects(old));
      assertThat(holdsAny(other, objects(old))).isTrue();

      if (routerDies) {
        router.kill();
      } else {
        assertThat(outcome(paused).answer.version()).isEqualTo(old.number());
      }
      until(30 * SECOND, "the release", () -> !holdsAny(other, objects(old)));
    }
  }

  @Test
  @DisplayName("milvus#37054: nothing is freed until targets and views are known again")
  void aRestartedCoordinatorFreesNothingOfNext() {
    twoShardsApart();
    SimNode ahead = holderOf(0);
    holderOf(1).linkBytesPerSecond = MB;
    saved(write(SHOP, IntStream.range(2, 4), 10 * MB));
    run(SECOND);
    Set<StoredObject> held = Set.copyOf(ahead.memory().loaded());
    assertThat(ahead.keeper().memory().nextBytes()).isPositive();

    sim.log.commitMs = SECOND;
    failOver();
    for (int ms = 0; ms < 5 * SECOND; ms++) {
      run(1);
      assertThat(ahead.memory().loaded().containsAll(held)).isTrue();
    }

    sim.log.commitMs = 1;
    settle();
  }

  @Test
  @DisplayName("milvus#31240: current is durable, and serves while a newer version loads")
  void currentSurvivesACrashOfEveryCoordinator() {
    twoShardsApart();
    long old = current(SHOP).number();
    sim.nodes.forEach(node -> node.linkBytesPerSecond = MB);
    saved(write(SHOP, IntStream.range(0, 4), 10 * MB));

    sim.coordinators.forEach(SimProcess::crash);
    run(2 * SECOND);
    assertThat(answerAt(holderOf(0))).isEqualTo(old);
    sim.coordinators.forEach(SimProcess::start);
    run(3 * SECOND);

    assertThat(outcome(search(holderOf(0), null).start()).answer.version()).isEqualTo(old);
    settle();
  }

  @Test
  @DisplayName("milvus#39680: a target that has lost a segment is replaced unaided")
  void aCompactionOutputThatVanishesBeforeItIsFetchedIsRedone() {
    twoShardsApart();
    sim.call(new Call.CompactAll(SHOP));
    while (sim.state(SHOP).waiting().isEmpty()) {
      run(1);
    }
    List<StoredObject> output = sim.state(SHOP).waiting().getFirst().objectsFor(ShardSet.all(2));
    output.forEach(sim.store::lose);

    sim.await(5 * SECOND, sim.convergence::unsettled);
    assertThat(objects(current(SHOP))).doesNotContainAnyElementsOf(output);
  }

  @Test
  void aLostIndexOfAWaitingSealIsBuiltAgainAloneAndNothingElseIsLoadedTwice() {
    cluster(1, GB);
    collection(SHOP, 8, 1, MB);
    SimNode node = holderOf(0);
    node.hangsOn = _ -> true;
    long change = saved(write(SHOP, IntStream.range(800, 808), 10 * MB));
    List<StoredObject> all = sim.state(SHOP).waiting().getFirst().objects();
    StoredObject index = all.getLast();
    sim.store.lose(index);
    Tally tally = sim.resetTally();
    node.hangsOn = _ -> false;

    served(SHOP, change, 10 * SECOND);

    assertThat(all).hasSize(16);
    assertThat(objects(current(SHOP))).containsAll(all.subList(0, 15)).doesNotContain(index);
    assertThat(tally.loadedBytes)
        .isLessThan(all.stream().mapToLong(StoredObject::length).sum() + MB);
  }

  @Test
  @DisplayName("druid#379: nodes and catalog reject a deposed coordinator")
  void aDeposedCoordinatorChangesNothing() {
    cluster(2, GB);
    collection(SHOP, 2, 2, 10 * MB);
    SimCoordinator old = sim.log.leader;
    sim.call(new Call.SetCopies(SHOP, 1));
    until(SECOND, "a release", () -> sim.state(SHOP).placement().serving().size() == 1);
    old.pause();
    sim.log.elect(30 * SECOND);
    sim.call(new Call.SetCopies(SHOP, 2));
    settle();
    Placement placement = sim.state(SHOP).placement();
    keepSearching(5, SHOP);
    Tally after = sim.resetTally();

    old.resume();
    run(10 * SECOND);

    assertThat(sim.state(SHOP).placement()).isEqualTo(placement);
    assertThat(after.loadedBytes).isZero();
    settle();
    assertNoSearchWasRefused();
  }

  @Test
  @DisplayName("OpenSearch#8985: a lagging standby never answers from an older version")
  void aLaggingCopyThatTakesOverDoesNotGoBack() {
    cluster(2, GB);
    collection(SHOP, 2, 2, MB);
    SimNode leader = sim.node("n1");
    SimNode standby = sim.node("n2");
    Runnable release = holdBack(standby, _ -> true);
    served(SHOP, seal(SHOP), 3 * SECOND);
    run(10);
    long seen = answerAt(leader);
    leader.kill();

    assertThat(outcome(search(standby, seen).start()).refusal.code()).isEqualTo(ErrorCode.BEHIND);
    assertThat(outcome(search(standby, null).start()).refusal.code()).isEqualTo(ErrorCode.BEHIND);

    release.run();
    run(2 * SECOND);
    assertThat(answerAt(standby)).isGreaterThanOrEqualTo(seen);
  }

  @Test
  @DisplayName("solr#4820: a loader whose files are gone restarts on a live version")
  void aLoaderThatWakesToDeletedFilesCatchesUp() {
    cluster(2, GB);
    collection(SHOP, 2, 2, MB);
    SimNode sleeper = sim.node("n2");
    sleeper.hangsOn = _ -> true;
    served(SHOP, saved(write(SHOP, IntStream.range(0, 2), 10 * MB)), 3 * SECOND);
    List<StoredObject> fetching = objects(current(SHOP));
    sleeper.pause();
    sleeper.hangsOn = _ -> false;

    sim.call(new Call.CompactAll(SHOP));
    until(60 * SECOND, "the deletes", () -> fetching.stream().noneMatch(sim.store::has));
    sleeper.resume();

    settle();
    assertThat(holdsAny(sleeper, fetching)).isFalse();
    assertThat(answerAt(sleeper)).isEqualTo(current(SHOP).number());
  }

  @Test
  @DisplayName("solr#133: equal version numbers mean equal content")
  void aFollowerRestartedWhileEmptyGetsTheFirstSegment() {
    cluster(2, GB);
    collection(SHOP, 1, 2, 0);
    SimNode follower = sim.node("n2");
    long empty = answerAt(follower);
    follower.kill();
    follower.start();

    seal(SHOP);

    settle();
    assertThat(answerAt(follower)).isGreaterThan(empty);
    assertThat(follower.memory().loaded()).containsAll(objects(current(SHOP))).isNotEmpty();
  }

  @Test
  void anOfferFromAnEarlierTermIsIgnored() {
    cluster(2, GB);
    collection(SHOP, 1, 2, MB);
    SimNode entry = sim.node("n2");
    long first = current(SHOP).number();
    Runnable oldTerm = holdBack(entry, _ -> current(SHOP).number() > first);
    served(SHOP, seal(SHOP), SECOND);
    run(10);

    // The next planner moves on without the entry, then hears from it, and retires what was
    // offered.
    holdBack(entry, _ -> true);
    failOver();
    served(SHOP, seal(SHOP), 5 * SECOND);
    holdBack(entry, message -> message instanceof ToPeer.Command);
    until(3 * SECOND, "the retirement", () -> sim.state(SHOP).superseded().size() == 1);
    run(10);
    oldTerm.run();
    run(10);

    assertThat(sim.barrier.holding(entry.name, SHOP).admitting().version()).isEqualTo(first);
    settle();
  }

  @Test
  void aSealThatFillsMostOfANodeGoesOnLoadingWhileItsLostIndexesAreBuiltAgain() {
    cluster(4, 8 * GB);
    collection(SHOP, 16, 1, 0);
    saved(write(SHOP, IntStream.range(0, 16), MB));
    new PatientWriter(sim).save(SHOP, () -> IntStream.range(0, 96), 170 * MB);
    long change = sim.state(SHOP).counters().seal();
    sim.state(SHOP).waiting().stream()
        .flatMap(waiting -> waiting.added().stream())
        .forEach(segment -> sim.store.lose(segment.content().indexes().getFirst().object()));
    served(SHOP, change, 40 * SECOND);
    settle();
  }
}
