package dev.tidemark.wire;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.ArchiveRequest;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.UpgradeStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator's end of every {@link CoordinatorLink}. It hears only peers that have {@link
 * Seats}.
 */
public final class PeerServer {
  /** What the peers do. These run on event loops, in order for any one peer, and must not block. */
  public interface Events {
    /** Also runs, with no {@link #disconnected} between, when a peer's connection is replaced. */
    void connected(String peer);

    void disconnected(String peer);

    void received(String peer, FromPeer message);

    /** A coordinator that does not lead fails it with NOT_LEADER. */
    <R> CompletableFuture<R> call(Call<R> call);
  }

  private static final Logger LOG = LoggerFactory.getLogger(PeerServer.class);
  private static final long NOTES_TIMEOUT_MS = 5_000;
  private static final long SLOW_NOTES_TIMEOUT_MS = 60_000;

  private final Seats seats = new Seats();

  /** Every link, seated or not, and whether it was last refused for its id. */
  private final Map<Connection, Boolean> links = new HashMap<>();

  private final Map<Connection, Health.Report> reports = new ConcurrentHashMap<>();
  private final Set<Connection> keepersOfNotes = ConcurrentHashMap.newKeySet();
  private final Events events;
  private CoordinatorProtocol.Members members = new CoordinatorProtocol.Members(List.of());
  private CoordinatorProtocol.Admission admission = new CoordinatorProtocol.Admission(null);

  private volatile @Nullable Cells cells;

  public PeerServer(Events events) {
    this.events = events;
  }

  /** For {@link Wire#listen}. The coordinator may add methods of its own, from id 10. */
  public Handlers handlers() {
    return new Handlers()
        .onHello(this::greeted)
        .onClose(this::closed)
        .receive(Health.Report.TOPIC, reports::put)
        .receive(CoordinatorProtocol.KEEPS_NOTES, (from, _) -> keepersOfNotes.add(from))
        .receive(
            CoordinatorProtocol.FROM_PEER,
            (from, message) -> {
              if (seats.isSeated(from)) {
                events.received(from.peer(), message);
              }
            })
        .serve(CoordinatorProtocol.CALL, this::call);
  }

  private <R> CompletableFuture<byte[]> call(Connection from, Call<R> call) {
    if (!seats.isSeated(from)) {
      throw new TidemarkException(ErrorCode.UNAVAILABLE, taken(from));
    }
    return events
        .call(call)
        .thenApplyAsync(Codec.<R>of(call.replyType())::toBytes, from.eventLoop());
  }

  /** Asks a peer, which answers only its own cluster. */
  public <Q, R> CompletableFuture<R> ask(
      String peer, Method<Q, R> method, Q request, long timeoutMs) {
    Connection connection = seats.holder(peer);
    return connection == null
        ? CompletableFuture.failedFuture(
            new TidemarkException(ErrorCode.UNAVAILABLE, peer + " is not connected"))
        : connection.call(method, request, timeoutMs);
  }

  /** What each connected process has last said of itself, by its id. */
  public Map<String, Health.Report> reports() {
    var byId = new HashMap<String, Health.Report>();
    reports.forEach((from, report) -> byId.put(from.peer(), report));
    return byId;
  }

  /** The release and levels of each process that is connected. An id may be there twice. */
  public synchronized List<UpgradeStatus.Member> releases() {
    return Stream.concat(reports.keySet().stream(), seats.all().stream())
        .map(
            from ->
                from.hello()
                    .asMember(
                        Optional.ofNullable(reports.get(from))
                            .filter(Health.Report::ready)
                            .isPresent()))
        .distinct()
        .toList();
  }

  /** The peers that are connected now, for a new planner to be told of. */
  public Set<String> peers() {
    return seats.ids();
  }

  /**
   * Sends from any thread, leaving the encoding to an event loop. The message is lost if the peer
   * is absent or is not reading.
   */
  public void send(String peer, ToPeer message) {
    Connection connection = seats.holder(peer);
    if (connection != null) {
      if (message instanceof ToPeer.Leading) {
        sendCells(connection);
      }
      connection.onLoop(() -> connection.send(CoordinatorProtocol.TO_PEER, message));
    }
  }

  /**
   * Tells present and future peers where the group's members are, so that they dial new ones. Call
   * it also after {@link Wire#joinCluster}.
   */
  public synchronized void announce(List<String> addresses) {
    members = new CoordinatorProtocol.Members(List.copyOf(addresses));
    for (Connection link : List.copyOf(links.keySet())) {
      link.introduce();
      greeted(link);
    }
  }

  /** Tells present and future peers why they must not serve, or with null that they may. */
  public synchronized void shutOut(@Nullable String reason) {
    if (!Objects.equals(reason, admission.refusal())) {
      admission = new CoordinatorProtocol.Admission(reason);
      seats.all().forEach(link -> link.send(CoordinatorProtocol.ADMISSION, admission));
    }
  }

  /** Whether a node or worker is there to {@link #exchangeNotes}. Other cells' lines cannot. */
  public boolean hasKeeperOfNotes() {
    return !keepersOfNotes.isEmpty();
  }

