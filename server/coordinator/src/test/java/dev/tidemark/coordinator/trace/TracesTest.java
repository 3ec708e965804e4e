package dev.tidemark.coordinator.trace;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.calls.CallRules;
import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Route;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.core.protocol.VersionDelta;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.Version;
import dev.tidemark.model.status.ChangeTrace;
import dev.tidemark.model.status.RecentFreshness;
import dev.tidemark.model.status.Stage;
import dev.tidemark.wire.TraceNotes;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Scripts of one seal on two nodes, in milliseconds. */
class TracesTest {
  private static final Version FIRST = version(1, 0);
  private static final Version SECOND = version(2, 1);
  private static final List<String> NODES = List.of("n1", "n2");

  private final Traces traces = new Traces("c1");
  private final Call.Submit submit =
      new Call.Submit("shop", 1, List.of(), new Change.Seal(List.of()), false);

  @BeforeEach
  void start() {
    append(0, 1, new CatalogRecord.TermStarted());
    NODES.forEach(node -> tell(node, 2, FIRST, null, false));
  }

  @Test
  void aDelayedAcknowledgementIsNotCounted() {
    save(1_001);
    loaded("n1", 1_005);
    loaded("n2", 1_009);
    promote(1_010);
    NODES.forEach(node -> admitted(node, 1_216, 200));
    assertEquals(
        "receive n1 1, network w1 1, upload w1 500, network c1 1, queue c1 1, network n2 5, load n2 2,"
            + " open n2 1, queue c1 1, commit c1 3, network n1 1, offer n1 1",
        finish(1_300));
    assertEquals(new RecentFreshness(1, 518, 518, 518), traces.archive.freshnessOf("shop"));
    traces.advance(62_000_000);
    assertEquals(RecentFreshness.NONE, traces.archive.lastMinute(62_000_000).all());
    assertTrue(traces.archive.find("shop", 1).isPresent());
  }

  @Test
  void aSealThatWaitsForMemorySaysSoBeforeItIsServed() {
    append(1_001, 1_004, saved());
    traces.saved(
        "shop", ((Change.Seal) submit.change()).segments(), false, 1, 1_000_000, 1_004_000);
    ChangeTrace soFar = traces.waiting(9_001_000).findAny().orElseThrow().trace();
    assertFalse(soFar.served());
    assertEquals("queue c1 1, room c1 8000", text(soFar));
  }

  @Test
  void aSleepersWriteDoesNotWaitForTheNextWake() {
    NODES.forEach(node -> traces.sent(node, new ToPeer.Open(new Session(1, 2), 1), 900_000));
    append(1_001, 1_004, saved());
    traces.saved(
        "shop", ((Change.Seal) submit.change()).segments(), false, 1, 1_000_000, 1_004_000);
    append(1_005, 1_008, new CatalogRecord.Skipped("shop", List.of(1L), 0));

    traces.advance(9_000_000);

    assertThat(traces.waiting(9_000_000)).isEmpty();
  }

  @Test
  void norDoesOneThatOnlyItsOwnEngineCanCheck() {
    NODES.forEach(node -> traces.sent(node, new ToPeer.Open(new Session(1, 2), 1), 900_000));
    append(1_001, 1_004, saved());
    traces.saved(
        "shop", ((Change.Seal) submit.change()).segments(), false, 1, 1_000_000, 1_004_000);
    traces.advance(90_000_000);
    assertThat(traces.waiting(90_000_000)).isEmpty();
  }

  @Test
  void aFollowerThatWasNotWaitedForIsNotBlamed() {
    save(1_001);
    loaded("n1", 1_005);
    promote(1_105);
    NODES.forEach(node -> admitted(node, 1_111, 0));
    assertTrue(finish(1_200).contains("open n1 1, queue c1 100, commit c1 3"));
  }

  @Test
  void aSilentEntryIsWaitedForUntilThePlannerDropsIt() {
    save(1_001);
    NODES.forEach(node -> loaded(node, 1_005));
    promote(1_006);
    admitted("n1", 1_012, 0);
    tell("n2", 2_500, SECOND, null, false);
    traces.advance(2_600_000);
    assertTrue(traces.archive.find("shop", 1).isEmpty());
    tell("n1", 3_500, SECOND, null, false);
    assertTrue(finish(3_600).endsWith("commit c1 3, offer n2 1491"));
  }

