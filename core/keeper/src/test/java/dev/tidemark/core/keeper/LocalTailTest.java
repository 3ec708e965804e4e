package dev.tidemark.core.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Lease;
import dev.tidemark.core.protocol.ReplicaReport.Trouble;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.core.protocol.TailNews;
import dev.tidemark.core.protocol.TailProgress;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.core.protocol.VersionDelta;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Served;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.TailSpan;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy has appended entry 2, and has not been told that it is in service. */
class LocalTailTest {
  private static final long BUDGET = 1 << 30;
  private static final Version BASE = Script.version(1, "a");
  private static final Served LONGER = new Served(1, 2, 2, 2);

  private final Script node = new Script(BUDGET);

  /** By position, how far the feed had come. */
  private final TreeMap<Long, Long> sentAt = new TreeMap<>();

  @BeforeEach
  void receiveAnEntry() {
    node.serve(BASE);
    tell(new TailNews.Begin("shop", 1, Script.BOTH));
    receiveEntry(0, 2, 10);
    node.appended();
    node.decided();
  }

  @Test
  void aLengthIsReadableOnceItIsAppendedAndCostsNoOpen() {
    receiveEntryFour();
    assertThat(reportedReadable()).isEqualTo(2);
    assertThatThrownBy(() -> read(1, 4)).isInstanceOf(TidemarkException.class);

    node.appended();

    assertThat(node.decided()).isEqualTo("append 1+2+4");
    assertThat(reportedReadable()).isEqualTo(4);
    assertThat(Stream.of(0, 2, 3, 4).map(length -> read(1, length)))
        .containsExactly("1 at 0", "+2+4 at 2", "+2+4 at 3", "+2+4 at 4");
  }

  @Test
  void writesOfOtherShardsLengthenItWithoutTheEngine() {
    tell(new TailNews.Entries("shop", 2, 7, List.of(), false));

    assertThat(node.decided()).isEmpty();
    assertThat(reportedReadable()).isEqualTo(7);
    assertThat(read(1, 7)).isEqualTo("+2 at 2");
  }

  @Test
  void aCopyThatKeepsUpIsReportedByItsNodesPositionAlone() {
    tell(new TailNews.Entries("shop", 2, 7, List.of(), false));

    FromPeer.TailReport last = node.sent(FromPeer.TailReport.class).getLast();
    assertThat(last.position()).isEqualTo(node.sequence - 1);
    assertThat(last.tails()).isEmpty();
  }

  @Test
  void aCopyThatTheNodeLetsGoOfIsListedAsLagging() {
    node.command(List.of(), "shop");
    tell(new TailNews.Entries("shop", 2, 7, List.of(), false));

    assertThat(reportedReadable()).isZero();
  }

  @Test
  void aSearchThatIsEarlyWaitsForItsEntry() {
    var found = new ArrayList<String>();
    node.keeper.awaitOpen("shop", List.of(Script.slice(1)), 4, () -> found.add(read(1, 4)));
    receiveEntryFour();
    assertThat(found).isEmpty();

    node.appended();

    assertThat(found).containsExactly("+2+4 at 4");
  }

  @Test
  void aNewBaseReplaysOnlyWhatItLacksAndIsNotReadyBefore() {
    receiveEntryFour();
    node.appended();
    receiveEntry(4, 6, 10);
    node.appended();
    tell(new TailNews.Promoted("shop", new Served(1, 6, 6, 6)));
    node.assign(BASE, Script.version(7, "a").with(new TailSpan(2, 4)));
    assertThat(node.opening.element().entries()).extracting(TailEntry::change).containsExactly(4L);
    node.decided();

    node.opened();
    assertThat(node.decided()).isEqualTo("replay 7+6");
    assertThat(node.holding().unready()).containsExactly(Script.slice(7));

    node.appended();
    assertThat(node.holding().unready()).isEmpty();
    assertThat(read(7, 6)).isEqualTo("+6 at 6");
    assertThatThrownBy(() -> read(7, 2)).isInstanceOf(TidemarkException.class);
  }

