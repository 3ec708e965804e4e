package dev.tidemark.coordinator;

import dev.tidemark.core.planner.Planner;
import dev.tidemark.core.planner.Responder;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CallBytes;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Shares;
import dev.tidemark.model.Change;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.PeerServer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/**
 * What waits for the planner's thread. Calls and messages are bounded apart, so that a flood of
 * calls cannot crowd out the nodes' reports, and each collection has a share of the calls' room,
 * which is counted both in places and in bytes.
 *
 * <p>Seals wait in a line of their own and get only what room a burst has left. A planner that is
 * behind thus finishes the seals it has taken before it takes more, and keeps its throughput.
 */
final class Inbox implements PeerServer.Events {
  static final int MAX_CALLS = 8_192;
  static final int MAX_MESSAGES = 16_384;

  /** So many collections or troubles in a report take about 10 KB of heap. */
  static final int PARTS_PER_PLACE = 32;

  /** Few enough that a commit or a heartbeat does not wait long behind them. */
  private static final int BURST = 1_024;

  /** Further seals are refused. These are about a second's work. */
  static final int MAX_SEALS = 4_096;

  /** About how many reports one seal brings. A short append brings one. */
  static final int REPORTS_PER_SEAL = 8;

  /** A longer append weighs more, up to as much as a seal. */
  private static final int APPEND_BYTES_PER_PLACE = 4 << 10;

  /** The calls in either line may carry one part in so many of the heap. */
  static final int HEAP_SHARE = 16;

  sealed interface Event {}

  record Linked(String peer, boolean connected) implements Event {}

  record Received(String peer, FromPeer message) implements Event {}

  /** An event that the planner answers. */
  sealed interface Request<R> extends Event {
    CompletableFuture<R> answer();
  }

  record Called<R>(Call<R> call, CompletableFuture<R> answer) implements Request<R> {}

  /** One that is no peer's {@link Call}. Whoever asks bounds how many wait. */
  record Asked<R>(BiConsumer<Planner, Responder<R>> question, CompletableFuture<R> answer)
      implements Request<R> {}

  /** Only wakes the thread, which then looks at the log for itself. */
  record Wake() implements Event {}

  /** What the calls in one line may take. */
  private record Room(Shares places, Shares bytes) {
    boolean tryTake(Call<?> call) {
      String collection = Call.collectionOf(call);
      if (!places.tryTake(collection, weightOf(call))) {
        return false;
      }
      long payload = CallBytes.payloadOf(call);
      boolean fits = payload == 0 || bytes.tryTakeOrFirst(collection, payload);
      if (!fits) {
        places.release(collection, weightOf(call));
      }
      return fits;
    }

    void release(Call<?> call) {
      String collection = Call.collectionOf(call);
      places.release(collection, weightOf(call));
      bytes.release(collection, CallBytes.payloadOf(call));
    }
  }

  private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
  private final BlockingQueue<Called<?>> seals = new LinkedBlockingQueue<>();
  private final Room sealRoom;
  private final Room callRoom;
  private final Semaphore messages = new Semaphore(MAX_MESSAGES);
  private final AtomicInteger sealWeight = new AtomicInteger();
  private final AtomicBoolean woken = new AtomicBoolean();

  /** The latest state of each link that has an event in the queue, which bounds those too. */
  private final Map<String, Boolean> links = new ConcurrentHashMap<>();

  private final LongReports longReports;

