package dev.tidemark.node.search;

import dev.tidemark.api.EngineAnswer;
import dev.tidemark.api.EngineQuery;
import dev.tidemark.api.Json;
import dev.tidemark.api.MultiSearchRequest;
import dev.tidemark.api.SearchCall;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.core.entry.Answer;
import dev.tidemark.core.entry.Caller;
import dev.tidemark.core.entry.Part;
import dev.tidemark.core.entry.QueryRouter;
import dev.tidemark.core.entry.Read;
import dev.tidemark.core.entry.ShardRequest;
import dev.tidemark.core.keeper.Directory;
import dev.tidemark.engine.Loosening;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.node.relay.Completer;
import dev.tidemark.node.relay.Forwarder;
import dev.tidemark.node.relay.Found;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Wire;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Answers clients' searches: as the entry where this node is one, and otherwise by forwarding. */
public final class SearchService {

  private final Map<EventLoop, TurnRunner> intakes = new HashMap<>();
  private final Map<Long, AtomicBoolean> waiters = new ConcurrentHashMap<>();
  private final SearchThreads threads;
  private final ReplyMemory replies = new ReplyMemory();
  private final LastPages lastPages = new LastPages();
  private final Wire wire;
  private final QueryRouter entry;
  private final Directory directory;
  private final ShardServer shards;
  private final Forwarder forwarder;
  private final Runnable watch;

  /** {@code watch} must see to it that the entry is told the time promptly. */
  public SearchService(
      Wire wire,
      QueryRouter entry,
      Directory directory,
      ShardServer shards,
      SearchThreads threads,
      Forwarder forwarder,
      Runnable watch) {
    wire.eventLoops()
        .forEach(loop -> intakes.put((EventLoop) loop, new TurnRunner((EventLoop) loop, shards)));
    wire.eventLoops().forEach(loop -> loop.execute(LoopTime::grant));
    this.threads = threads;
    this.wire = wire;
    this.entry = entry;
    this.directory = directory;
    this.shards = shards;
    this.forwarder = forwarder;
    this.watch = watch;
  }

  /** Queues a client's search on the calling event loop. */
  public void queue(String collection, Waiter waiter) {
    intake().add(collection, waiter);
  }

  /** Answers a client whose turn has come. */
  public CompletableFuture<byte[]> search(ClientSearch search) {
    return find(search)
        .thenApply(
            found -> {
              shards
                  .usage()
                  .answered(
                      search.collection(),
                      found.collectionId(),
                      search.request() instanceof MultiSearchRequest many
                          ? many.searches().size()
                          : 1);
              return found.json();
            });
  }

  private CompletableFuture<Found> find(ClientSearch search) {
    String collection = search.collection();
    SearchCall request = afterWaiting(search.request(), search.waitedMs());
    PinnedCursor pinned = pinOf(request);
    if (pinned != null && !pinned.node().equals(wire.id())) {
      return forwarder.toPin(pinned.node(), collection, request);
    }
    return new Admitted(collection, request, pinned, true, search.hungUp(), search.listsIds())
        .start();
  }

  /** Answers a search that another node forwarded. It is never forwarded again. */
  public CompletableFuture<Found> serve(Forwarder.Request forwarded) {
    String collection = forwarded.collection();
    var withdrawn = new AtomicBoolean();
    CompletableFuture<Found> answer =
        intake()
            .call(
                collection,
                forwarded.search(),
                waitedMs -> {
                  SearchCall request = afterWaiting(forwarded.search(), waitedMs);
                  PinnedCursor pinned = pinOf(request);
                  return new Admitted(
                          collection, request, pinned, false, withdrawn::get, forwarded.listsIds())
                      .start();
                });
    if (forwarded.waiter() != 0) {
      waiters.put(forwarded.waiter(), withdrawn);
      var _ = answer.whenComplete((_, _) -> waiters.remove(forwarded.waiter(), withdrawn));
    }
    return answer;
  }

  /** Ends a forwarded search that waits for a change, since its client has hung up. */
  public void withdraw(long waiter) {
    AtomicBoolean withdrawn = waiters.get(waiter);
    if (withdrawn != null) {
      withdrawn.set(true);
    }
  }

