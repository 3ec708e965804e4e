package dev.tidemark.core.entry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Lease;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Route;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Copy;
import dev.tidemark.model.Definition;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.Served;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The entry n1, of a collection whose shard 0 is on n1 and n2 and whose shard 1 is on n3 and n4.
 */
class QueryRouterTest implements QueryRouter.Io {
  private static final CollectionSpec SPEC =
      new CollectionSpec("shop", 1, 2, 2, List.of(), Map.of());
  private static final List<Copy> COPIES =
      List.of(copy("n1", "0"), copy("n2", "0"), copy("n3", "1"), copy("n4", "1"));

  private final List<Consumer<Call.Confirmed>> confirmations = new ArrayList<>();
  private final QueryRouter entry = new QueryRouter("n1", 0, this, 0);
  private final RoutePins gate = entry.addGate("shop", () -> {});
  private final Map<String, String> leases = new TreeMap<>();
  private List<String> deaf = List.of();
  private int leasesSent;
  private int backlog;
  private long nowMs;
  private long lastRoute;

  @Override
  public void confirm(Call.Confirm call, Consumer<Call.Confirmed> reply) {
    confirmations.add(reply);
  }

  @Override
  public void lease(String node, Lease lease, Runnable taken) {
    if (!deaf.contains(node)) {
      leases.compute(node + lease.id(), (_, _) -> lease.views().isEmpty() ? null : node);
      leasesSent++;
      taken.run();
    }
  }

  @Override
  public int backlog(String collection) {
    return backlog;
  }

  private static final class Client implements Caller<String> {
    final ArrayDeque<ShardRequest<String>> asks = new ArrayDeque<>();
    ShardSet shards = ShardSet.all(2);
    List<Field> fields = List.of();
    String outcome = "waiting";
    String reason = "";
    boolean gone;
    long cursor;
    int moreRounds;

    @Override
    public boolean hasGone() {
      return gone;
    }

    @Override
    public ShardSet prepare(CollectionSpec spec) {
      if (!spec.fields().containsAll(fields)) {
        throw new TidemarkException(ErrorCode.BAD_REQUEST, "no such field");
      }
      return shards;
    }

    @Override
    public void send(ShardRequest<String> ask) {
      asks.add(ask);
    }

    @Override
    public boolean asksAgain(List<Part<String>> parts) {
      return moreRounds-- > 0;
    }

    @Override
    public void answer(Answer<String> answer) {
      cursor = answer.cursor();
      end(
          "v"
              + answer.version()
              + " "
              + answer.parts().stream().map(Part::found).sorted().toList());
    }

    @Override
    public void refuse(TidemarkException why) {
      reason = why.getMessage();
      end(why.code().code());
    }

    @Override
    public void forward() {
      end("forwarded");
    }

    private void end(String how) {
      assertThat(outcome).isEqualTo("waiting");
      outcome = how;
    }

    List<String> asked() {
      return asks.stream().map(ShardRequest::node).toList();
    }

    String finish() {
      while (!asks.isEmpty()) {
        reply(asks.remove());
      }
      return outcome;
    }
  }

  private static Copy copy(String node, String shards) {
    return new Copy(node, ShardSet.parse(shards));
  }

  private static Version version(long number) {
    var rows = new StoredObject("1/1-v" + number, 0, 1, 0);
    var content = new Content(ShardSet.all(2), 1, 0, rows, List.of());
    var piece = Piece.whole(new Segment(number, number, Segment.Origin.SEAL, content));
    return new Version(number, 10 * number, List.of(number, number), List.of(piece));
  }

  private static Part<String> part(SliceId views, long versionRead) {
    long digest = new Digests(2, version(versionRead).pieces()).of(views.shards());
    return new Part<>("any", views, digest, views.shards().toString());
  }

  private static void reply(ShardRequest<String> ask) {
    ask.answered(ask.views().stream().map(views -> part(views, views.viewVersion())).toList(), 0);
  }

  private static void refuse(ShardRequest<String> ask, ErrorCode code) {
    ask.failed(new TidemarkException(code, "no"));
  }

  private void offer(long version, List<Copy> copies) {
    gate.offer(
        SPEC,
        new Route(++lastRoute, version, copies),
        version(version),
        Served.of(version(version)),
        nowMs);
  }

