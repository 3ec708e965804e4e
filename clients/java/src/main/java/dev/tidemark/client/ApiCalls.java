package dev.tidemark.client;

import dev.tidemark.api.Checks;
import dev.tidemark.api.FenceRequest;
import dev.tidemark.api.Headers;
import dev.tidemark.api.Json;
import dev.tidemark.model.CallToken;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Makes calls with one client's nodes, token and timeout. */
final class ApiCalls implements AutoCloseable {
  private static final int MAX_ASYNC = 16_384;
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** How long a call that is given up waits for its fence. The next call waits for the rest. */
  private static final Duration FENCE_AT_ONCE = Duration.ofSeconds(1);

  private static final Duration FENCE_AT_ABORT = Duration.ofSeconds(3);

  static final String ABORTED = "the client was stopped";

  private static final Pattern COLLECTION = Pattern.compile("/v1/collections/[^/]+");

  /** What the changing calls about one collection have in common. */
  private record Changes(GivenUp givenUp, RetryBudget retries, WriteOrder order) {}

  private final Map<String, Changes> byCollection = new ConcurrentHashMap<>();
  private final Map<ApiRequest, Changes> underWay = new ConcurrentHashMap<>();
  private volatile boolean aborted;
  private final Nodes nodes;
  private final HedgeBudget hedges = new HedgeBudget();

  /** Apart, since searches use theirs up just when nodes are cut off. */
  private final HedgeBudget hedgesOfChanges = new HedgeBudget();

  private final Map<String, String> common;
  private final Duration timeout;
  private final Consumer<Setback> setbacks;
  private final Semaphore asyncRoom = new Semaphore(MAX_ASYNC);

  ApiCalls(
      List<URI> urls,
      @Nullable SSLContext tls,
      @Nullable String token,
      Duration timeout,
      Consumer<Setback> setbacks) {
    this.setbacks = setbacks;
    boolean secure = urls.getFirst().getScheme().equals("https");
    this.nodes = new Nodes(urls, !secure ? null : tls != null ? tls : Trust.ofJvm());
    this.common =
        token == null
            ? Map.of("Content-Type", "application/json")
            : Map.of("Content-Type", "application/json", "Authorization", "Bearer " + token);
    this.timeout = timeout;
  }

  static String collectionPath(String collection) {
    String path = "/v1/collections/" + Checks.collectionName(DraftName.owner(collection));
    return DraftName.isDraft(collection)
        ? path + "/drafts/" + Checks.draftName(DraftName.shortName(collection))
        : path;
  }

  Nodes nodes() {
    return nodes;
  }

  Map<String, String> headers() {
    return common;
  }

  Map<String, String> headersWith(String name, String value) {
    var headers = new HashMap<>(common);
    headers.put(name, value);
    return headers;
  }

  /** A collection shares it with its drafts, whose rows a publish makes its own. */
  WriteOrder orderOf(String collection) {
    String path = collectionPath(DraftName.owner(collection));
    return byCollection.computeIfAbsent(path, this::changesOf).order();
  }

  /** For a call that may change any row: see {@link WriteOrder#awaitTurn}. */
  long awaitWrites(String collection) {
    return orderOf(collection).awaitTurn(() -> WriteOrder.ANY_ROW);
  }

  ApiReply send(ApiRequest request, Supplier<List<Node>> preferred) {
    return sendBy(System.nanoTime() + timeout.toNanos(), request, preferred);
  }

  /** The deadline counts for a call that changes a collection. */
  ApiReply sendBy(long deadline, ApiRequest request, Supplier<List<Node>> preferred) {
    CallToken token = request.token();
    Matcher collection = COLLECTION.matcher(request.path());
    if (token == null || !collection.lookingAt()) {
      return send(request, preferred, timeout);
    }
    Changes changes = byCollection.computeIfAbsent(collection.group(), this::changesOf);
    changes.givenUp().fence(deadline);
    underWay.put(request, changes);
    try {
      if (aborted) {
        token.giveUp();
      }
      Duration left = Duration.ofNanos(deadline - System.nanoTime());
      return sendChange(request, preferred, changes.retries(), left);
    } catch (TidemarkException e) {
      if (token.isInDoubt() && (e.code().retryable() || e.code().leavesDoubt())) {
        giveUp(changes.givenUp(), request);
      }
      throw e;
    } finally {
      underWay.remove(request);
    }
  }