  @Test
  void aLongLoadOfTheVersionBeforeIsNotForgotten() {
    Version before = version(2, 0);
    NODES.forEach(node -> tell(node, 10, FIRST, before, false));
    append(9_001, 9_004, saved());
    traces.saved(
        "shop", ((Change.Seal) submit.change()).segments(), false, 1, 9_000_000, 9_004_000);
    loaded("n1", 20_000);
    append(20_001, 20_004, new CatalogRecord.Promoted("shop"));
    NODES.forEach(node -> tell(node, 20_004, before, version(3, 1), true));
    traces.advance(20_005_000);
    assertThat(text(traces.waiting(20_005_000).findAny().orElseThrow().trace()))
        .contains("behind n1 11000");
  }

  @Test
  void aSlowTraceOutlastsAFloodOfQuickOnes() {
    for (long change = 0; change <= 2 * Archive.MAX_KEPT; change++) {
      var trace = new ChangeTrace("shop", change, true, change == 0 ? 900 : 5, 0, 0, List.of());
      traces.archive.add(new Traced(trace, change), change);
    }
    assertEquals(0, traces.archive.slowestFirst().findFirst().orElseThrow().trace().change());
    assertTrue(traces.archive.find("shop", 0).isPresent());
    assertTrue(traces.archive.find("shop", 2 * Archive.MAX_KEPT).isPresent());
  }

  private CatalogRecord saved() {
    return CallRules.saved(new CollectionSpec("shop", 1, 1, 2, List.of(), Map.of()), submit);
  }

  /** It arrives a millisecond before {@code at}, and is answered three after. */
  private void save(long at) {
    NODES.forEach(node -> tell(node, at, FIRST, SECOND, false));
    append(at, at + 3, saved());
    traces.saved(
        "shop",
        ((Change.Seal) submit.change()).segments(),
        false,
        1,
        (at - 1) * 1_000,
        (at + 3) * 1_000);
    var worker =
        new TraceNotes.Held("w1", List.of(new TraceNotes.Lap(Stage.UPLOAD, 500_000)), 6_000);
    var write = new TraceNotes.Relayed("shop", 1, 80, 1_000, 0, 508_000, worker);
    traces.heard(
        "n1", new TraceNotes(List.of(write), List.of(), List.of(), List.of()), (at + 6) * 1_000);
  }

  private void loaded(String node, long at) {
    var loaded = new TraceNotes.Loaded("shop", 2, 2_000, 1_000);
    traces.heard(
        node, new TraceNotes(List.of(), List.of(loaded), List.of(), List.of()), at * 1_000);
  }

  private void promote(long at) {
    append(at, at + 3, new CatalogRecord.Promoted("shop"));
    NODES.forEach(node -> tell(node, at + 3, SECOND, null, true));
  }

  private void admitted(String node, long at, long since) {
    var admitted = new TraceNotes.Admitted("shop", 2, 1_000, since * 1_000);
    traces.heard(
        node, new TraceNotes(List.of(), List.of(), List.of(admitted), List.of()), at * 1_000);
  }

  private void append(long at, long committedAt, CatalogRecord record) {
    traces.appended(
        new RecordBatch(0, 1, List.of(record)),
        at * 1_000,
        CompletableFuture.completedFuture(committedAt * 1_000));
  }

  private void tell(String node, long at, Version current, @Nullable Version next, boolean offer) {
    var assignment =
        new Assignment(
            "shop",
            null,
            VersionDelta.between(null, current),
            next == null ? null : VersionDelta.between(current, next),
            List.of(SliceId.of(next == null ? current : next, ShardSet.all(1))),
            List.of(),
            offer ? new Route(1, current.number(), List.of()) : null,
            true);
    traces.sent(
        node,
        new ToPeer.Command(Session.NONE, 0, List.of(assignment), List.of(), List.of(), null),
        at * 1_000);
  }

  private String finish(long at) {
    traces.advance(at * 1_000);
    ChangeTrace trace = traces.archive.find("shop", 1).orElseThrow().trace();
    assertEquals(
        trace.totalMs(), trace.stages().stream().mapToDouble(ChangeTrace.Span::ms).sum(), 1e-6);
    return text(trace);
  }

  private static String text(ChangeTrace trace) {
    return trace.stages().stream()
        .map(span -> span.stage().label() + " " + span.process() + " " + Math.round(span.ms()))
        .collect(joining(", "));
  }

  private static Version version(long number, long through) {
    return new Version(number, through, List.of(number), List.of());
  }
}