  private Client search(Read read) {
    var client = new Client();
    entry.search("shop", read, 5_000, client, nowMs);
    return client;
  }

  private Client search(Long minVersion) {
    return search(new Read.Current(minVersion, 0, false));
  }

  private Client plainSearch() {
    return search((Long) null);
  }

  private void confirmed(int batch, long version) {
    confirmations
        .get(batch)
        .accept(new Call.Confirmed(List.of(version), List.of(SPEC.id()), List.of()));
  }

  private void pass(long ms) {
    for (long end = nowMs + ms; nowMs < end; entry.advance(nowMs)) {
      nowMs += QueryRouter.TICK_MS;
    }
  }

  @BeforeEach
  void admit() {
    offer(1, COPIES);
  }

  private Client searchOfColour() {
    var client = new Client();
    client.fields = List.of(Field.of("colour", FieldType.KEYWORD));
    entry.search("shop", new Read.Current(1L, 0, false), 5_000, client, nowMs);
    return client;
  }

  @Test
  void aSearchOfAnUnknownFieldWaitsForTheVersionThatDefinesIt() {
    Client client = searchOfColour();
    confirmations
        .getFirst()
        .accept(new Call.Confirmed(List.of(1L), List.of(SPEC.id()), List.of("shop")));
    offer(2, COPIES); // It was chosen before the field was added.
    confirmed(1, 3);
    assertThat(client.outcome).isEqualTo("waiting");

    Version defining = version(3).naming(new Definition(client.fields, Map.of(), List.of()));
    gate.offer(SPEC, new Route(++lastRoute, 3, COPIES), defining, Served.of(defining), nowMs);
    assertThat(client.finish()).isEqualTo("v3 [0, 1]");
  }

  @Test
  void itIsRefusedForGoodOnlyOnceNoLaterDefinitionExists() {
    Client unheard = searchOfColour();
    pass(5_000);
    assertThat(unheard.outcome).isEqualTo("behind");

    Client heard = searchOfColour();
    pass(Confirmations.RESEND_MS);
    confirmed(confirmations.size() - 1, 1);
    assertThat(heard.outcome).isEqualTo("bad_request");
  }

  @Test
  void asksItsOwnCopyLastAndOneOtherNodeForTheRest() {
    Client client = search(1L);
    assertThat(client.asked()).hasSize(2).endsWith("n1").doesNotContain("n2");
    assertThat(client.finish()).isEqualTo("v1 [0, 1]");
    assertThat(confirmations).isEmpty();
    assertThat(entry.runningSearches()).isZero();
  }

  @Test
  void sendsOneMessageToANodeWithTwoCopies() {
    offer(1, List.of(copy("n2", "0"), copy("n2", "1")));
    Client client = search(1L);
    assertThat(client.asked()).containsExactly("n2");
    assertThat(client.finish()).isEqualTo("v1 [0, 1]");
  }

  @Test
  void asksOnlyForTheShardsThatItNeeds() {
    var lookUp = new Client();
    lookUp.shards = ShardSet.of(0);
    entry.search("shop", new Read.Current(1L, 0, false), 5_000, lookUp, nowMs);
    assertThat(lookUp.finish()).isEqualTo("v1 [0]");
  }

  @Test
  void prefersTheLessBusyCopy() {
    backlog = 100;
    entry.peers().get("n3").heard(50, nowMs);
    assertThat(search(1L).asked()).containsExactlyInAnyOrder("n2", "n4");
  }

  @Test
  void equalCopiesShareTheSearches() {
    int toN3 = 0;
    for (int i = 0; i < 1_000; i++) {
      Client client = search(1L);
      toN3 += client.asked().contains("n3") ? 1 : 0;
      client.finish();
    }
    assertThat(toN3).isBetween(400, 600);
  }

  @Test
  void aRunningSearchPinsItsRoute() {
    Client client = search(1L);
    offer(2, COPIES);
    offer(3, COPIES);
    assertThat(gate.admitting()).isEqualTo(new ReplicaReport.Pin(3, 3));
    assertThat(gate.pins()).containsExactly(new ReplicaReport.Pin(1, 1));
    assertThat(client.finish()).isEqualTo("v1 [0, 1]");
    assertThat(gate.pins()).isEmpty();
  }