  /** See {@link TidemarkClient#abort}. */
  void abort() {
    aborted = true;
    underWay.forEach(
        (request, changes) -> {
          Objects.requireNonNull(request.token()).giveUp();
          changes.givenUp().add(keyOf(request));
        });
    long deadline = System.nanoTime() + FENCE_AT_ABORT.toNanos();
    byCollection.values().forEach(changes -> changes.givenUp().fence(deadline));
  }

  private static String keyOf(ApiRequest request) {
    return Objects.requireNonNull(request.headers().get(Headers.IDEMPOTENCY_KEY));
  }

  private Changes changesOf(String path) {
    BiConsumer<FenceRequest, Duration> fence =
        (keys, limit) -> {
          var request =
              new ApiRequest(
                  "POST", path + "/fence", common, Json.write(keys), PATIENCE.dividedBy(4));
          sendChange(request, List::of, null, limit);
        };
    return new Changes(new GivenUp(fence), new RetryBudget(), new WriteOrder(timeout));
  }

  private ApiReply sendChange(
      ApiRequest request,
      Supplier<List<Node>> preferred,
      @Nullable RetryBudget retries,
      Duration limit) {
    hedgesOfChanges.called();
    return new Attempts(nodes, hedgesOfChanges, retries, preferred, request, setbacks, limit).run();
  }

  /** The fence has a thread of its own, since that of a cancelled call is interrupted. */
  private void giveUp(GivenUp calls, ApiRequest request) {
    calls.add(keyOf(request));
    long deadline = soon();
    try {
      Thread.startVirtualThread(() -> tryToFence(calls, deadline)).join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private long soon() {
    return System.nanoTime() + Math.min(timeout.toNanos(), FENCE_AT_ONCE.toNanos());
  }

  private static void tryToFence(GivenUp calls, long deadline) {
    try {
      calls.fence(deadline);
    } catch (TidemarkException _) {
      // Its keys stay, and the collection's next call waits for them.
    }
  }

  ApiReply send(ApiRequest request, Supplier<List<Node>> preferred, Duration limit) {
    hedges.called();
    return new Attempts(nodes, hedges, null, preferred, request, setbacks, limit).run();
  }

  <T> T get(String path, Class<T> type) {
    return get(path, common, type);
  }

  <T> T get(String path, Map<String, String> headers, Class<T> type) {
    return send(new ApiRequest("GET", path, headers, new byte[0], PATIENCE.dividedBy(4)), List::of)
        .read(type);
  }

  /** Changes a definition or a node, at most once. Its first attempt only fetches a token. */
  <T> T change(String method, String path, @Nullable Object body, Class<T> type) {
    return changeBy(System.nanoTime() + timeout.toNanos(), method, path, body, type);
  }

  <T> T changeBy(long deadline, String method, String path, @Nullable Object body, Class<T> type) {
    var request =
        new ApiRequest(
            method,
            path,
            headersWith(Headers.IDEMPOTENCY_KEY, UUID.randomUUID().toString()),
            body == null ? new byte[0] : Json.write(body),
            PATIENCE,
            new CallToken(WriteToken.NONE));
    return sendBy(deadline, request, List::of).read(type);
  }

  /** If there is room, {@code prepare} runs on this thread, and what it gives on another. */
  <T> CompletableFuture<T> async(Supplier<Supplier<T>> prepare) {
    if (!asyncRoom.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new TidemarkException(
              ErrorCode.OVERLOADED, "this client has " + MAX_ASYNC + " calls under way"));
    }
    try {
      return AsyncCall.start(prepare.get(), asyncRoom::release);
    } catch (RuntimeException e) {
      asyncRoom.release();
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void close() {
    long deadline = soon();
    byCollection.values().forEach(changes -> tryToFence(changes.givenUp(), deadline));
    nodes.close();
  }
}