  /**
   * Has a peer, chosen at random, add to the group's notes and read them all. If that is slow,
   * another is asked as well. To give the first up would keep a restarted group closed for as long
   * as the store lists slowly (PeerServerTest).
   */
  public CompletableFuture<List<String>> exchangeNotes(long group, List<String> notes) {
    CompletableFuture<List<String>> outcome = askAnyKeeper(group, notes);
    askAnotherIfSlow(outcome, group, notes);
    return outcome;
  }

  private void askAnotherIfSlow(
      CompletableFuture<List<String>> outcome, long group, List<String> notes) {
    CompletableFuture.delayedExecutor(NOTES_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .execute(
            () -> {
              if (!outcome.isDone()) {
                var _ = askAnyKeeper(group, notes).thenAccept(outcome::complete);
                askAnotherIfSlow(outcome, group, notes);
              }
            });
  }

  private CompletableFuture<List<String>> askAnyKeeper(long group, List<String> notes) {
    List<Connection> peers = List.copyOf(keepersOfNotes);
    if (peers.isEmpty()) {
      return CompletableFuture.failedFuture(
          new TidemarkException(ErrorCode.UNAVAILABLE, "no node or worker is connected"));
    }
    return peers
        .get(ThreadLocalRandom.current().nextInt(peers.size()))
        .call(GroupNotes.EXCHANGE, new GroupNotes(group, notes), SLOW_NOTES_TIMEOUT_MS)
        .thenApply(GroupNotes::notes);
  }

  /**
   * Whether most of the nodes and workers that can read their store find notes of that group.
   * Coordinators that have lost their disks have none, and ask those of the old cluster.
   */
  public CompletableFuture<Boolean> mostFindNotesOf(long group) {
    List<Connection> own = keepersOfNotes.stream().filter(seats::isSeated).toList();
    List<CompletableFuture<Integer>> votes =
        (own.isEmpty() ? strangers() : own)
            .stream()
                .map(
                    peer ->
                        peer.call(GroupNotes.EXIST, group, NOTES_TIMEOUT_MS)
                            .handle((found, _) -> found == null ? 0 : found ? 1 : -1))
                .toList();
    return CompletableFuture.allOf(votes.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              if (votes.stream().allMatch(vote -> vote.join() == 0)) {
                throw new TidemarkException(
                    ErrorCode.UNAVAILABLE, "no query node or worker is there to look in its store");
              }
              return votes.stream().mapToInt(CompletableFuture::join).sum() > 0;
            });
  }

  /** Every process that is connected, of whichever cluster. */
  public synchronized List<Connection> links() {
    return List.copyOf(links.keySet());
  }

  /** Whether a node or worker of another cluster looks for its coordinators here. */
  public boolean hasStrangers() {
    return strangers().stream().anyMatch(link -> link.peerCluster() != Wire.NO_CLUSTER);
  }

  /** The highest feature level that any of those has heard of. */
  public OptionalInt levelOfStrangers() {
    return strangers().stream()
        .mapToInt(link -> link.hello().level())
        .filter(level -> level != Identity.NO_LEVEL)
        .max();
  }

  /** Whether one of its own nodes or workers can serve an {@link ArchiveRequest.EarlyRead}. */
  public boolean hasEarlyReader() {
    return seats.all().stream().anyMatch(link -> link.receives(ArchiveEnd.TOPIC));
  }

  /** The highest feature level that all of its own processes support, if any is connected. */
  public OptionalInt highestCommonLevel() {
    return seats.all().stream().mapToInt(link -> link.hello().levels().highest()).min();
  }

  private List<Connection> strangers() {
    return links().stream().filter(link -> !link.isOwnCluster()).toList();
  }

  /** Tells present and future peers of the service's cells. */
  public synchronized void announce(Cells latest) {
    cells = latest;
    seats.all().forEach(this::sendCells);
  }

  /** A message can be lost, so this one is also repeated with each {@link ToPeer.Leading}. */
  private void sendCells(Connection connection) {
    Cells known = cells;
    if (known != null) {
      connection.send(CoordinatorProtocol.CELLS, known);
    }
  }

  private synchronized void greeted(Connection link) {
    if (!link.receives(CoordinatorProtocol.TO_PEER)) {
      return;
    }
    boolean wasRefused = Boolean.TRUE.equals(links.put(link, false));
    if (!link.isOwnCluster()) {
      unseat(link);
      return;
    }
    switch (seats.ask(link)) {
      case SEATED -> {
        link.send(CoordinatorProtocol.ADMISSION, admission);
        link.send(CoordinatorProtocol.MEMBERS, members);
        sendCells(link);
        events.connected(link.peer());
      }
      case STALE -> link.close();
      case TAKEN -> {
        links.put(link, true);
        link.send(CoordinatorProtocol.ADMISSION, new CoordinatorProtocol.Admission(taken(link)));
        if (!wasRefused) {
          LOG.warn("Refusing the process at {}: {}", link.remoteAddress(), taken(link));
        }
      }
    }
  }

  private String taken(Connection link) {
    Connection holder = seats.holder(link.peer());
    return "another process%s has the id %s; stop it, or give this one another --id"
        .formatted(holder == null ? "" : ", at " + holder.remoteAddress() + ",", link.peer());
  }

  private synchronized void closed(Connection link) {
    links.remove(link);
    reports.remove(link);
    keepersOfNotes.remove(link);
    unseat(link);
  }

  private void unseat(Connection link) {
    if (seats.leave(link)) {
      events.disconnected(link.peer());
    }
  }
}
