package dev.tidemark.wire;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's, worker's or tool's connections to every coordinator. It talks to the one that has
 * announced the highest term, so a failover needs no discovery. Any thread may use it.
 */
public final class CoordinatorLink implements AutoCloseable {

  /**
   * What a process asks another cluster's coordinator, for its {@link Belonging}. It takes any
   * value.
   */
  public static final Method<Boolean, Stranger> ASK_STRANGER =
      Method.of(27, Boolean.class, Stranger.class);

  /**
   * What another cluster says of itself.
   *
   * @param succeeds the clusters in whose place it was restored from the archive
   */
  public record Stranger(boolean hasHadCollections, List<Long> succeeds) {}

  private static final long REDIAL_MS = 100;

  /** A leader announces itself every two seconds. */
  private static final long IN_TOUCH_MS = 5_000;

  /** How often a process that hears no leader asks for its seat again. */
  private static final long ASK_AGAIN_MS = 500;

  private record Lead(long term, String address, Connection connection) {}

  private final EventLoop loop;
  private final Consumer<ToPeer> receiver;
  private final Supplier<Handlers> served;
  private final Wire wire;
  private final Belonging belonging;
  private final Map<String, Dialer> dialers = new ConcurrentHashMap<>();
  private final LeaderCalls calls;
  private final Future<?> redialling;
  private volatile ToPeer.Leading announced = new ToPeer.Leading(0, WriteToken.NONE, 0);
  private volatile @Nullable Lead lead;
  private volatile @Nullable Cells cells;
  private volatile List<String> members = List.of();
  private volatile long leadHeardMs;
  private volatile GroupNotes.@Nullable Keeper notes;

  // Confined to the event loop.

  /** The id that each address last gave. */
  private final Map<String, String> names = new HashMap<>();

  private long askedMs;
  private Health.@Nullable Report reported;

  /**
   * Starts to connect.
   *
   * @param receiver gets what any coordinator sends, {@link ToPeer.Leading} too, on one event loop.
   *     It must not block, and may be called before this constructor returns.
   */
  public CoordinatorLink(Wire wire, List<String> coordinators, Consumer<ToPeer> receiver) {
    this(wire, coordinators, receiver, Handlers::new);
  }

  /** Starts to connect, and also serves the coordinators what {@code served} makes. */
  public CoordinatorLink(
      Wire wire, List<String> coordinators, Consumer<ToPeer> receiver, Supplier<Handlers> served) {
    this.served = served;
    this.loop = wire.linkLoop();
    this.receiver = receiver;
    this.calls = new LeaderCalls(loop, this::leaderConnection, this::absentMembers);
    this.wire = wire;
    this.belonging = new Belonging(wire, coordinators);
    coordinators.forEach(this::dial);
    wire.health().requireRelease(this::releaseConflict);
    redialling = Periodic.schedule(loop, this::tick, 0, REDIAL_MS, TimeUnit.MILLISECONDS);
  }

  /** The highest term heard of, or 0. */
  public long term() {
    Lead known = lead;
    return known == null ? 0 : known.term();
  }

  /** Why this process must not serve, if it has been replaced or is refused. */
  public Optional<String> whyShutOut() {
    return Optional.ofNullable(belonging.whyShutOut());
  }

  /** Whether the addresses that it was given have passed to another cluster. */
  public boolean isAmongStrangers() {
    return belonging.whyAmongStrangers() != null;
  }

  /** The last announcement of the highest term. Before the first, its token is NONE. */
  public ToPeer.Leading announced() {
    return announced;
  }

  /** The coordinators' addresses, as one of them last gave them. */
  public List<String> members() {
    return members;
  }

  /** The service's cells, or null for a cluster on its own. An answer never overtakes this news. */
  public @Nullable Cells cells() {
    return cells;
  }

  /** Takes in a list of cells, unless it is older than the one that is known. */
  public synchronized void learn(Cells heard) {
    Cells known = cells;
    cells = known == null ? heard : known.updatedFrom(heard);
  }

  /** Whether that term's leader is connected, and has spoken in the last few seconds. */
  public boolean isConnected() {
    return leaderInTouch() != null;
  }

  /** Like {@link #isConnected}, with less patience. */
  public boolean hasHeardLeaderWithin(long ms) {
    return isConnected() && wire.nowMs() - leadHeardMs < ms;
  }

