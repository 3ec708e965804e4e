package dev.tidemark.node.relay;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.api.SearchCall;
import dev.tidemark.core.entry.Patience;
import dev.tidemark.core.entry.PeerHealth;
import dev.tidemark.core.entry.UsualLatency;
import dev.tidemark.core.entry.WaitingSearches;
import dev.tidemark.core.keeper.Directory;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.Codec;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Method;
import dev.tidemark.wire.Periodic;
import dev.tidemark.wire.Topic;
import dev.tidemark.wire.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;

/** Sends a search to one of its collection's entries. It needs a coordinator only to find one. */
public final class Forwarder {
  /**
   * A forwarded search.
   *
   * @param waiter names one that waits for a change, so that it can be withdrawn; otherwise 0
   * @param listsIds whether it lists the ids of a delete by filter, in pages as long as they can be
   */
  public record Request(
      String collection,
      @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
          SearchCall search,
      long waiter,
      boolean listsIds) {}

  public static final Method<Request, Found> FORWARD =
      new Method<>(41, Codec.of(Request.class), Found.CODEC);

  /** Says that the client of a waiter has hung up. */
  public static final Topic<Long> WITHDRAW = Topic.of(42, Long.class);

  private static final long HANG_UP_CHECK_MS = 1_000;

  /** For a search that waits for a change, and the least for an entry that answers others. */
  private static final long WAITING_HEDGE_MS = 1_000;

  /** Lets the entry's own refusal, which says more, arrive before the call times out. */
  private static final long GRACE_MS = 100;

  private final Wire wire;
  private final CoordinatorLink link;
  private final Directory directory;
  private final PeerHealth peers;
  private final WaitingSearches waiting;
  private final Map<String, UsualLatency> latencies = new ConcurrentHashMap<>();

  public Forwarder(Wire wire, CoordinatorLink link, Directory directory, PeerHealth peers) {
    this.wire = wire;
    this.link = link;
    this.directory = directory;
    this.peers = peers;
    waiting =
        new WaitingSearches(new WakeCalls(wire, link), ThreadLocalRandom.current().nextLong());
  }

  public CompletableFuture<Found> toEntry(
      String collection, SearchCall search, BooleanSupplier hungUp, boolean listsIds) {
    if (search.minChange() == 0) {
      return toEntry(new Request(collection, search, 0, listsIds));
    }
    var request =
        new Request(collection, search, ThreadLocalRandom.current().nextLong() | 1, listsIds);
    CompletableFuture<Found> answer = toEntry(request);
    Runnable check =
        () -> {
          if (hungUp.getAsBoolean()) {
            withdraw(request);
            answer.completeExceptionally(
                new TidemarkException(ErrorCode.BAD_REQUEST, "the client has hung up"));
          }
        };
    Future<?> watch =
        Periodic.schedule(
            wire.eventLoop(), check, HANG_UP_CHECK_MS, HANG_UP_CHECK_MS, TimeUnit.MILLISECONDS);
    return answer.whenComplete((_, _) -> watch.cancel(false));
  }

  private void withdraw(Request request) {
    for (String entry : directory.holders(request.collection())) {
      NodeInfo info = directory.node(entry);
      if (info != null) {
        wire.connection(info.address()).send(WITHDRAW, request.waiter());
      }
    }
  }

  private CompletableFuture<Found> toEntry(Request request) {
    String collection = request.collection();
    SearchCall search = request.search();
    long deadlineMs = wire.nowMs() + search.timeoutMs();
    List<String> known = directory.holders(collection);
    if (known.isEmpty()) {
      return locateAndAsk(request, deadlineMs);
    }
    return ask(known, request, deadlineMs)
        .exceptionallyCompose(
            failure -> {
              TidemarkException refusal = Failures.refusal(failure);
              boolean maybeMoved =
                  refusal.code() == ErrorCode.VIEW_NOT_HELD
                      || refusal.code() == ErrorCode.UNAVAILABLE;
              return maybeMoved && link.isConnected() && wire.nowMs() < deadlineMs
                  ? locateAndAsk(request, deadlineMs)
                  : CompletableFuture.failedFuture(refusal);
            });
  }