  @Test
  void aRefusalGoesToTheOtherCopyAndThenToTheClient() {
    Client client = search(1L);
    refuse(client.asks.removeLast(), ErrorCode.VIEW_NOT_HELD);
    assertThat(client.asked()).endsWith("n2");
    refuse(client.asks.removeLast(), ErrorCode.VIEW_NOT_HELD);
    assertThat(client.finish()).isEqualTo("view_not_held");
  }

  @Test
  void aSearchThatLosesEveryCopyStartsAgainAtALaterRoute() {
    Client client = search(1L);
    ShardRequest<String> late = client.asks.removeFirst();
    offer(2, COPIES);
    refuse(client.asks.remove(), ErrorCode.VIEW_NOT_HELD);
    refuse(client.asks.remove(), ErrorCode.VIEW_NOT_HELD);
    reply(late);
    assertThat(gate.pins()).isEmpty();
    assertThat(client.finish()).isEqualTo("v2 [0, 1]");
  }

  @Test
  void aReplyWithOtherContentIsNeverUsed() {
    Client client = search(1L);
    ShardRequest<String> own = client.asks.removeLast();
    own.answered(List.of(part(own.views().getFirst(), 2)), 0);
    client.asks.removeLast().answered(List.of(), 0);
    assertThat(client.finish()).isEqualTo("view_not_held");
  }

  @Test
  void aShardWithNoCopyIsARefusalAndNotAPartialAnswer() {
    offer(1, List.of(copy("n1", "0")));
    assertThat(search(1L).finish()).isEqualTo("unavailable");
  }

  @Test
  void aSilentNodeIsHedgedThenAvoidedThenProbed() {
    Client client = search(1L);
    ShardRequest<String> silent = client.asks.removeFirst();
    client.finish();
    pass(UsualLatency.LEAST_PROMPT_MS);
    assertThat(client.finish()).isEqualTo("v1 [0, 1]");

    assertThat(asksOf20Searches(silent.node())).isEmpty();
    pass(PeerHealth.PROBE_MS);
    List<ShardRequest<String>> probes = asksOf20Searches(silent.node());
    assertThat(probes).hasSize(1);
    reply(probes.getFirst());
    assertThat(asksOf20Searches(silent.node())).isNotEmpty();
  }

  @Test
  void aSlowNodeIsHedgedOnlyIfNoBacklogExplainsIt() {
    offer(1, List.of(copy("n2", "0-1"), copy("n3", "0-1")));
    Client client = search(1L);
    PeerHealth.Peer slow = entry.peers().get(client.asks.remove().node());
    for (long waited = 0; waited < 2 * FanOut.HEDGE_BUSY_MS; waited += QueryRouter.TICK_MS) {
      slow.heard(100, nowMs);
      pass(QueryRouter.TICK_MS);
    }
    assertThat(client.asks).isEmpty();
    slow.heard(0, nowMs);
    pass(QueryRouter.TICK_MS);
    assertThat(client.finish()).isEqualTo("v1 [0-1]");
  }

  @Test
  void aNodeThatAnswersLateIsAvoidedLikeADeadOne() {
    offer(1, List.of(copy("n2", "0-1"), copy("n3", "0-1")));
    var late = new ArrayDeque<ShardRequest<String>>();
    var waiting = new ArrayList<Client>();
    int askedLate = 0;
    while (nowMs < 10_000) {
      for (int i = 0; i < 10; i++) {
        waiting.add(search(1L));
      }
      for (Client client : waiting) {
        for (var ask = client.asks.poll(); ask != null; ask = client.asks.poll()) {
          if (ask.node().equals("n2")) {
            late.add(ask);
            askedLate++;
          } else {
            reply(ask);
          }
        }
      }
      waiting.removeIf(client -> !client.outcome.equals("waiting"));
      assertThat(late)
          .allMatch(ask -> ask.state == ShardRequest.State.ENDED || nowMs - ask.sentAtMs < 100);
      while (!late.isEmpty() && nowMs - late.element().sentAtMs >= 250) {
        reply(late.remove());
      }
      pass(QueryRouter.TICK_MS);
    }
    assertThat(askedLate).as("of 5,000").isLessThan(30);
  }

  @Test
  void aSearchWhoseClientHasGoneEndsAndUnpins() {
    Client client = search(1L);
    offer(2, COPIES);
    client.gone = true;
    pass(QueryRouter.TICK_MS);
    assertThat(entry.runningSearches()).isZero();
    assertThat(gate.pins()).isEmpty();
  }

