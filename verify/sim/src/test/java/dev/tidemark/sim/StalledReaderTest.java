package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.entry.Answer;
import dev.tidemark.core.entry.Read;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.StoredObject;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A search holds the version that it reads, and nothing newer. A cursor that stalls holds it on the
 * disk.
 */
class StalledReaderTest extends Script {
  private List<StoredObject> pinned;
  private SimNode entry;
  private SimNode other;

  private Answer<SimSearch.Found> openCursor() {
    cluster(2, GB);
    collection(SHOP, 4, 2, 10 * MB);
    entry = sim.node("n1");
    other = sim.node("n2");
    pinned = objects(current(SHOP));
    return outcome(new SimSearch(sim, entry, SHOP, new Read.Current(null, 0, true)).start()).answer;
  }

  private void compact() {
    long ordered = sim.state(SHOP).counters().change();
    sim.call(new Call.CompactAll(SHOP));
    until(
        10 * SECOND,
        "the compaction",
        () -> current(SHOP).pieces().stream().allMatch(p -> p.segment().change() > ordered));
  }

  private SimSearch nextPage(Answer<?> page) {
    var read = new Read.NextPage(page.cursor(), page.version());
    return outcome(new SimSearch(sim, entry, SHOP, read).start());
  }

  @Test
  void aStalledReaderHoldsOnlyItsOwnVersion() {
    Answer<?> first = openCursor();

    for (int round = 0; round < 10; round++) {
      compact();
    }
    run(SECOND);
    var both = new HashSet<>(objects(current(SHOP)));
    both.addAll(pinned);
    assertThat(other.memory().charged()).isEqualTo(both);
    assertThat(status(SHOP).retained()).containsExactly(current(SHOP).number());
    run(30 * SECOND);

    assertThat(other.memory().charged()).isEqualTo(Set.copyOf(objects(current(SHOP))));
    assertThat(other.memory().kept()).isEqualTo(Set.copyOf(pinned));
    assertThat(status(SHOP).retained()).containsExactly(current(SHOP).number());
    settle();
    assertThat(nextPage(first).answer.version()).isEqualTo(first.version());

    until(61 * SECOND, "the cursor to expire", () -> other.memory().kept().isEmpty());
    assertThat(nextPage(first).refusal.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
  }

  @Test
  void anExportOfTenMinutesOutlastsCompactionsAndTheStoresFiles() {
    Answer<?> first = openCursor();
    keepWriting(2_000, SHOP);
    for (int round = 0; round < 20; round++) {
      compact();
      run(30 * SECOND);
      assertThat(nextPage(first).answer.version()).isEqualTo(first.version());
    }
    assertThat(pinned).noneMatch(sim.store::has);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aPinEndsWithItsCollectionHoweverItsNodeHearsOfThat(boolean createdAgain, boolean cutOff) {
    Answer<?> first = openCursor();
    compact();
    run(SECOND);
    if (cutOff) {
      sim.network.cut(List.of(entry), sim.coordinators);
    }
    sim.client.order(new Call.Drop(SHOP));
    sim.await(10 * SECOND, () -> sim.log.catalog.collection(SHOP).isEmpty() ? null : "the drop");
    if (createdAgain) {
      sim.client.order(new Call.Create(Client.spec(SHOP, 4, 1), 0));
    }
    if (cutOff) {
      run(SECOND);
      sim.log.elect(1);
      run(5 * SECOND);
      sim.network.heal();
    }
    run(5 * SECOND);

    assertThat(entry.entry().openCursors()).isZero();
    assertThat(nextPage(first).refusal.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
  }

  @Test
  void pastTheQuotaAPinEnds() {
    Answer<?> unused = openCursor();
    for (SimNode node : sim.nodes) {
      node.pinDisk = 0.001;
      node.restartWith(GB);
    }
    settle();
    assertThat(nextPage(unused).refusal.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    Answer<?> first =
        outcome(new SimSearch(sim, entry, SHOP, new Read.Current(null, 0, true)).start()).answer;
    compact();
    settle();
    assertThat(nextPage(first).refusal.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    assertThat(other.memory().kept()).isEmpty();
  }

  @Test
  void aDeadReadersVersionIsFreedWithinTheMinute() {
    openCursor();
    run(SECOND);
    entry.crash();

    compact();
    assertThat(holdsAny(other, pinned)).isTrue();

    figure("ms to free", until(60 * SECOND, "its pin to expire", () -> !holdsAny(other, pinned)));
    until(60 * SECOND, "its lease to expire", () -> other.memory().kept().isEmpty());
  }

  @Test
  void aReaderThatOutlivesItsPinFinishesOnItsNodesOwnReference() {
    openCursor();
    SimSearch slow = search(entry, 0L);
    slow.readMs = 40 * SECOND;
    slow.start();
    sim.network.cut(List.of(entry), sim.coordinators);
    compact();
    run(25 * SECOND);
    sim.network.heal();

    run(10 * SECOND);
    assertThat(holdsAny(entry, pinned)).isTrue();
    settle();
  }
}