  /** Sends a pinned cursor's page to the entry that holds its pin. */
  public CompletableFuture<Found> toPin(String node, String collection, SearchCall search) {
    long deadlineMs = wire.nowMs() + search.timeoutMs();
    return call(node, new Request(collection, search, 0, false), deadlineMs)
        .exceptionallyCompose(
            failure ->
                Failures.refusal(failure).code() == ErrorCode.UNAVAILABLE && link.isConnected()
                    ? link.call(new Call.ArePinsVoid(node), leftMs(deadlineMs))
                        .thenCompose(
                            gone -> CompletableFuture.failedFuture(gone ? pinIsGone() : failure))
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * Its node may never come back to say so itself, and a reader would retry for ever. That the node
   * is not up proves nothing: none is to a leader that has just been elected.
   */
  private static TidemarkException pinIsGone() {
    return new TidemarkException(
        ErrorCode.CURSOR_EXPIRED,
        "the pinned cursor's node has stopped; start from the first page");
  }

  /** The id of the collection that has this name now, or 0. */
  public CompletableFuture<Long> idOf(String collection, long timeoutMs) {
    return link.call(new Call.Confirm(List.of(collection)), timeoutMs)
        .thenApply(confirmed -> confirmed.ids().getFirst());
  }

  /** Has the leader name the entries, for which it wakes the collection if that is asleep. */
  private CompletableFuture<Found> locateAndAsk(Request request, long deadlineMs) {
    String collection = request.collection();
    var located = new CompletableFuture<Call.Woken>();
    CompletableFuture<Found> answer =
        located.thenCompose(
            woken -> {
              if (woken.admitting().isEmpty()) {
                throw new TidemarkException(
                    ErrorCode.UNAVAILABLE, "no live node admits searches of " + collection);
              }
              directory.learn(collection, woken.entries());
              return ask(woken.admitting(), request, deadlineMs);
            });
    // The call that it shares may have a later deadline.
    Runnable giveUp =
        () ->
            located.completeExceptionally(
                new TidemarkException(
                    ErrorCode.UNAVAILABLE, "no node admits searches of " + collection + " yet"));
    Future<?> timeout =
        wire.eventLoop().schedule(giveUp, leftMs(deadlineMs) + GRACE_MS, TimeUnit.MILLISECONDS);
    var _ = located.whenComplete((_, _) -> timeout.cancel(false));
    waiting.add(
        collection,
        new WaitingSearches.Waiter(
            deadlineMs,
            (woken, ended) -> {
              var _ = answer.whenComplete((_, _) -> ended.run());
              located.complete(woken);
            },
            why -> {
              if (why.code() == ErrorCode.NOT_FOUND) {
                directory.learn(collection, List.of());
                latencies.remove(collection);
              }
              located.completeExceptionally(why);
            }));
    return answer;
  }

  private CompletableFuture<Found> ask(List<String> holders, Request request, long deadlineMs) {
    var order = new ArrayList<>(holders);
    Collections.shuffle(order, ThreadLocalRandom.current());
    // The others come last, for when the directory is out of date.
    List<String> ready = directory.entries(request.collection());
    order.sort(Comparator.comparing(node -> !ready.contains(node)));
    UsualLatency latency = latencies.computeIfAbsent(request.collection(), _ -> new UsualLatency());
    boolean waits = request.waiter() != 0;
    // A full queue takes about a second, and a second copy of each search would only lengthen it.
    long busyMs = Math.max(WAITING_HEDGE_MS, request.search().timeoutMs() / 2);
    var patience =
        waits
            ? new Patience(WAITING_HEDGE_MS, WAITING_HEDGE_MS)
            : new Patience(latency.promptMs(), busyMs);
    var won = new AtomicBoolean(waits);
    Function<String, CompletableFuture<Found>> call =
        node -> {
          long sentAtMs = wire.nowMs();
          return call(node, request, deadlineMs)
              .thenApply(
                  answer -> {
                    if (!won.getAndSet(true)) {
                      latency.add(wire.nowMs() - sentAtMs);
                    }
                    return answer;
                  });
        };
    // An entry that is overloaded has already tried the other copies.
    Predicate<ErrorCode> elsewhere = code -> code.httpStatus() == 503 && wire.nowMs() < deadlineMs;
    return Race.run(wire, peers, order, new Race.Rules<>(call, patience, elsewhere));
  }

  private CompletableFuture<Found> call(String node, Request request, long deadlineMs) {
    NodeInfo info = directory.node(node);
    return info == null
        ? CompletableFuture.failedFuture(
            new TidemarkException(ErrorCode.UNAVAILABLE, "the search's entry is not known here"))
        : wire.call(info.address(), FORWARD, request, leftMs(deadlineMs) + GRACE_MS);
  }

  private long leftMs(long deadlineMs) {
    return Math.max(1, deadlineMs - wire.nowMs());
  }
}
