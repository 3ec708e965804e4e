package dev.tidemark.core.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.core.protocol.TailNews;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.core.protocol.VersionDelta;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.Served;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.TailSpan;
import dev.tidemark.model.Version;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A copy has been sent entry 2, and has not been told that it is in service. */
class LocalTailTest {
  private static final long BUDGET = 1 << 30;
  private static final Version BASE = Script.version(1, "a");
  private static final Served LONGER = new Served(1, 2, 2, 2);

  private final Script node = new Script(BUDGET);

  @BeforeEach
  void receiveAnEntry() {
    node.serve(BASE);
    var entry = new TailEntry(2, 0, 0, 0, List.of(new ShardLines(0, new byte[10], 1, 0, 0, 0)));
    node.receive(
        new ToPeer.Command(
            node.session,
            node.sequence++,
            List.of(),
            List.of(),
            List.of(),
            null,
            List.of(
                new TailNews.Begin("shop", 1, Script.BOTH),
                new TailNews.Entries("shop", 0, 2, List.of(entry), false))));
    node.settle();
  }

  @Test
  void itReportsALengthBeforeItBuildsItInSpareTime() {
    node.opened();
    node.decided();

    receiveEntryFour();

    assertThat(reportedReadable()).isEqualTo(4);
    assertThat(node.decided()).isEmpty();

    node.settle();

    assertThat(node.decided()).isEqualTo("open 1");
  }

  @Test
  void itKeepsWhatTheLastLeaderPromoted() {
    node.openSession(new Session(2, 1));
    assign(BASE, LONGER);

    assertThat(holdsTheEntry()).isTrue();
  }

  @Test
  void itDiscardsWhatAnOlderCatalogNeverServed() {
    assign(BASE, LONGER);
    node.openSession(new Session(2, 1));
    assign(BASE, new Served(1, 1, 1, 0));

    assertThat(holdsTheEntry()).isFalse();
  }

  @Test
  void itDiscardsWhatMayHaveBecomeASeal() {
    node.openSession(new Session(2, 1));
    assign(Script.version(2, "a", "b"), new Served(2, 3, 3, 3));

    assertThat(holdsTheEntry()).isFalse();
  }

  @Test
  void itAdmitsSearchesAtAMissedLengthWithoutANewOffer() {
    node.openSession(new Session(1, 2));
    assign(BASE, LONGER);
    node.opened();
    node.pass(Timing.LAG_MS * 3);

    assertThat(node.holding().served()).isEqualTo(LONGER.version());
  }

  @Test
  void itBuildsNoNewEntryOnABaseThatLacksAFieldOfNext() {
    node.opened();
    Version current = BASE.naming(node.spec.definition());
    node.spec = node.spec.withField(Field.of("price", FieldType.LONG), null);
    node.assign(current, Script.version(3, "a").naming(node.spec.definition()));
    node.decided();

    receiveEntryFour();

    assertThat(node.decided()).isEmpty();
  }

  @Test
  void itReportsAnEntryThatHadToWaitForRoom() {
    node.opened();
    node.pass(Timing.LAG_MS);
    long room = BUDGET - node.keeper.memory().residentBytes();
    assertThat(node.keeper.tryCharge(room)).isTrue();
    receiveEntryFour();
    node.pass(Timing.LAG_MS);
    assertThat(reportedReadable()).isEqualTo(2);

    node.decided();
    node.keeper.refund(room);
    node.pass(Timing.LAG_MS);

    assertThat(node.decided()).isEqualTo("open 1");
    node.opened();
    assertThat(reportedReadable()).isEqualTo(4);
  }