  /** Answers another entry's ask, which waits in the same queue as this node's own clients. */
  public CompletableFuture<ShardServer.Reply> serve(ShardServer.Request ask) {
    TurnRunner intake = intake();
    return intake.call(
        ask.collection(),
        ask.search(),
        waitedMs -> {
          int behind = intake.waiting(ask.collection());
          return shards
              .serve(ask, TurnRunner.leftMs(ask.timeoutMs(), waitedMs))
              .thenApply(reply -> new ShardServer.Reply(reply.parts(), reply.backlog() + behind));
        });
  }

  private static SearchCall afterWaiting(SearchCall request, long waitedMs) {
    return waitedMs == 0
        ? request
        : request.withTimeoutMs(TurnRunner.leftMs(request.timeoutMs(), waitedMs));
  }

  private static @Nullable PinnedCursor pinOf(SearchCall call) {
    String cursor = call.cursor();
    return call instanceof EngineQuery && cursor != null
        ? PinnedCursor.require(cursor)
        : PinnedCursor.parse(cursor);
  }

  private TurnRunner intake() {
    return Objects.requireNonNull(intakes.get(wire.eventLoop()));
  }

  /** One search, as the entry's state machine drives it. */
  private final class Admitted implements Caller<ShardResult> {
    private final Completer<Found> outcome = new Completer<>();
    private final String collection;
    private final SearchCall given;
    private final SearchCall request;
    private final Read read;
    private final boolean mayForward;
    private final boolean listsIds;
    private final BooleanSupplier hungUp;
    private final long deadlineNanos;
    private @Nullable EngineSearch query;
    private @Nullable CollectionSpec spec;
    private final boolean inSteps;
    private @Nullable SteppedCall steps;

    /** Whether {@code too_large} may be a matter of its parts, and not of its answer. */
    private volatile boolean mayFitInSteps;

    private final AtomicLong roundBytes = new AtomicLong();
    private final AtomicLong arrivingBytes = new AtomicLong();

    /** Ends with the search, or once the replies so far are of no more use. */
    private volatile CompletableFuture<Void> round = new CompletableFuture<>();

    Admitted(
        String collection,
        SearchCall given,
        @Nullable PinnedCursor pinned,
        boolean mayForward,
        BooleanSupplier hungUp,
        boolean listsIds) {
      inSteps = false;
      this.listsIds = listsIds;
      this.given = given;
      this.hungUp = hungUp;
      this.collection = collection;
      this.mayForward = mayForward;
      this.deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(given.timeoutMs());
      if (pinned == null) {
        Long seen = given.minVersion() == 0 ? null : given.minVersion();
        request = given;
        read = new Read.Current(seen, given.minChange(), given.pin());
      } else {
        request =
            given instanceof SearchRequest one
                ? one.toBuilder().cursor(pinned.position()).build()
                : given;
        read = new Read.NextPage(pinned.id(), pinned.version());
      }
    }

    /** The same search again, in steps. */
    private Admitted(Admitted first) {
      inSteps = true;
      given = first.given;
      hungUp = first.hungUp;
      listsIds = first.listsIds;
      collection = first.collection;
      mayForward = false;
      deadlineNanos = first.deadlineNanos;
      request = first.request;
      read = first.read;
    }

    CompletableFuture<Found> start() {
      CompletableFuture<Found> result =
          run(request.timeoutMs()).exceptionallyCompose(this::againInSteps);
      return read instanceof Read.NextPage
          ? result.exceptionallyCompose(failure -> pageAgain(result, failure))
          : result;
    }

    private CompletableFuture<Found> run(long timeoutMs) {
      CompletableFuture<Found> result = outcome.open();
      var _ = result.whenComplete((_, _) -> round.complete(null));
      entry.search(collection, read, timeoutMs, this, wire.nowMs());
      if (!result.isDone()) {
        watch.run();
      }
      return result;
    }

    private CompletableFuture<Found> againInSteps(Throwable failure) {
      if (!mayFitInSteps || Failures.refusal(failure).code() != ErrorCode.TOO_LARGE) {
        return CompletableFuture.failedFuture(Failures.unwrap(failure));
      }
      var ended = new CompletableFuture<Void>();
      if (!replies.holdSteps(collection, ended)) {
        return CompletableFuture.failedFuture(tooManyLarge());
      }
      return new Admitted(this).run(leftMs()).whenComplete((_, _) -> ended.complete(null));
    }

