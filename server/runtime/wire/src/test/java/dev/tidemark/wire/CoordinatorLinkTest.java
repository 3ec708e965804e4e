package dev.tidemark.wire;

import static dev.tidemark.wire.Processes.ANY_PORT;
import static dev.tidemark.wire.Processes.PATIENCE_MS;
import static dev.tidemark.wire.Processes.assertRefused;
import static dev.tidemark.wire.Processes.next;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class CoordinatorLinkTest {
  private static final Call.Confirm CONFIRM = new Call.Confirm(List.of("c"));
  private static final Call.Confirmed CONFIRMED =
      new Call.Confirmed(List.of(7L), List.of(1L), List.of());

  @RegisterExtension final Processes processes = new Processes();
  private final BlockingQueue<ToPeer> heard = new LinkedBlockingQueue<>();
  private final Coordinator a = new Coordinator("a");
  private final Coordinator b = new Coordinator("b");
  private final AtomicBoolean doubted = new AtomicBoolean();
  private final CoordinatorLink link =
      new CoordinatorLink(processes.start("n1"), List.of(a.address, b.address), heard::add);

  @BeforeEach
  void connect() throws Exception {
    assertThat(List.of(next(a.joined), next(b.joined))).containsOnly("n1");
  }

  @Test
  void messagesGoToTheHighestTerm() throws Exception {
    b.lead(5);
    a.lead(4);
    var beat = new FromPeer.WorkerBeat("w", 1, 5, List.of(), 32L << 20);
    link.send(beat);
    assertThat(next(b.messages)).isEqualTo(beat);
    assertThat(a.messages).isEmpty();
  }

  @Test
  void aCallWaitsForALeader() throws Exception {
    var reply = link.call(CONFIRM, PATIENCE_MS, () -> doubted.set(true));
    a.lead(1);
    next(a.calls).complete(CONFIRMED);
    assertThat(reply.join()).isEqualTo(CONFIRMED);
  }

  @Test
  void aCallStuckOnAPausedLeaderMovesToTheNextAndIsInDoubt() throws Exception {
    a.lead(1);
    var reply = link.call(CONFIRM, PATIENCE_MS, () -> doubted.set(true));
    assertThat(next(a.calls)).isNotDone();
    b.lead(2);
    next(b.calls).complete(CONFIRMED);
    assertThat(reply.join()).isEqualTo(CONFIRMED);
    assertThat(doubted).isTrue();
  }

  @Test
  void notLeaderIsRetriedAndOtherRefusalsAreNot() throws Exception {
    a.lead(1);
    var reply = link.call(CONFIRM, PATIENCE_MS);
    next(a.calls).completeExceptionally(new TidemarkException(ErrorCode.NOT_LEADER, "no"));
    next(a.calls).completeExceptionally(new TidemarkException(ErrorCode.BACKLOG, "full"));
    assertRefused(reply, ErrorCode.BACKLOG, "full");
  }

  @Test
  void aCallGivesUpAtItsDeadlineInNoDoubtIfItWasNeverSent() {
    assertRefused(
        link.call(CONFIRM, 50, () -> doubted.set(true)),
        ErrorCode.UNAVAILABLE,
        "no coordinator leads");
    assertThat(doubted).isFalse();
  }

  @Test
  void withoutALeaderEvenOneAbsentMemberOfThreeIsNamed() throws Exception {
    var c = new Coordinator("c");
    a.server.announce(List.of(a.address, b.address, c.address));
    next(c.joined);
    c.wire.close();

    assertRefused(
        link.call(CONFIRM, 1_000), ErrorCode.UNAVAILABLE, c.address + "). Start them all");
  }

  @Test
  void aMemberThatWasReplacedIsNotCountedAsAbsent() throws Exception {
    var c = new Coordinator("c");
    var d = new Coordinator("d");
    List.of(c, d, a)
        .forEach(each -> each.server.announce(List.of(a.address, c.address, d.address)));
    next(c.joined);
    next(d.joined);
    b.wire.close();
    c.wire.close();

    assertRefused(link.call(CONFIRM, 1_000), ErrorCode.UNAVAILABLE, "a minority is down");
  }

  @Test
  void aCallWhoseCallerHasGoneIsNotSentToTheNextLeader() throws Exception {
    link.call(CONFIRM, PATIENCE_MS).cancel(false);
    var later = link.call(new Call.Confirm(List.of()), PATIENCE_MS);
    a.lead(1);

    next(a.calls).complete(CONFIRMED);
    assertThat(later.join()).isEqualTo(CONFIRMED);
    assertThat(a.calls).isEmpty();
  }

  @Test
  void aCollectionWhoseCallsWaitLeavesRoomForTheOthers() {
    List<CompletableFuture<?>> flood =
        Stream.<CompletableFuture<?>>generate(() -> link.call(new Call.Status("hot"), PATIENCE_MS))
            .limit(10_000)
            .toList();

    assertRefused(flood.getLast(), ErrorCode.OVERLOADED, "too many calls");
    assertThat(link.call(new Call.Status("other"), PATIENCE_MS)).isNotDone();
  }

  @Test
  void anUploadedWriteWaitsForAFullQueue() throws Exception {
    var rows = new Content(ShardSet.of(0), 1, 0, new StoredObject("1/1-f", 0, 9, 0), List.of());
    var write = new Call.Write("k", 7, WriteToken.FIRST);
    var submit = new Call.Submit("c", 1, List.of(write), new Change.Seal(List.of(rows)), false);
    var reply = link.call(submit, PATIENCE_MS);
    a.lead(1);

    next(a.calls).completeExceptionally(new TidemarkException(ErrorCode.OVERLOADED, "full"));
    next(a.calls).complete(new Call.Saved(5, false));
    assertThat(reply.join().change()).isEqualTo(5);
  }

  @Test
  void aChangeWhoseFirstAttemptWasLostIsNeverSaidToHaveBeenTurnedAway() throws Exception {
    var write = new Call.Write("k", 7, WriteToken.FIRST);
    var spec = new CollectionSpec("c", 1, 1, 1, List.of(), Map.of());
    List<Call<?>> changes =
        List.of(
            Call.Append.of(spec, write, List.of()),
            Call.Submit.of(spec, List.of(write), new Change.Seal(List.of()), false),
            new Call.Guarded<>(new Call.Drop("c"), "k", WriteToken.FIRST));
    a.lead(1);

    for (Call<?> change : changes) {
      for (ErrorCode code :
          List.of(ErrorCode.BACKLOG, ErrorCode.OVER_QUOTA, ErrorCode.LOG_FULL, ErrorCode.NO_ROOM)) {
        for (ErrorCode first : List.of(ErrorCode.UNAVAILABLE, ErrorCode.NOT_LEADER)) {
          var reply = link.call(change, PATIENCE_MS);
          next(a.calls).completeExceptionally(new TidemarkException(first, "no"));
          next(a.calls).completeExceptionally(new TidemarkException(code, "full"));

          assertRefused(reply, first == ErrorCode.NOT_LEADER ? code : first, "full");
        }
      }
    }
  }

  @Test
  void anAnnouncedMemberIsDialled() throws Exception {
    var c = new Coordinator("c");
    a.server.announce(List.of(a.address, c.address));
    assertThat(next(c.joined)).isEqualTo("n1");
  }

  private final class Coordinator implements PeerServer.Events {
    final BlockingQueue<String> joined = new LinkedBlockingQueue<>();
    final BlockingQueue<FromPeer> messages = new LinkedBlockingQueue<>();
    final BlockingQueue<CompletableFuture<Object>> calls = new LinkedBlockingQueue<>();
    final PeerServer server = new PeerServer(this);
    final Wire wire;
    final String address;

    Coordinator(String id) {
      wire = processes.start(id);
      address = wire.listen(ANY_PORT, server.handlers());
    }

    void lead(long term) throws InterruptedException {
      server.send("n1", new ToPeer.Leading(term, WriteToken.FIRST, 60_000));
      assertThat(next(heard)).isEqualTo(new ToPeer.Leading(term, WriteToken.FIRST, 60_000));
    }

    @Override
    public void connected(String peer) {
      joined.add(peer);
    }

    @Override
    public void disconnected(String peer) {}

    @Override
    public void received(String peer, FromPeer message) {
      messages.add(message);
    }

    @Override
    public <R> CompletableFuture<R> call(Call<R> call) {
      var reply = new CompletableFuture<Object>();
      calls.add(reply);
      return reply.thenApply(call.replyType()::cast);
    }
  }
}