  @Test
  void aPinnedBaseKeepsItsOwnEntriesAndNoLaterOnes() {
    node.opened();
    var lines = List.of(new ShardLines(0, new byte[1 << 20], 1, 0, 0, 0));
    for (long flushed = 2; flushed < 40; flushed++) {
      Version plain = Script.version(flushed + 1, "a");
      assign(
          plain.with(TailSpan.at(flushed)), new Served(flushed + 1, flushed + 1, flushed, flushed));
      var entry = new TailEntry(flushed + 1, 0, 0, 0, lines);
      var news = new TailNews.Entries("shop", flushed, flushed + 1, List.of(entry), false);
      node.receive(
          new ToPeer.Command(
              node.session, node.sequence++, List.of(), List.of(), List.of(), null, List.of(news)));
      node.settle();
    }

    assertThat(node.keeper.memory().residentBytes()).isBetween(1L << 20, 3L << 20);
    assertThat(holdsTheEntry()).isTrue();
    assertThat(node.keeper.holds("shop", List.of(Script.slice(1)), 20)).isFalse();
  }

  @Test
  void whatWasBuiltOnAPinnedBaseGoesOnceNoSearchReadsIt() {
    node.opened();
    assign(BASE, LONGER);
    assign(Script.version(3, "a").with(TailSpan.at(2)), new Served(3, 3, 2, 2));
    node.opened();
    node.decided();

    node.pass(2 * Timing.LAG_MS);

    assertThat(node.decided()).isEqualTo("close 1");
    assertThat(holdsTheEntry()).isTrue();
  }

  @Test
  void aNewEntryIsServedIfThereIsRoomBesideAPinnedBase() {
    assertThat(readableBesideAPinnedMegabyte(3 << 19)).isEqualTo(6);
  }

  @Test
  void theRoomThatAFlushHasFreedIsReportedAsTakenUntilItsPinEnds() {
    readableBesideAPinnedMegabyte(3 << 19);
    assertThat(node.report().pinnedLineBytes()).isBetween(1L << 20, (1L << 20) + 999);

    node.assign(Script.version(5, "a").with(TailSpan.at(4)), null);

    assertThat(node.report().pinnedLineBytes()).isZero();
  }

  /** The node has {@code room}, of which the flushed entries take a megabyte. */
  private long readableBesideAPinnedMegabyte(long room) {
    node.opened();
    receiveEntry(2, 4, 1 << 20);
    openAll();
    assign(BASE, new Served(1, 4, 4, 4));
    assign(Script.version(5, "a").with(TailSpan.at(4)), new Served(5, 5, 4, 4));
    openAll();
    long free = BUDGET - node.keeper.memory().residentBytes();
    assertThat(node.keeper.tryCharge(free + (1 << 20) - room)).isTrue();

    receiveEntry(4, 6, 1_000);
    openAll();
    return reportedReadable();
  }

  private void openAll() {
    for (int turn = 0; turn < 4; turn++) {
      while (!node.opening.isEmpty()) {
        node.opened();
      }
      node.pass(Timing.LAG_MS);
    }
  }

  private long reportedReadable() {
    return node.sent(FromPeer.TailReport.class).getLast().tails().getLast().readable();
  }

  private void receiveEntryFour() {
    receiveEntry(2, 4, 10);
  }

  private void receiveEntry(long after, long change, int bytes) {
    var entry =
        new TailEntry(change, 0, 0, 0, List.of(new ShardLines(0, new byte[bytes], 1, 0, 0, 0)));
    node.receive(
        new ToPeer.Command(
            node.session,
            node.sequence++,
            List.of(),
            List.of(),
            List.of(),
            null,
            List.of(new TailNews.Entries("shop", after, change, List.of(entry), false))));
  }

  private void assign(Version current, Served served) {
    node.command(
        List.of(
            new Assignment(
                "shop",
                node.spec,
                VersionDelta.between(null, current),
                null,
                Stream.of(1L, current.number()).distinct().map(Script::slice).toList(),
                List.of(),
                null,
                true,
                null,
                served)));
  }

  private boolean holdsTheEntry() {
    return node.keeper.holds("shop", List.of(Script.slice(1)), 2);
  }
}