  Inbox() {
    this(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), Runtime.getRuntime().maxMemory());
  }

  Inbox(LongSupplier clockMs, long heapBytes) {
    long lineBytes = heapBytes / HEAP_SHARE;
    sealRoom = new Room(new Shares((long) MAX_SEALS * REPORTS_PER_SEAL), new Shares(lineBytes));
    callRoom = new Room(new Shares(MAX_CALLS), new Shares(lineBytes));
    longReports = new LongReports(clockMs);
  }

  @Override
  public void connected(String peer) {
    link(peer, true);
  }

  @Override
  public void disconnected(String peer) {
    link(peer, false);
  }

  private void link(String peer, boolean connected) {
    if (links.put(peer, connected) == null) {
      events.add(new Linked(peer, connected));
    }
  }

  /** A message with no room is dropped. The planner sees a gap, and opens a new session. */
  @Override
  public void received(String peer, FromPeer message) {
    if (messages.tryAcquire(placesOf(message))) {
      events.add(new Received(peer, message));
    }
  }

  /**
   * A long report counts as many. While the store is down each lists all that its node cannot load,
   * and a full line of those could outgrow the heap. See {@code InboxTest}.
   */
  static int placesOf(FromPeer message) {
    int parts = 0;
    if (message instanceof FromPeer.Report report) {
      for (ReplicaReport holding : report.holdings()) {
        parts += 1 + holding.troubles().size();
      }
    }
    return Math.min(1 + parts / PARTS_PER_PLACE, MAX_MESSAGES / 2);
  }

  @Override
  public <R> CompletableFuture<R> call(Call<R> call) {
    var called = new Called<>(call, new CompletableFuture<R>());

    if (!roomFor(call).tryTake(call)) {
      return overloaded();
    }
    if (isSeal(call)) {
      sealWeight.addAndGet(weightOf(call));
      seals.add(called);
      wake();
    } else {
      events.add(called);
    }
    return called.answer();
  }

  <R> CompletableFuture<R> ask(BiConsumer<Planner, Responder<R>> question) {
    var asked = new Asked<>(question, new CompletableFuture<R>());
    events.add(asked);
    return asked.answer();
  }

  private static int weightOf(Call<?> call) {
    if (!(call instanceof Call.Append append)) {
      return isSeal(call) ? REPORTS_PER_SEAL : 1;
    }
    int bytes = 0;
    for (ShardLines lines : append.lines()) {
      bytes += lines.bytes().length;
    }
    return Math.min(1 + bytes / APPEND_BYTES_PER_PLACE, REPORTS_PER_SEAL);
  }

  private Room roomFor(Call<?> call) {
    return isSeal(call) ? sealRoom : callRoom;
  }

  private static <R> CompletableFuture<R> overloaded() {
    return CompletableFuture.failedFuture(
        new TidemarkException(ErrorCode.OVERLOADED, "too many calls are waiting for the planner"));
  }

  private static boolean isSeal(Call<?> call) {
    return call instanceof Call.Append
        || (call instanceof Call.Submit submit && submit.change() instanceof Change.Seal);
  }

  static boolean isAppend(Event event) {
    return event instanceof Called<?> called && called.call() instanceof Call.Append;
  }

  /** Whether waiting could add no seal to the next burst. */
  boolean hasFullBurst() {
    return events.size() + sealWeight.get() >= BURST;
  }

  void wake() {
    if (woken.compareAndSet(false, true)) {
      events.add(new Wake());
    }
  }

  int size() {
    return events.size() + seals.size() + longReports.size();
  }

  /** Waits up to {@code timeoutMs} for an event, and returns it with those behind it. */
  List<Event> takeBurst(long timeoutMs) throws InterruptedException {
    var burst = new ArrayList<Event>();
    longReports.begin(burst);
    long waitMs =
        burst.isEmpty() && seals.isEmpty() ? Math.min(timeoutMs, longReports.dueInMs()) : 0;
    Event next = events.poll(waitMs, TimeUnit.MILLISECONDS);
    while (next != null) {
      if (next instanceof Wake) {
        woken.set(false);
      } else {
        longReports.addOrKeep(next, burst);
      }
      next = burst.size() < BURST ? events.poll() : null;
    }
    for (int room = BURST - burst.size(); room >= REPORTS_PER_SEAL && !seals.isEmpty(); ) {
      Called<?> seal = seals.remove();
      int weight = weightOf(seal.call());
      room -= weight;
      sealWeight.addAndGet(-weight);
      burst.add(seal);
    }
    burst.replaceAll(this::release);
    return burst;
  }

  private Event release(Event event) {
    switch (event) {
      case Called<?> called -> roomFor(called.call()).release(called.call());
      case Received received -> messages.release(placesOf(received.message()));
      case Linked(String peer, boolean _) -> {
        return new Linked(peer, Objects.requireNonNull(links.remove(peer)));
      }
      case Wake _, Asked<?> _ -> {}
    }
    return event;
  }
}