  @Test
  void oneCollectionsWaitersAndCursorsLeaveRoomForAnothers() {
    var spec = new CollectionSpec("other", 2, 2, 2, List.of(), Map.of());
    entry
        .addGate("other", () -> {})
        .offer(spec, new Route(99, 1, COPIES), version(1), Served.of(version(1)), nowMs);
    for (int i = 0; i < QueryRouter.MAX_SEARCHES; i++) {
      search(new Read.Current(1L, 0, true)).finish();
      search(new Read.Current(1L, 999, false));
    }
    assertThat(search(new Read.Current(1L, 999, false)).outcome).isEqualTo("overloaded");

    var client = new Client();
    entry.search("other", new Read.Current(null, 0, true), 5_000, client, nowMs);
    confirmed(0, 1);
    assertThat(client.finish()).isEqualTo("v1 [0, 1]");
  }

  /** What {@code node} is asked, and leaves unanswered, while all others answer. */
  private List<ShardRequest<String>> asksOf20Searches(String node) {
    var unanswered = new ArrayList<ShardRequest<String>>();
    for (int i = 0; i < 20; i++) {
      for (ShardRequest<String> ask : search(1L).asks) {
        if (ask.node().equals(node)) {
          unanswered.add(ask);
        } else {
          reply(ask);
        }
      }
    }
    return unanswered;
  }

  @Test
  void aLateReplyThatOverlapsAHedgeCountsNoShardTwice() {
    entry.peers().get("n3").heard(5, nowMs);
    entry.peers().get("n4").heard(5, nowMs);
    offer(1, List.of(copy("n2", "0-1"), copy("n3", "0"), copy("n4", "1")));
    Client client = search(1L);
    ShardRequest<String> wide = client.asks.remove();
    pass(UsualLatency.LEAST_PROMPT_MS);
    reply(client.asks.remove());
    reply(wide);
    assertThat(client.outcome).isEqualTo("waiting");

    refuse(client.asks.remove(), ErrorCode.UNAVAILABLE);
    assertThat(client.asked()).containsExactly("n2");
    assertThat(client.finish()).isEqualTo("v1 [0, 1]");
  }

  @Test
  void theRefusalNamesAShardThatIsDown() {
    offer(1, List.of(copy("n2", "0-1")));
    Client client = search(1L);
    refuse(client.asks.remove(), ErrorCode.UNAVAILABLE);

    assertThat(client.reason).isEqualTo("shard 0 has no copy that is ready: no");
  }

  @Test
  void aSearchThatNobodyAnswersTimesOutAndUnpins() {
    Client client = search(1L);
    offer(2, COPIES);
    pass(5_000);
    assertThat(client.outcome).isEqualTo("timeout");
    assertThat(gate.pins()).isEmpty();
  }

  @Test
  void anEntryThatIsBehindWaitsThenRefuses() {
    Client soon = search(2L);
    Client never = search(3L);
    Client ownWrite = search(new Read.Current(1L, 30, false));
    offer(2, COPIES);
    assertThat(soon.finish()).isEqualTo("v2 [0, 1]");
    pass(Search.BEHIND_MS);
    assertThat(never.outcome).isEqualTo("behind");
    offer(3, COPIES);
    assertThat(ownWrite.finish()).isEqualTo("v3 [0, 1]");
  }

  @Test
  void aSearchMayWaitLongForASealButNotPinForLong() {
    var patient = new Client();
    entry.search("shop", new Read.Current(1L, 20, false), 120_000, patient, nowMs);
    pass(6 * Timing.MAX_DEADLINE_MS);
    offer(2, COPIES);
    pass(Timing.MAX_DEADLINE_MS - QueryRouter.TICK_MS);
    assertThat(patient.outcome).isEqualTo("waiting");
    pass(QueryRouter.TICK_MS);
    assertThat(patient.outcome).isEqualTo("timeout");
  }

  @Test
  void aNodeThatStopsBeingAnEntryForwards() {
    Client waiting = search(2L);
    gate.stop(nowMs);
    assertThat(waiting.outcome).isEqualTo("forwarded");
    assertThat(search(1L).outcome).isEqualTo("forwarded");
  }

