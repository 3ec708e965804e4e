package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.StoredObject;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Slow, hung and impossible loads must neither stop promotion nor hold back fresh rows. */
class ChurnTest extends Script {
  /** 64 shards of 90 MB, on four nodes whose links need 90 s for their share. */
  private void slowLinks() {
    cluster(4, 32 * GB);
    sim.store.slow = true;
    sim.call(new Call.Create(Client.spec(SHOP, 64, 2), 20 * GB));
    for (SimNode node : sim.nodes) {
      node.linkBytesPerSecond = MB * sim.state(SHOP).placement().servedBy(node.name).size();
    }
  }

  private Client.Write rewriteEveryShard() {
    return write(SHOP, IntStream.range(0, 64), 90 * MB);
  }

  @Test
  void aNinetySecondLoadFinishesWhileSmallSealsKeepComing() {
    slowLinks();
    keepSearching(100, SHOP);
    keepWriting(3 * SECOND, SHOP);

    figure("ms to serve", served(SHOP, saved(rewriteEveryShard()), 100 * SECOND));

    settle();
    assertThat(sim.tally.abandonedNexts).isZero();
    assertNoSearchWasRefused();
  }

  @Test
  void aNinetySecondLoadFinishesWhileAnotherComesEverySixty() {
    slowLinks();
    keepSearching(100, SHOP);
    keepWriting(3 * SECOND, SHOP);
    long first = saved(rewriteEveryShard());
    sim.clock.after(59 * SECOND, this::rewriteEveryShard);
    sim.clock.after(119 * SECOND, this::rewriteEveryShard);

    long firstMs = served(SHOP, first, 400 * SECOND);
    figure("ms to serve the first", firstMs);
    assertThat(firstMs).isLessThan(100 * SECOND);

    // Each load may take its own time and 10 s more.
    run(30 * SECOND);
    long restMs = served(SHOP, sim.state(SHOP).counters().seal(), 270 * SECOND - firstMs);
    figure("ms to serve all three", firstMs + 30 * SECOND + restMs);
    until(Convergence.FREE_MS, "the frees", () -> sim.state(SHOP).superseded().isEmpty());
    // Compacting the three into one is two more loads of 90 s.
    sim.await(2 * 90 * SECOND, sim.convergence::unsettled);
    settle();
    assertNoSearchWasRefused();
  }

  @Test
  void aSlowCompactionLeavesFreshnessAlone() {
    slowLinks();
    served(SHOP, saved(rewriteEveryShard()), 100 * SECOND);
    keepSearching(100, SHOP);
    keepWriting(100, SHOP);
    Tally quiet = sim.resetTally();
    run(80 * SECOND);

    Tally compacting = sim.resetTally();
    sim.call(new Call.CompactAll(SHOP));
    run(80 * SECOND);

    figure("p99 quiet, compacting", List.of(quiet.freshnessMs(0.99), compacting.freshnessMs(0.99)));
    assertThat(compacting.loadedBytes).isGreaterThan(8 * GB);
    assertThat(compacting.freshnessMs(0.99)).isLessThanOrEqualTo(quiet.freshnessMs(0.99) * 3 / 2);
    settle();
    assertNoSearchWasRefused();
  }

  @Test
  void smallSealsAreGatheredWhileASlowCompactionFillsTheLink() {
    cluster(2, 32 * GB);
    collection(SHOP, 64, 2, 3 * MB);
    sim.nodes.forEach(node -> node.linkBytesPerSecond = 2 * MB);
    keepWriting(100, SHOP);
    sim.call(new Call.CompactAll(SHOP));

    int most = 0;
    for (int second = 0; second < 80; second++) {
      run(SECOND);
      most = Math.max(most, current(SHOP).pieces().size());
    }
    figure("most segments", most);
    assertThat(most).isLessThan(64 + 20);
    settle();
  }

  @Test
  void aLoadThatHangsOnceIsStartedAgain() {
    cluster(1, GB);
    collection(SHOP, 4, 1, MB);
    var tried = new HashSet<StoredObject>();
    holderOf(0).hangsOn = tried::add;

    served(SHOP, seal(SHOP), 3 * SECOND);
    settle();
  }