  @Test
  void aFlushNeedsNoRoomForItsSecondBuffer() {
    receiveEntry(2, 4, 1 << 20);
    node.appended();
    takeAllRoom();
    node.assign(BASE, Script.version(5, "a").with(TailSpan.at(2)));
    node.opened();
    node.appended();

    assertThat(read(5, 4)).isEqualTo("+4 at 4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiscardedEntryIsNeverReadAndWhatIsInServiceAlwaysIs(boolean stillAppending) {
    tell(new TailNews.Promoted("shop", LONGER));
    receiveEntryFour();
    if (!stillAppending) {
      node.appended();
    }
    tell(new TailNews.Begin("shop", 2, Script.BOTH));
    receiveEntry(2, 5, 10);
    while (!node.appending.isEmpty()) {
      assertThat(read(1, 2)).endsWith("at 2");
      assertThatThrownBy(() -> read(1, 4)).isInstanceOf(TidemarkException.class);
      node.appended();
    }

    assertThat(read(1, 5)).isEqualTo("+2+5 at 5");
  }

  @Test
  void aFailedAppendSaysWhyAndIsReplayed() {
    receiveEntryFour();
    node.keeper.appendFailed(node.appending.remove(), "no heap");
    node.settle();
    assertThat(node.holding().troubles()).extracting(Trouble::detail).containsExactly("no heap");
    assertThat(read(1, 2)).isEqualTo("+2 at 2");
    node.decided();

    node.pass(2 * Snapshots.REOPEN_MS);
    node.appended();

    assertThat(node.decided()).isEqualTo("replay 1+2+4");
    assertThat(node.holding().troubles()).isEmpty();
    assertThat(reportedReadable()).isEqualTo(4);
  }

  @Test
  void aBaseIsNotClosedUnderAnAppend() {
    receiveEntryFour();
    node.command(List.of(), "shop");
    assertThat(node.decided()).doesNotContain("close");

    node.appended();

    assertThat(node.decided()).isEqualTo("close 1, free a");
    assertThat(node.keeper.lineBytes()).isZero();
  }

  @Test
  void rowsAreCountedAtATickOrAtOnceIfThePlannerWaits() {
    assertThat(counts()).isEmpty();
    node.pass(Timing.LAG_MS);
    assertThat(counts()).containsExactly(2L);

    tell(new TailNews.Entries("shop", 2, 4, List.of(entry(4, 10)), true));
    node.appended();

    assertThat(counts()).containsExactly(2L, 4L);
  }

  @Test
  void aPinIsBuiltOnlyWhenItsBaseGoesAndItsPagesWaitForThat() {
    receiveEntryFour();
    node.appended();
    Stream.of(4, 0, 2).forEach(this::lease);
    node.decided();
    node.pass(Timing.LAG_MS);
    assertThat(node.decided()).isEmpty();

    node.assign(Script.version(5).with(TailSpan.at(4)), null);
    node.opened();
    assertThat(node.decided()).isEqualTo("park 1, build [2, 4], open 5");
    List<String> four = page(4);
    List<String> two = page(2);
    assertThat(two).isEmpty();

    // The build of the longer one fails.
    TailsToPark<String> job = node.parking.remove();
    List<Piece> built = Script.version(0, "t").pieces();
    node.keeper.tailsParked(job, List.of(new TailsToPark.Built(job.slices().getFirst(), built, 0)));
    node.settle();
    assertThat(node.decided()).isEqualTo("close 1, file a");
    node.freed("a");
    node.loaded("a", "t");

    assertThat(four).containsExactly("view_not_held");
    assertThat(two).containsExactly("a", "t");
    assertThat(node.keeper.parkedBytes()).isEqualTo(2 * Script.object("a").length());
  }

  @Test
  void aPinThatEndsDuringItsBuildLeavesNoFile() {
    lease(2);
    node.command(List.of(), "shop");
    node.keeper.lease(new Lease(new Lease.Id("n9", 2), "shop", List.of(), 2));
    node.decided();

    TailsToPark<String> job = node.parking.remove();
    List<Piece> built = Script.version(0, "t").pieces();
    node.keeper.tailsParked(job, List.of(new TailsToPark.Built(job.slices().getFirst(), built, 0)));
    node.settle();

    assertThat(node.decided()).isEqualTo("unpark 1, delete t, close 1, free a");
    assertThat(node.keeper.parkedBytes()).isZero();
  }

  @Test
  void aPinIsParkedBeforeItsEntriesAreDiscarded() {
    lease(2);
    tell(new TailNews.Begin("shop", 2, Script.BOTH));

    assertThat(node.parking.element().entries()).extracting(TailEntry::change).containsExactly(2L);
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
    node.pass(Timing.LAG_MS * 3);

    assertThat(node.holding().served()).isEqualTo(LONGER.version());
  }

  @Test
  void itAppendsNoNewEntryToABaseThatLacksAFieldOfNext() {
    Version current = BASE.naming(node.spec.definition());
    node.spec = node.spec.withField(Field.of("price", FieldType.LONG), null);
    node.assign(current, Script.version(3, "a").naming(node.spec.definition()));
    node.decided();

    receiveEntryFour();

    assertThat(node.decided()).isEmpty();
  }

  @Test
  void itReportsAnEntryThatHadToWaitForRoom() {
    node.pass(Timing.LAG_MS);
    long room = takeAllRoom();
    receiveEntryFour();
    node.pass(Timing.LAG_MS);
    assertThat(reportedReadable()).isEqualTo(2);

    node.decided();
    node.keeper.refund(room);
    node.pass(Timing.LAG_MS);

    assertThat(node.decided()).isEqualTo("append 1+2+4");
    node.appended();
    assertThat(reportedReadable()).isEqualTo(4);
  }

  @Test
  void aPinnedBaseKeepsItsOwnEntriesAndNoLaterOnes() {
    for (long flushed = 2; flushed < 40; flushed++) {
      Version plain = Script.version(flushed + 1, "a");
      assign(
          plain.with(TailSpan.at(flushed)), new Served(flushed + 1, flushed + 1, flushed, flushed));
      receiveEntry(flushed, flushed + 1, 1 << 20);
    }

    long one = entry(0, 1 << 20).charge();
    assertThat(node.keeper.memory().residentBytes()).isBetween(one, one + (1L << 20));
    assertThat(holdsTheEntry()).isTrue();
    assertThat(node.keeper.holds("shop", List.of(Script.slice(1)), 20)).isFalse();
  }

  @Test
  void aPinnedBasesBufferGoesOnceNoSearchReadsItAndComesBackForOne() {
    assign(BASE, LONGER);
    assign(Script.version(3, "a").with(TailSpan.at(2)), new Served(3, 3, 2, 2));
    node.opened();
    assertThat(node.keeper.lineBytes()).isEqualTo(entry(2, 10).charge());

    node.pass(2 * Timing.LAG_MS);
    assertThat(node.keeper.lineBytes()).isEqualTo(entry(2, 10).heapBytes());

    var found = new ArrayList<String>();
    node.keeper.awaitOpen("shop", List.of(Script.slice(1)), 2, () -> found.add(read(1, 2)));
    node.settle();
    node.appended();
    assertThat(found).containsExactly("+2 at 2");
    assertThat(node.keeper.lineBytes()).isEqualTo(entry(2, 10).charge());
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
      while (!node.appending.isEmpty()) {
        node.appended();
      }
      node.pass(Timing.LAG_MS);
    }
  }