    private long leftMs() {
      return Math.max(1, TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime()));
    }

    private TidemarkException tooManyLarge() {
      return new TidemarkException(
          ErrorCode.OVERLOADED, "too many large answers are under way on " + wire.id());
    }

    private CompletableFuture<Found> pageAgain(CompletableFuture<Found> result, Throwable failure) {
      LastPages.Page last = lastPages.find(collection, given, wire.nowMs()).orElse(null);
      if (last == null || Failures.refusal(failure).code() != ErrorCode.CURSOR_EXPIRED) {
        return result;
      }
      return forwarder
          .idOf(collection, given.timeoutMs())
          .thenCompose(
              id ->
                  id == last.collectionId()
                      ? CompletableFuture.completedFuture(new Found(id, last.json()))
                      : result);
    }

    @Override
    public boolean hasGone() {
      return hungUp.getAsBoolean();
    }

    @Override
    public ShardSet prepare(CollectionSpec spec) {
      this.spec = spec;
      EngineSearch compiled = startRound(List.of());
      if (compiled instanceof BuiltInSearch builtIn) {
        mayFitInSteps = builtIn.queries().mayFitInSteps();
        steps = inSteps ? new SteppedCall(builtIn) : null;
      }
      return steps == null ? compiled.shards() : steps.step().shards();
    }

    @Override
    public boolean goesInSteps() {
      return inSteps;
    }

    @Override
    public void takeStep(Answer<ShardResult> step, Consumer<ShardSet> next) {
      SteppedCall call = Objects.requireNonNull(steps);
      threads.merge(collection, Long.MAX_VALUE, () -> next.accept(call.take(step)));
    }

    @Override
    public boolean asksAgain(List<Part<ShardResult>> parts) {
      List<Loosening> next = Objects.requireNonNull(query).nextRound(parts);
      if (!next.isEmpty()) {
        startRound(next);
      }
      return !next.isEmpty();
    }

    private EngineSearch startRound(List<Loosening> next) {
      CompletableFuture<Void> last = round;
      round = new CompletableFuture<>();
      last.complete(null);
      roundBytes.set(0);
      query = shards.compile(Objects.requireNonNull(spec), request, next, listsIds, wire.level());
      return query;
    }

    @Override
    public void send(ShardRequest<ShardResult> ask) {
      if (steps != null) {
        query = steps.step();
      }
      var _ =
          dispatch(ask, Objects.requireNonNull(query))
              .whenComplete(
                  (reply, failure) -> {
                    if (failure == null) {
                      received(ask, reply);
                    } else {
                      ask.failed(Failures.refusal(failure));
                    }
                  });
    }

    private void received(ShardRequest<ShardResult> ask, ShardServer.Reply reply) {
      long bytes = heapBytes(reply.parts());
      roundBytes.addAndGet(bytes);
      if (inSteps || replies.hold(collection, bytes, round)) {
        ask.answered(reply.parts(), reply.backlog());
      } else {
        ask.failed(noRoom());
      }
    }

    private TidemarkException noRoom() {
      if (ReplyMemory.fitAlone(roundBytes.get() + arrivingBytes.get())
          || request instanceof EngineQuery) {
        return tooManyLarge();
      }
      mayFitInSteps = true;
      return new TidemarkException(ErrorCode.TOO_LARGE, "its parts do not fit in one pass");
    }

    /** A large reply has its room from its first bytes on. */
    private CompletableFuture<ShardServer.Reply> call(NodeInfo node, ShardServer.Request message) {
      var arrived = new CompletableFuture<Void>();
      LongConsumer takeRoom =
          bytes -> {
            if (!inSteps && !replies.hold(collection, bytes, arrived)) {
              roundBytes.addAndGet(bytes);
              throw noRoom();
            }
            arrivingBytes.addAndGet(bytes);
            var _ = arrived.thenRun(() -> arrivingBytes.addAndGet(-bytes));
          };
      return wire.call(
              node.address(), ShardServer.SEARCH.admittedBy(takeRoom), message, message.timeoutMs())
          .whenComplete((_, _) -> arrived.complete(null));
    }

    private static long heapBytes(List<Part<ShardResult>> parts) {
      long bytes = 0;
      for (Part<ShardResult> part : parts) {
        bytes += part.found().heapBytes();
      }
      return bytes;
    }