  @Test
  void aSearchWithoutAVersionIsConfirmedByABatchSentAfterItArrived() {
    Client first = plainSearch();
    Client second = plainSearch();
    Client third = plainSearch();
    assertThat(List.of(first.finish(), second.finish(), third.finish())).containsOnly("waiting");

    confirmed(0, 1);
    assertThat(first.outcome).isEqualTo("v1 [0, 1]");
    assertThat(second.outcome).isEqualTo("waiting");

    confirmed(1, 2);
    offer(2, COPIES);
    assertThat(List.of(second.finish(), third.finish())).containsOnly("v2 [0, 1]");
    assertThat(confirmations).hasSize(2);
  }

  @Test
  void aLostConfirmationIsSentAgainUntilTheDeadline() {
    Client client = plainSearch();
    client.finish();
    pass(5_000);
    assertThat(confirmations).hasSize((int) (5_000 / Confirmations.RESEND_MS));
    assertThat(client.outcome).isEqualTo("unavailable");
  }

  @Test
  void aDroppedCollectionIsNotFound() {
    Client client = plainSearch();
    confirmed(0, 0);
    assertThat(client.finish()).isEqualTo("not_found");
  }

  @Test
  void unconfirmedSearchesLeaveRoomForThoseWithAVersion() {
    for (int i = 0; i < QueryRouter.MAX_SEARCHES; i++) {
      plainSearch().finish();
    }
    assertThat(plainSearch().outcome).isEqualTo("overloaded");
    assertThat(search(1L).finish()).isEqualTo("v1 [0, 1]");
  }

  private Read.NextPage openCursor() {
    Client first = search(new Read.Current(1L, 0, true));
    first.finish();
    return new Read.NextPage(first.cursor, 1);
  }

  @Test
  void aPinnedCursorFollowsItsVersionsCopiesAndLastsAnHourIfItIsUsed() {
    Read.NextPage page = openCursor();
    assertThat(leases.values()).containsExactly("n1", "n2", "n3", "n4");
    offer(1, List.of(copy("n5", "0-1")));
    assertThat(leases.values()).containsExactly("n1", "n2", "n3", "n4", "n5");
    offer(2, COPIES);
    assertThat(gate.pins()).isEmpty();
    entry.removeGate("shop");

    leasesSent = 0;
    while (nowMs < PinnedCursors.LONGEST_MS) {
      Client next = search(page);
      assertThat(next.asked()).containsExactly("n5");
      assertThat(next.finish()).isEqualTo("v1 [0-1]");
      pass(PinnedCursors.IDLE_MS / 2);
    }
    assertThat(leasesSent).isEqualTo(5 * PinnedCursors.LONGEST_MS / PinnedRoute.RENEW_MS);
    assertThat(search(page).outcome).isEqualTo("cursor_expired");
    assertThat(leases).isEmpty();
  }

  @Test
  void aCursorHoldsTheBarrierUntilEveryCopyHasItsLeaseOrForAsLongAsASearchMay() {
    deaf = List.of("n4");
    openCursor();
    offer(2, COPIES);
    pass(PinnedRoute.RETRY_MS);
    assertThat(gate.pins()).hasSize(1);
    deaf = List.of();
    pass(PinnedRoute.RETRY_MS);
    assertThat(gate.pins()).isEmpty();

    deaf = List.of("n4");
    openCursor();
    offer(3, COPIES);
    pass(Timing.MAX_DEADLINE_MS);
    assertThat(gate.pins()).isEmpty();
  }

  @Test
  void aCursorExpiresOnlyIfEveryCopyOfAShardHasLostItsVersion() {
    offer(1, List.of(copy("n2", "0-1"), copy("n3", "0-1")));
    Read.NextPage page = openCursor();
    offer(2, COPIES);

    Client oneIsDown = search(page);
    refuse(oneIsDown.asks.remove(), ErrorCode.UNAVAILABLE);
    refuse(oneIsDown.asks.remove(), ErrorCode.VIEW_NOT_HELD);
    assertThat(oneIsDown.outcome).isEqualTo("unavailable");

    Client lost = search(page);
    refuse(lost.asks.remove(), ErrorCode.VIEW_NOT_HELD);
    refuse(lost.asks.remove(), ErrorCode.VIEW_NOT_HELD);
    assertThat(lost.outcome).isEqualTo("cursor_expired");
  }

