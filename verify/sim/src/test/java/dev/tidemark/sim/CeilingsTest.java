package dev.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.catalog.collection.Tail;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Timing;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Lengths are promoted without a record, and taken back by one when the copies cannot hold them.
 */
class CeilingsTest extends Script {
  private SimNode entry;
  private long version;

  @BeforeEach
  void serveOneEntry() {
    cluster(2, GB);
    collection(SHOP, 2, 2, 0);
    saved(
        write(SHOP, IntStream.range(1_000, 3_000), Row.BYTES)); // No few entries are worth a flush.
    sim.await(60 * SECOND, sim.convergence::unsettled);
    sim.client.appends = true;
    served(SHOP, append(1), SECOND);
    run(SECOND);
    entry = holderOf(0);
    version = answerAt(entry);
  }

  @Test
  void aWriteIsServedAfterOneCommit() {
    long before = sim.log.catalog.position();
    long change = append(2);
    served(SHOP, change, 20);
    run(20);

    assertThat(sim.log.catalog.position()).isEqualTo(before + 1);
    assertThat(outcome(search(entry, null).start()).answer.through()).isEqualTo(change);
  }

  @Test
  void aSearchWithoutAVersionWaitsForNoLengthThatWasNotOffered() {
    stallCopies();
    long change = append(2);

    assertThat(tail().length()).isEqualTo(change);
    assertAnswersAtOnce(version);
    assertThat(status(SHOP).current().version()).isEqualTo(version);
  }

  @Test
  void aNewLeaderAnswersSuchASearchOnlyOnceTheCopiesHaveAllThatMayHaveBeenOffered() {
    stallCopies();
    long change = append(2);
    failOver();
    run(Timing.LAG_MS);

    assertThat(outcome(search(entry, null).start()).refusal).isNotNull();
    assertThat(answerAt(entry)).as("with a version").isEqualTo(version);

    sim.network.tap = Network.UNTAPPED;
    failOver();
    served(SHOP, change, 2 * SECOND);
    assertThat(outcome(search(entry, null).start()).answer.through()).isEqualTo(change);
  }

  @Test
  void aStalledLengthIsTakenBackSoThatTheOldVersionOutlastsAFailover() {
    stallCopies();
    append(2);
    until(2 * Timing.LAG_MS, "a ceiling", () -> tail().isCapped());
    failOver();
    run(SECOND);

    assertAnswersAtOnce(version);
  }

  @Test
  void aCeilingIsLiftedOnceTheCopiesHoldWhatIsAboveIt() {
    stallCopies();
    append(2);
    until(2 * Timing.LAG_MS, "a ceiling", () -> tail().isCapped());
    sim.network.tap = Network.UNTAPPED;

    served(SHOP, append(3), 100);
    assertThat(tail().isCapped()).isFalse();
    assertThat(tail().log().count()).isEqualTo(3);
  }

  @Test
  void entriesThatStayAboveACeilingBecomeASeal() {
    stallCopies();
    long change = append(2);

    until(3 * Timing.STALL_MS, "a seal", () -> !tail().log().has(change));
    sim.network.tap = Network.UNTAPPED;
    served(SHOP, change, 5 * SECOND);
    settle();
  }

  @Test
  void aBaseEntersServiceAtTheLengthThatItsCopiesHold() {
    stallCopies();
    long base = current(SHOP).number();
    long held = tail().length();
    long change = append(2);
    sim.client.order(new Call.CompactAll(SHOP));
    until(3 * SECOND, "the flush", () -> current(SHOP).number() > base);
    run(Timing.TICK_MS);

    SimSearch search = outcome(search(entry, null).start());
    assertThat(search.answer.version()).isGreaterThan(version);
    assertThat(search.answer.through()).isEqualTo(held).isLessThan(change);
  }

  private long append(int id) {
    return saved(write(SHOP, IntStream.of(id), Row.BYTES));
  }

  private Tail tail() {
    return sim.state(SHOP).tail();
  }

  private void assertAnswersAtOnce(long expected) {
    SimSearch search = search(entry, null).start();
    until(50, "an answer", search::ended);
    assertThat(search.refusal).isNull();
    assertThat(search.answer.version()).isEqualTo(expected);
  }

  /** The leader hears of no line that the copies take from now on. */
  private void stallCopies() {
    sim.network.tap =
        new Network.Tap() {
          @Override
          public void fromPeer(String from, String to, FromPeer message, Consumer<FromPeer> send) {
            send.accept(
                message instanceof FromPeer.TailReport report
                    ? new FromPeer.TailReport(report.session(), report.sequence(), -1, List.of())
                    : message);
          }
        };
  }
}