    private CompletableFuture<ShardServer.Reply> dispatch(
        ShardRequest<ShardResult> ask, EngineSearch compiled) {
      if (ask.node().equals(wire.id())) {
        return shards.serve(
            new ShardServer.Ask(
                wire.id(),
                collection,
                ask.length(),
                _ -> compiled,
                false,
                deadlineNanos,
                outcome::isGiven),
            ask.views(),
            ask.lease());
      }
      NodeInfo node = directory.node(ask.node());
      if (node == null) {
        return CompletableFuture.failedFuture(
            new TidemarkException(ErrorCode.UNAVAILABLE, "no address is known for " + ask.node()));
      }
      long leftMs = leftMs();
      SearchCall call = compiled instanceof BuiltInSearch builtIn ? builtIn.call() : request;
      var message =
          new ShardServer.Request(
              collection,
              ask.views(),
              ask.length(),
              ask.lease(),
              call,
              compiled instanceof BuiltInSearch builtIn ? builtIn.queries().round() : List.of(),
              leftMs,
              listsIds);
      return call(node, message);
    }

    @Override
    public void answer(Answer<ShardResult> answer) {
      long ranges = query instanceof BuiltInSearch builtIn ? builtIn.queries().rangeBytes() : 0;
      long bytes = inSteps ? Long.MAX_VALUE : heapBytes(answer.parts()) + ranges;
      threads.merge(collection, bytes, () -> complete(answer));
    }

    private CompletableFuture<?> bodyOf(Answer<ShardResult> answer) {
      return steps == null
          ? Objects.requireNonNull(query).merge(answer, leftMs())
          : steps.body(answer);
    }

    private void complete(Answer<ShardResult> answer) {
      var _ =
          CompletableFuture.completedFuture(answer)
              .thenCompose(this::bodyOf)
              .orTimeout(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
              .exceptionallyCompose(Admitted::mergeFailed)
              .thenApply(body -> answer.cursor() == 0 ? body : withPin(body, answer.cursor()))
              .thenApply(this::encode)
              .whenComplete(outcome::give);
    }

    private Found encode(Object body) {
      byte[] json = Json.write(body);
      BuiltInSearch.checkAnswerBytes(request, json.length);
      return new Found(Objects.requireNonNull(spec).id(), json);
    }

    private static <T> CompletableFuture<T> mergeFailed(Throwable failure) {
      return CompletableFuture.failedFuture(
          Failures.unwrap(failure) instanceof TimeoutException
              ? new TidemarkException(
                  ErrorCode.TIMEOUT, "the engine did not merge its parts in time")
              : failure);
    }

    private Object withPin(Object body, long cursor) {
      return body instanceof EngineAnswer answer
          ? pinned(answer, cursor)
          : pinned((SearchResponse) body, cursor);
    }

    /** Only its caller knows which query is the last: the one that does not pin again. */
    private EngineAnswer pinned(EngineAnswer answer, long cursor) {
      if (!request.pin()) {
        entry.finishCursor(cursor);
        return answer;
      }
      var pin = new PinnedCursor("query", wire.id(), cursor, answer.version());
      return new EngineAnswer(answer.version(), answer.through(), answer.result(), pin.toString());
    }

    private SearchResponse pinned(SearchResponse page, long cursor) {
      if (page.cursor() == null) {
        entry.finishCursor(cursor);
        if (read instanceof Read.NextPage) {
          var last =
              new LastPages.Page(Objects.requireNonNull(spec).id(), Json.write(page), wire.nowMs());
          lastPages.keep(collection, given, last);
        }
        return page;
      }
      return page.withCursor(
          new PinnedCursor(page.cursor(), wire.id(), cursor, page.version()).toString());
    }

    @Override
    public void refuse(TidemarkException why) {
      outcome.give(null, why);
    }

    @Override
    public void forward() {
      mayFitInSteps = false; // Its entry sees to that.
      if (mayForward) {
        var _ =
            forwarder.toEntry(collection, request, hungUp, listsIds).whenComplete(outcome::give);
      } else {
        refuse(
            new TidemarkException(
                ErrorCode.VIEW_NOT_HELD,
                "node " + wire.id() + " is not an entry of " + collection));
      }
    }
  }
}