  @Test
  void aCursorGoesOnFromItsFirstCopiesWhateverRoutesFollow() {
    for (int seed = 0; seed < 200; seed++) {
      var dice = new Random(seed);
      long version = 2L * seed + 1;
      List<Copy> first = someCopies(dice);
      offer(version, first);
      Client opener = search(new Read.Current(1L, 0, true));
      opener.finish();
      Set<String> taken = Set.copyOf(leases.keySet());
      for (int moves = 1 + dice.nextInt(3); moves > 0; moves--) {
        offer(version, someCopies(dice).subList(0, 1 + dice.nextInt(2)));
      }
      offer(version + 1, COPIES);
      assertThat(leases.keySet()).containsAll(taken);

      // No later copy has the version, as when the cursor reads an earlier length of the tail.
      Client page = search(new Read.NextPage(opener.cursor, version));
      while (!page.asks.isEmpty()) {
        ShardRequest<String> ask = page.asks.remove();
        if (ask.views().stream()
            .allMatch(it -> first.contains(new Copy(ask.node(), it.shards())))) {
          reply(ask);
        } else {
          refuse(ask, ErrorCode.VIEW_NOT_HELD);
        }
      }
      assertThat(page.outcome).as("seed %d", seed).isEqualTo("v" + version + " [0, 1]");
    }
  }

  /** One copy of each shard, on two of three nodes. */
  private static List<Copy> someCopies(Random dice) {
    var nodes = new ArrayList<>(List.of("n1", "n2", "n3"));
    Collections.shuffle(nodes, dice);
    return List.of(copy(nodes.get(0), "0"), copy(nodes.get(1), "1"));
  }

  @Test
  void cursorsEndWhenFinishedOrIdle() {
    entry.finishCursor(openCursor().cursor());
    openCursor();
    pass(PinnedCursors.FINISHED_MS);
    assertThat(entry.openCursors()).isOne();
    pass(PinnedCursors.IDLE_MS);
    assertThat(entry.openCursors()).isZero();
    assertThat(leases).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2})
  void cursorsEndOnceTheirCollectionHasGoneOrItsNameMeansAnother(long id) {
    openCursor();
    pass(QueryRouter.TICK_MS);
    confirmed(0, 1);
    pass(2 * Confirmations.RESEND_MS);
    assertThat(confirmations).hasSize(1);

    entry.directoryChanged();
    pass(2 * Confirmations.RESEND_MS);
    pass(2 * Confirmations.RESEND_MS);
    assertThat(entry.openCursors()).isOne();
    assertThat(confirmations).hasSizeGreaterThan(2);
    confirmations.getLast().accept(new Call.Confirmed(List.of(id), List.of(id), List.of()));
    assertThat(entry.openCursors()).isZero();
    assertThat(leases).isEmpty();
  }

  @Test
  void anotherRoundReadsTheSameVersionAndHoldsItsPin() {
    Client client = search(1L);
    client.moreRounds = 1;
    offer(2, COPIES);
    reply(client.asks.remove());
    reply(client.asks.remove());
    assertThat(client.asks).hasSize(2);
    assertThat(gate.pins()).hasSize(1);
    assertThat(client.finish()).isEqualTo("v1 [0, 1]");
    assertThat(gate.pins()).isEmpty();
  }

  /** Fifty readers a second each take a page, and never come back. */
  @Test
  void aMinuteOfAbandonedCursorsKeepsNoReaderOut() {
    IntStream.range(0, 50 * 60).forEach(_ -> openCursor());
    assertThat(search(new Read.Current(1L, 0, true)).finish()).isEqualTo("v1 [0, 1]");
  }

  @Test
  void theVersionsThatCursorsReadAreBounded() {
    for (int version = 2; version < 2 + PinnedCursors.MAX_ROUTES / 2; version++) {
      offer(version, COPIES);
      openCursor();
    }
    openCursor();

    offer(PinnedCursors.MAX_ROUTES, COPIES);
    assertThat(search(new Read.Current(1L, 0, true)).finish()).isEqualTo("overloaded");
  }

  @Test
  void cursorsAreBounded() {
    IntStream.range(0, PinnedCursors.MAX_OPEN / 2).forEach(_ -> openCursor());
    assertThat(search(new Read.Current(1L, 0, true)).finish()).isEqualTo("overloaded");
  }
}