  private @Nullable String leaderInTouch() {
    Lead known = lead;
    return known != null
            && !known.connection().isClosed()
            && wire.nowMs() - leadHeardMs < IN_TOUCH_MS
        ? known.address()
        : null;
  }

  List<Connection> openConnections() {
    return dialers.values().stream().filter(Dialer::isOpen).map(Dialer::connection).toList();
  }

  private @Nullable Connection leaderConnection() {
    Lead known = lead;
    return known == null ? null : known.connection();
  }

  /**
   * Names the coordinators that are out of reach, if no leader is heard. A majority that has
   * restarted waits for them too, so they are named even when they are few.
   */
  private Optional<String> absentMembers() {
    if (isAmongStrangers()) {
      return Optional.ofNullable(belonging.whyAmongStrangers());
    }
    // The flags may still have the address of a member that was replaced.
    var group = new HashMap<>(dialers);
    group.keySet().removeIf(address -> !members.isEmpty() && !members.contains(address));
    List<String> silent =
        group.entrySet().stream()
            .filter(each -> !each.getValue().isOpen())
            .map(Map.Entry::getKey)
            .map(
                address ->
                    names.containsKey(address) ? names.get(address) + " at " + address : address)
            .sorted()
            .toList();
    String who = 2 * silent.size() < group.size() ? "a minority" : "a majority";
    return isConnected() || silent.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "no coordinator leads, and %s is down or out of reach (%s). Start them all: a majority that has restarted waits for every member"
                .formatted(who, String.join(", ", silent)));
  }

  /** One coordinator of a wrong release must not make every node unready during an election. */
  private Optional<String> releaseConflict() {
    List<String> conflicts =
        dialers.values().stream().flatMap(dialer -> dialer.releaseConflict().stream()).toList();
    return isConnected()
            || conflicts.size() < dialers.values().stream().filter(Dialer::isOpen).count()
        ? Optional.empty()
        : conflicts.stream().findFirst();
  }

  private void tick() {
    dialers.forEach(
        (address, dialer) -> {
          if (isSpare(address)) {
            return;
          }
          Connection connection = dialer.connection();
          if (connection.greeted()) {
            names.put(address, connection.peer());
          }
        });
    review();
    Lead known = lead;
    Health.Report report = wire.health().report();
    if (known != null
        && !report.equals(reported)
        && known.connection().send(Health.Report.TOPIC, report)) {
      reported = report;
    }
    if (!isConnected() && wire.nowMs() - askedMs >= ASK_AGAIN_MS) {
      askForSeats();
    }
  }

  /** Two names for one coordinator would take the seat from each other, without end. */
  private boolean isSpare(String address) {
    return isConnected() && !members.isEmpty() && !members.contains(address);
  }

  private void review() {
    if (belonging.join()) {
      askForSeats();
    }
    belonging.review(leaderInTouch());
  }

  private void askForSeats() {
    askedMs = wire.nowMs();
    dialers.forEach(
        (address, dialer) -> {
          Connection connection = dialer.connection();
          if (connection.greeted()) {
            var _ =
                hearOut(connection)
                    .whenCompleteAsync((_, _) -> askForSeat(address, connection), loop);
          }
        });
  }

  private static void askForSeat(String address, Connection connection) {
    if (leadsAstray(address, connection)) {
      connection.close();
    } else {
      connection.introduce();
    }
  }

  /** Asks another cluster's coordinator whether that cluster has had a collection. */
  private CompletableFuture<?> hearOut(Connection connection) {
    long cluster = connection.peerCluster();
    if (cluster == wire.cluster()
        || cluster == Wire.NO_CLUSTER
        || wire.cluster() == Wire.NO_CLUSTER) {
      return CompletableFuture.completedFuture(true);
    }
    return connection
        .call(ASK_STRANGER, true, ASK_AGAIN_MS)
        .thenAcceptAsync(
            said -> {
              belonging.heardFromStranger(cluster, said);
              review();
            },
            loop);
  }

  /**
   * An address that was given may be another name for one of our coordinators. If anything else
   * answers, under an address of its own, then DNS may be lagging.
   */
  private static boolean leadsAstray(String address, Connection connection) {
    return !address.equals(connection.hello().address())
        && !(connection.isOwnCluster() && connection.receives(CoordinatorProtocol.FROM_PEER));
  }

  /** Sends to the leader. The message is lost if none is connected. */
  public void send(FromPeer message) {
    send(CoordinatorProtocol.FROM_PEER, message);
  }

  public <M> void send(Topic<M> topic, M message) {
    Lead known = lead;
    if (known != null) {
      known.connection().send(topic, message);
    }
  }

  /**
   * Asks the leader, and asks again across failovers, until it answers or refuses. Fails with
   * UNAVAILABLE if that takes over {@code timeoutMs}, and the call may then still take effect.
   */
  public <R> CompletableFuture<R> call(Call<R> call, long timeoutMs) {
    return call(call, timeoutMs, () -> {});
  }

  /**
   * Like {@link #call(Call, long)}.
   *
   * @param inDoubt runs, before the future completes, if some attempt's outcome is unknown. If it
   *     has not run, the answer or refusal is all that this call did or will do.
   */
  public <R> CompletableFuture<R> call(Call<R> call, long timeoutMs, Runnable inDoubt) {
    return calls.call(call, timeoutMs, inDoubt);
  }

  private void dial(String address) {
    Handlers handlers =
        served
            .get()
            .watchPeer()
            .onHello(
                from -> {
                  belonging.named(address, from.peerCluster());
                  review();
                })
            .receive(
                CoordinatorProtocol.ADMISSION,
                (from, admission) -> {
                  belonging.admitted(address, admission.refusal());
                  offerNotes(from);
                  review();
                })
            .serve(GroupNotes.EXCHANGE, (_, asked) -> exchangeNotes(asked))
            .serveAnyCluster(
                GroupNotes.EXIST,
                (_, group) ->
                    exchangeNotes(new GroupNotes(group, List.of()))
                        .thenApply(found -> !found.notes().isEmpty()))
            .receive(
                CoordinatorProtocol.TO_PEER, (from, message) -> received(address, from, message))
            .receive(CoordinatorProtocol.CELLS, (_, heard) -> learn(heard))
            .receive(
                CoordinatorProtocol.MEMBERS,
                (_, heard) -> {
                  members = heard.addresses();
                  members.forEach(this::dial);
                });
    dialers.computeIfAbsent(
        address, _ -> wire.dialer(address, () -> members.contains(address), loop, handlers));
  }

  /** From now on, keeps the {@link GroupNotes} for any coordinator that asks. */
  public void keepNotes(GroupNotes.Keeper keeper) {
    notes = keeper;
    dialers.values().forEach(dialer -> offerNotes(dialer.connection()));
  }

  private void offerNotes(Connection coordinator) {
    if (notes != null) {
      coordinator.send(CoordinatorProtocol.KEEPS_NOTES, true);
    }
  }

  private CompletableFuture<GroupNotes> exchangeNotes(GroupNotes asked) {
    GroupNotes.Keeper keeper = notes;
    if (keeper == null) {
      throw new TidemarkException(ErrorCode.UNAVAILABLE, "this process has no store");
    }
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return new GroupNotes(asked.group(), keeper.exchange(asked.group(), asked.notes()));
          } catch (IOException e) {
            throw new TidemarkException(ErrorCode.UNAVAILABLE, "the store failed: " + e, e);
          }
        },
        Thread::startVirtualThread);
  }

  private void received(String address, Connection from, ToPeer message) {
    if (message instanceof ToPeer.Leading leading) {
      long term = leading.term();
      if (term >= announced.term()) {
        announced = leading;
      }
      if (isNews(term, from)) {
        lead = new Lead(term, address, from);
        reported = null;
        calls.leaderChanged();
      }
    }
    Lead known = lead;
    if (known != null && from.equals(known.connection())) {
      leadHeardMs = wire.nowMs();
    }
    receiver.accept(message);
  }

  @SuppressWarnings("ReferenceEquality") // A connection is equal only to itself.
  private boolean isNews(long term, Connection from) {
    Lead known = lead;
    return known == null
        || term > known.term()
        || (term == known.term() && from != known.connection());
  }

  /** Fails the calls that are under way. Close it before its wire. */
  @Override
  public void close() {
    redialling.cancel(false);
    if (!loop.isShuttingDown()) {
      loop.execute(
          () -> {
            calls.giveUp();
            dialers.values().forEach(Dialer::close);
          });
    }
  }
}