  private long takeAllRoom() {
    long room = BUDGET - node.keeper.memory().residentBytes();
    assertThat(node.keeper.tryCharge(room)).isTrue();
    return room;
  }

  /** What a search would read. */
  private String read(long version, long length) {
    SliceAt<String> at =
        node.keeper.acquire("shop", List.of(Script.slice(version)), length).getFirst();
    at.slice().release();
    return at.opened() + " at " + at.length();
  }

  private List<Long> counts() {
    return node.sent(FromPeer.TailReport.class).stream()
        .flatMap(report -> report.tails().stream())
        .flatMap(progress -> progress.built().stream())
        .map(built -> built.rows().live().getFirst())
        .toList();
  }

  private void lease(long length) {
    node.keeper.lease(
        new Lease(new Lease.Id("n9", length), "shop", List.of(Script.slice(1)), length));
  }

  /** Starts a page, and gives the list that its segments or its refusal will go to. */
  private List<String> page(long length) {
    var seen = new ArrayList<String>();
    node.keeper.readParked(
        new Lease.Id("n9", length),
        Script.slice(1),
        1_000,
        new PageReader() {
          @Override
          public boolean readsInParts() {
            return false;
          }

          @Override
          public void read(ParkedSlice of, List<Piece> all, boolean last, Consumer<Boolean> ended) {
            all.forEach(piece -> seen.add(piece.content().rows().file()));
          }

          @Override
          public void refused(TidemarkException why) {
            seen.add(why.code().code());
          }
        });
    node.settle();
    return seen;
  }

  /** What the planner makes of the node's position and of its listings. */
  private long reportedReadable() {
    List<FromPeer.TailReport> reports = node.sent(FromPeer.TailReport.class);
    TailProgress listed = reports.stream().flatMap(it -> it.tails().stream()).toList().getLast();
    return listed.lags()
        ? listed.readable()
        : Math.max(listed.readable(), sentAt.floorEntry(reports.getLast().position()).getValue());
  }

  private void receiveEntryFour() {
    receiveEntry(2, 4, 10);
  }

  private void receiveEntry(long after, long change, int bytes) {
    tell(new TailNews.Entries("shop", after, change, List.of(entry(change, bytes)), false));
  }

  private static TailEntry entry(long change, int bytes) {
    return new TailEntry(change, 0, 0, 0, List.of(new ShardLines(0, new byte[bytes], 1, 0, 0, 0)));
  }

  private void tell(TailNews news) {
    sentAt.put(
        node.sequence,
        news instanceof TailNews.Entries more
            ? more.through()
            : news instanceof TailNews.Begin ? 0 : sentAt.lastEntry().getValue());
    node.receive(
        new ToPeer.Command(
            node.session, node.sequence++, List.of(), List.of(), List.of(), null, List.of(news)));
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