  @Test
  void aNodeWhoseLoadsAllHangDelaysPromotionByASecondAndIsReplaced() {
    cluster(3, GB);
    collection(SHOP, 4, 2, MB);
    keepSearching(50, SHOP);
    SimNode sick = holderOf(0);
    sick.hangsOn = _ -> true;

    served(SHOP, seal(SHOP), Timing.LAG_MS + 300);

    until(60 * SECOND, "its copy to move", () -> !status(SHOP).entries().contains(sick.name));
    settle();
    assertNoSearchWasRefused();
  }

  @Test
  void anOnlyCopyThatCannotLoadItsFlushIsMadeAgainElsewhere() {
    sim.client.appends = true;
    cluster(2, GB);
    collection(SHOP, 4, 1, 0);
    SimNode sick = holderOf(0);
    sick.hangsOn = _ -> true;
    served(SHOP, seal(SHOP), SECOND);
    until(60 * SECOND, "its copy to move", () -> !holderOf(0).equals(sick));
    settle();
  }

  @Test
  void anOnlyCopyWhoseLoadsAllHangIsMadeAgainElsewhere() {
    cluster(2, GB);
    collection(SHOP, 4, 1, MB);
    keepSearching(50, SHOP);
    holderOf(0).hangsOn = _ -> true;
    served(SHOP, seal(SHOP), 45 * SECOND);
    settle();
    assertNoSearchWasRefused();
  }

  @Test
  void aCopyIsMovedThoughCompactionKeepsReplacingWhatHangsOnIt() {
    cluster(3, GB);
    collection(SHOP, 4, 2, MB);
    SimNode sick = holderOf(0);
    sick.hangsOn = _ -> true;
    keepWriting(200, SHOP);
    sim.clock.repeat(
        () -> 2 * SECOND,
        () -> {
          sim.client.order(new Call.CompactAll(SHOP));
          return sim.state(SHOP).placement().entries().contains(sick.name);
        });
    until(90 * SECOND, "its copy to move", () -> !status(SHOP).entries().contains(sick.name));
    settle();
  }

  @Test
  void aVanishedIndexIsBuiltAgain() {
    cluster(2, GB);
    collection(SHOP, 4, 2, 10 * MB);
    current(SHOP).pieces().forEach(p -> sim.store.lose(p.content().indexes().getFirst().object()));

    for (SimNode node : sim.nodes) {
      node.kill();
      node.disk.clear();
      node.start();
    }

    served(SHOP, seal(SHOP), 10 * SECOND);
    settle();
    assertThat(objects(current(SHOP))).allMatch(sim.store::has);
  }

  @Test
  void aVanishedSegmentIsPutBackByANodeThatHasIt() {
    cluster(2, GB);
    collection(SHOP, 4, 1, 10 * MB);
    List<StoredObject> lost = objects(current(SHOP));
    lost.forEach(sim.store::lose);

    sim.call(new Call.SetCopies(SHOP, 2));

    settle();
    assertThat(lost).allMatch(sim.store::has);
  }

  @Test
  void aSegmentThatNobodyHasBlocksPromotionAndIsNeverSkipped() {
    cluster(2, GB);
    collection(SHOP, 4, 2, MB);
    long before = current(SHOP).through();
    // Nodes hear of a seal before the log has it, so their first attempt is held up.
    sim.nodes.forEach(node -> node.hangsOn = _ -> true);
    Client.Write write = write(SHOP, IntStream.of(7), 10 * MB);
    until(SECOND, "the seal", () -> !sim.state(SHOP).waiting().isEmpty());
    StoredObject rows = sim.state(SHOP).waiting().getFirst().added().getFirst().content().rows();
    sim.store.lose(rows);
    sim.nodes.forEach(node -> node.hangsOn = _ -> false);
    saved(write);
    seal(SHOP);
    keepSearching(50, SHOP);

    run(5 * SECOND);
    assertThat(status(SHOP).blocked().object()).isEqualTo(rows.id());
    run(60 * SECOND);
    assertThat(current(SHOP).through()).isEqualTo(before);

    sim.store.restore(rows);
    settle();
    assertNoSearchWasRefused();
  }
}
