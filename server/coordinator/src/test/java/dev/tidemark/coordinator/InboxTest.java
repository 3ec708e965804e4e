package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.status.Memory;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class InboxTest {
  private static final Call.Submit SEAL =
      new Call.Submit("shop", 1, List.of(), new Change.Seal(List.of()), false);

  private static final long HEAP_BYTES = 256 << 20;

  private long nowMs;
  private final Inbox inbox = new Inbox(() -> nowMs, HEAP_BYTES);

  @Test
  void aSealWaitsUntilThePlannerHasCaughtUpWithItsReports() throws InterruptedException {
    assertThat(inbox.call(SEAL)).isNotDone();
    for (int i = 0; i < 1_500; i++) {
      inbox.received("w1", new FromPeer.JobEnded(1, i, null, null));
    }

    assertThat(inbox.takeBurst(0)).noneMatch(Inbox.Called.class::isInstance);
    assertThat(inbox.takeBurst(0).getLast()).isInstanceOf(Inbox.Called.class);
    assertThat(inbox.size()).isZero();
  }

  @Test
  void longReportsFillTheLineSoonerAndGiveItAllBack() throws InterruptedException {
    FromPeer.Report report = report(1_023);
    for (int round = 0; round < 2; round++) {
      for (int i = 0; i < 100; i++) {
        inbox.received("n1", report);
      }
      for (int kept = 0; kept < Inbox.MAX_MESSAGES / 1_024; kept++) {
        assertThat(inbox.call(SEAL)).isNotDone();
        assertThat(inbox.takeBurst(0))
            .as("a seal waits for one of them at most")
            .hasExactlyElementsOfTypes(Inbox.Received.class, Inbox.Called.class);
      }
      assertThat(inbox.takeBurst(0)).isEmpty();
    }
  }

  @Test
  void callsAndOtherPeersPassLongReportsAndGetSomeTurnsBetweenThem() throws InterruptedException {
    var first = new Inbox.Received("n1", report(100));
    var second = new Inbox.Received("n2", report(100));
    var afterSecond = new Inbox.Received("n2", report(0));
    var afterFirst = new Inbox.Received("n1", report(0));
    List.of(first, second, afterSecond, afterFirst)
        .forEach(it -> inbox.received(it.peer(), it.message()));
    inbox.disconnected("n2");
    var describe = new Call.Describe("shop");
    var called = new Inbox.Called<>(describe, inbox.call(describe));
    assertThat(inbox.takeBurst(0)).containsExactly(first, afterFirst, called);

    nowMs += 100;
    assertThat(inbox.call(SEAL)).isNotDone();
    assertThat(inbox.takeBurst(0)).hasExactlyElementsOfTypes(Inbox.Called.class);

    nowMs += 25;
    assertThat(inbox.takeBurst(0))
        .containsExactly(second, afterSecond, new Inbox.Linked("n2", false));
    assertThat(inbox.size()).isZero();
  }

  @Test
  void theLineTakesFarMoreShortAppendsThanSeals() throws InterruptedException {
    var spec = new CollectionSpec("shop", 1, 1, 1, List.of(), Map.of());
    var lines = List.of(new ShardLines(0, new byte[100], 1, 0, 0, 0));
    var append = Call.Append.of(spec, new Call.Write("key", 0, null), lines);
    for (int i = 0; i < Inbox.MAX_SEALS / 2 * Inbox.REPORTS_PER_SEAL; i++) {
      assertThat(inbox.call(append)).isNotDone();
    }
    assertThat(inbox.call(append)).isCompletedExceptionally();
    assertThat(inbox.takeBurst(0)).hasSizeGreaterThan(1_000);
  }

  static List<Function<String, Call<?>>> longCalls() {
    var lines = List.of(new ShardLines(0, new byte[100_000], 1, 0, 0, 0));
    var logged = new StoredObject("1/1-a", 0, 100_000, 0, new byte[100_000]);
    var seal = new Change.Seal(List.of(new Content(ShardSet.of(0), 1, 0, logged, List.of())));
    List<List<String>> groups = Collections.nCopies(500, List.of("a".repeat(50), "b".repeat(50)));
    return List.of(
        name ->
            Call.Append.of(
                new CollectionSpec(name, 1, 1, 1, List.of(), Map.of()),
                new Call.Write("key", 0, null),
                lines),
        name -> new Call.Submit(name, 1, List.of(), seal, false),
        name -> new Call.SetSynonyms(name, groups));
  }

  @ParameterizedTest
  @MethodSource("longCalls")
  void longCallsStayWithinAShareOfTheHeapAndGiveItAllBack(Function<String, Call<?>> call)
      throws InterruptedException {
    long lineBytes = HEAP_BYTES / Inbox.HEAP_SHARE;
    for (int round = 0; round < 2; round++) {
      long taken = 0;
      for (int i = 0; i < 2_000; i++) {
        taken += inbox.call(call.apply("shop" + i % 50)).isDone() ? 0 : 100_000;
      }
      assertThat(taken).isBetween(lineBytes / 3, lineBytes);
      assertThat(inbox.call(new Call.Status("shop0"))).isNotDone();
      while (inbox.size() > 0) {
        inbox.takeBurst(0);
      }
    }
  }

  @Test
  void manyCollectionsTogetherStayWithinEachLine() {
    int seals = 0;
    int calls = 0;
    for (int i = 0; i < 2 * Inbox.MAX_CALLS; i++) {
      var seal = new Call.Submit("shop" + i, i, List.of(), SEAL.change(), false);
      seals += inbox.call(seal).isDone() ? 0 : 1;
      calls += inbox.call(new Call.Status("shop" + i)).isDone() ? 0 : 1;
    }
    assertThat(seals).isEqualTo(Inbox.MAX_SEALS - 1);
    assertThat(calls).isEqualTo(Inbox.MAX_CALLS - 1);
  }

  @Test
  void aCollectionPastItsShareOfTheLineIsRefusedSealsAndNothingElse() throws InterruptedException {
    for (int i = 0; i < Inbox.MAX_SEALS / 2; i++) {
      assertThat(inbox.call(SEAL)).isNotDone();
    }
    assertThat(inbox.call(SEAL)).isCompletedExceptionally();
    assertThat(inbox.call(new Call.Submit("shed", 2, List.of(), SEAL.change(), false))).isNotDone();
    assertThat(inbox.call(new Call.Confirm(List.of("shop")))).isNotDone();

    inbox.takeBurst(0);
    assertThat(inbox.call(SEAL)).isNotDone();
  }

  private static FromPeer.Report report(int extraPlaces) {
    var stalled = new ReplicaReport.Trouble(new StoredObject("1/1-a", 0, 1, 0), false, "down");
    var troubles = Collections.nCopies(extraPlaces * Inbox.PARTS_PER_PLACE, stalled);
    var holding =
        new ReplicaReport(
            "shop", List.of(), List.of(), List.of(), List.of(), 0, 0, 0, 0, troubles, null,
            List.of(), List.of(), List.of(), 0);
    return new FromPeer.Report(
        Session.NONE, 0, 0, Memory.NONE, List.of(holding), List.of(), 0, null, false, false);
  }
}
