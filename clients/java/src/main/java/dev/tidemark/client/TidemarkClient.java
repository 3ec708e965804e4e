package dev.tidemark.client;

import dev.tidemark.api.ChangeRequest;
import dev.tidemark.api.Checks;
import dev.tidemark.api.DeleteRequest;
import dev.tidemark.api.EngineAnswer;
import dev.tidemark.api.EngineQuery;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Headers;
import dev.tidemark.api.Json;
import dev.tidemark.api.Limits;
import dev.tidemark.api.MultiSearchRequest;
import dev.tidemark.api.MultiSearchResponse;
import dev.tidemark.api.SearchCall;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.WriteResponse;
import dev.tidemark.model.CallToken;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.KeySequence;
import dev.tidemark.model.SourcePosition;
import dev.tidemark.model.TidemarkException;
import java.net.URI;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a cluster, to be shared by all threads.
 *
 * <p>Each search carries the newest version of its collection that this client has seen, and goes
 * straight to one of that collection's entries. Calls are retried on other nodes until they succeed
 * or their time is up. A failure is a {@link TidemarkException}.
 */
public final class TidemarkClient implements AutoCloseable {
  /** Past a search's own timeout, so that the entry's explanation can arrive. */
  private static final long SEARCH_GRACE_MS = 250;

  private static final String ROWS = "/rows";

  private final ApiCalls calls;
  private final KeySequence keys = new KeySequence(new SecureRandom()::nextLong);
  private final boolean carryVersions;
  private final boolean routeToEntries;
  private final Duration hedgeAfter;
  private final Map<String, KnownCollection> collections = new ConcurrentHashMap<>();

  private TidemarkClient(Builder builder) {
    calls =
        new ApiCalls(builder.urls, builder.tls, builder.token, builder.timeout, builder.setbacks);
    carryVersions = builder.carryVersions;
    routeToEntries = builder.routeToEntries;
    hedgeAfter = builder.hedgeAfter;
  }

  /** A client with the default settings, which learns of other nodes from these. */
  public static TidemarkClient connect(String... urls) {
    return builder(List.of(urls)).build();
  }

  public static Builder builder(List<String> urls) {
    return new Builder(urls);
  }

  public Admin admin() {
    return new Admin(
        calls,
        name -> Optional.ofNullable(collections.get(name)).ifPresent(KnownCollection::redefined));
  }

  /** Searches, for about as long as the request's own timeout in all. */
  public SearchResponse search(String collection, SearchRequest search) {
    return read(collection, search, SearchResponse.class, SearchResponse::version);
  }

  /** Several searches in one request, all answered from one version. */
  public MultiSearchResponse searches(String collection, MultiSearchRequest searches) {
    return read(collection, searches, MultiSearchResponse.class, MultiSearchResponse::version);
  }

  /** Asks the engine of an opaque collection. */
  public EngineAnswer query(String collection, EngineQuery query) {
    return read(collection, query, EngineAnswer.class, EngineAnswer::version);
  }

  private <T> T read(
      String collection, SearchCall search, Class<T> type, ToLongFunction<T> versionOf) {
    KnownCollection known = known(collection);
    return known.seen.search(
        search.minVersion(),
        carryVersions,
        search.cursor() != null,
        floor ->
            search(known, floor == search.minVersion() ? search : search.withMinVersion(floor))
                .read(type),
        versionOf);
  }

  private ApiReply search(KnownCollection known, SearchCall search) {
    Duration limit = Duration.ofMillis(search.timeoutMs() + SEARCH_GRACE_MS);
    if (search.minChange() != 0) {
      // It may wait for its change, which must not hold up searches that current can answer.
      return send(known, search, limit);
    }
    long startNanos = System.nanoTime();
    known.window.enter(search.timeoutMs() * 9L / 10);
    try {
      return send(known, search, limit.minusNanos(System.nanoTime() - startNanos));
    } finally {
      known.window.leave();
    }
  }

  private ApiReply send(KnownCollection known, SearchCall search, Duration limit) {
    boolean askForEntries = routeToEntries && known.wantsEntries();
    var request =
        new ApiRequest(
            "POST",
            switch (search) {
              case SearchRequest _ -> known.searchPath();
              case MultiSearchRequest _ -> known.searchesPath();
              case EngineQuery _ -> known.queryPath();
            },
            askForEntries ? calls.headersWith(Headers.WANT_ENTRIES, "1") : calls.headers(),
            Json.write(search),
            hedgeAfter);
    ApiReply reply = calls.send(request, known::entries, limit);
    if (askForEntries && reply.entries() != null) {
      known.setEntries(calls.nodes().learn(reply.entries()));
    }
    return reply;
  }

  public CompletableFuture<SearchResponse> searchAsync(String collection, SearchRequest search) {
    return calls.async(() -> () -> search(collection, search));
  }

  /**
   * Every page of a search, each fetched when it is needed. With {@code pin}, all of one version.
   */
  public Stream<SearchResponse> pages(String collection, SearchRequest first) {
    return StreamSupport.stream(new CursorPages(first, page -> search(collection, page)), false);
  }

  /** Saves a batch exactly once, and returns its change number, for {@code minChange}. */
  public long write(String collection, Batch batch) {
    return write(collection, batch.toJsonLines());
  }

  /** The same for JSON Lines. */
  public long write(String collection, byte[] jsonLines) {
    return saveNumbered(collection, ROWS, jsonLines, null).change();
  }

  /**
   * Saves JSON Lines. After a retryable failure the rows may or may not be saved, and a call with
   * the same key settles it.
   */
  public long write(String collection, byte[] jsonLines, String idempotencyKey) {
    return save(collection, ROWS, jsonLines, idempotencyKey);
  }

  /** Saves a batch with its position in a stream, unless the collection is at or past that. */
  public WriteResponse write(String collection, Batch batch, SourcePosition position) {
    return write(collection, batch.toJsonLines(), position);
  }

  public WriteResponse write(String collection, byte[] jsonLines, SourcePosition position) {
    return saveNumbered(collection, ROWS, jsonLines, position);
  }

  /** Does not block. This client's later changes of the same rows wait until it has ended. */
  public CompletableFuture<Long> writeAsync(String collection, Batch batch) {
    byte[] jsonLines = batch.toJsonLines();
    return inTurn(
        collection,
        jsonLines,
        deadline ->
            numbered(key -> save(collection, ROWS, jsonLines, key, null, deadline)).change());
  }

  public CompletableFuture<Long> writeAsync(
      String collection, byte[] jsonLines, String idempotencyKey) {
    return inTurn(
        collection,
        jsonLines,
        deadline -> save(collection, ROWS, jsonLines, idempotencyKey, null, deadline).change());
  }

  private CompletableFuture<Long> inTurn(
      String collection, byte[] jsonLines, LongUnaryOperator write) {
    return calls.async(() -> calls.orderOf(collection).enqueue(WriteOrder.idsIn(jsonLines), write));
  }

  private long awaitTurn(String collection, String call, byte[] body) {
    return call.equals(ROWS)
        ? calls.orderOf(collection).awaitTurn(() -> WriteOrder.idsIn(body))
        : calls.awaitWrites(collection);
  }

  /** Deletes the rows that pass every filter, as one change, and returns its number. */
  public long delete(String collection, List<Filter> filter) {
    return saveNumbered(collection, "/delete", Json.write(new DeleteRequest(filter)), null)
        .change();
  }

  public long delete(String collection, List<Filter> filter, String idempotencyKey) {
    return save(collection, "/delete", Json.write(new DeleteRequest(filter)), idempotencyKey);
  }

  /** Saves a change whose objects one's own pipeline has uploaded, and returns its number. */
  public long submit(String collection, ChangeRequest change, String idempotencyKey) {
    return save(collection, "/changes", Json.write(change), idempotencyKey);
  }

  /** Saves a change with its position in a stream, unless the collection is at or past that. */
  public WriteResponse submit(String collection, ChangeRequest change, SourcePosition position) {
    return saveNumbered(collection, "/changes", Json.write(change), position);
  }

  private WriteResponse saveNumbered(
      String collection, String call, byte[] body, @Nullable SourcePosition position) {
    long deadline = awaitTurn(collection, call, body);
    return numbered(key -> save(collection, call, body, key, position, deadline));
  }

  private WriteResponse numbered(Function<String, WriteResponse> saveWithKey) {
    KeySequence.Ticket ticket = keys.begin();
    WriteResponse saved = null;
    try {
      saved = saveWithKey.apply(ticket.key());
      return saved;
    } finally {
      keys.end(ticket, saved != null);
    }
  }

  private long save(String collection, String call, byte[] body, String key) {
    return save(collection, call, body, key, null, awaitTurn(collection, call, body)).change();
  }

  private WriteResponse save(
      String collection,
      String call,
      byte[] body,
      String key,
      @Nullable SourcePosition position,
      long deadline) {
    if (body.length > Limits.MAX_WRITE_BYTES) {
      throw new TidemarkException(
          ErrorCode.TOO_LARGE, "a write takes at most " + Limits.MAX_WRITE_BYTES + " bytes");
    }
    // A large batch takes seconds to build, and a hedge would build it twice. One of a few rows
    // only waits for the log.
    Duration patience =
        Duration.ofMillis(Math.min(500 + body.length / 200, 1_000 + body.length / 1_000));
    Map<String, String> headers =
        calls.headersWith(Headers.IDEMPOTENCY_KEY, Checks.idempotencyKey(key));
    KnownCollection known = known(collection);
    if (position != null) {
      headers.put(Headers.SOURCE, position.toString());
    }
    if (routeToEntries && known.wantsEntriesForWrites()) {
      headers.put(Headers.WANT_ENTRIES, "1");
    }
    String path = ApiCalls.collectionPath(collection) + call;
    var token = new CallToken(known.writeToken());
    ApiReply reply;
    try {
      reply =
          calls.sendBy(
              deadline,
              new ApiRequest("POST", path, headers, body, patience, token),
              known::entriesForWrites);
    } catch (TidemarkException e) {
      known.setWriteToken(null);
      throw e;
    }
    known.setWriteToken(reply.writeToken());
    if (reply.entries() != null) {
      known.setEntriesForWrites(calls.nodes().learn(reply.entries()));
    }
    return reply.read(WriteResponse.class);
  }

  /** The newest version of a collection that this client has seen, or 0. */
  public long seenVersion(String collection) {
    return known(collection).seen.newest();
  }

  private KnownCollection known(String collection) {
    KnownCollection known = collections.get(collection);
    return known != null ? known : collections.computeIfAbsent(collection, KnownCollection::new);
  }

  /**
   * For a program that is being stopped: gives up the calls that are changing a collection, fences
   * them, and refuses any more. Each has then taken effect already, or never will.
   *
   * @throws TidemarkException if they could not be fenced within 3 s
   */
  public void abort() {
    calls.abort();
  }

  @Override
  public void close() {
    calls.close();
  }

  /** A client's settings. */
  public static final class Builder {
    private static final Pattern NODE_URL = Pattern.compile("https?://[^/?#@\\s]+/?");

    private final List<URI> urls;
    private @Nullable String token;
    private @Nullable SSLContext tls;
    private Duration timeout = Duration.ofSeconds(60);
    private Duration hedgeAfter = Duration.ofMillis(75);
    private boolean carryVersions = true;
    private boolean routeToEntries = true;
    private Consumer<Setback> setbacks = _ -> {};

    private Builder(List<String> urls) {
      this.urls = urls.stream().map(Builder::nodeUrl).toList();
      if (this.urls.stream().map(URI::getScheme).distinct().count() != 1) {
        throw new IllegalArgumentException("give at least one URL, and all http or all https");
      }
    }

    private static URI nodeUrl(String url) {
      if (!NODE_URL.matcher(url).matches() || URI.create(url).getHost() == null) {
        throw new IllegalArgumentException(
            Checks.quote(url) + " is not a URL like http://127.0.0.1:7400");
      }
      return URI.create(url);
    }

    public Builder token(@Nullable String bearerToken) {
      token = bearerToken == null ? null : bearerToken.strip();
      return this;
    }

    /** Whom to trust for https. By default, the JVM's own authorities. */
    public Builder tls(@Nullable SSLContext context) {
      tls = context;
      return this;
    }

    /**
     * Trusts the authorities in a PEM file, such as the cluster's {@code ca.pem}, and no others.
     */
    public Builder trust(Path authorities) {
      return tls(Trust.of(authorities));
    }

    /** How long any call but a search is retried. By default, a minute. */
    public Builder timeout(Duration limit) {
      timeout = limit;
      return this;
    }

    /** How long a node may be silent before a search also goes to another. By default, 75 ms. */
    public Builder hedgeAfter(Duration silence) {
      hedgeAfter = silence;
      return this;
    }

    /** If false, no version is added to searches, and the entry confirms each one instead. */
    public Builder carryVersions(boolean carry) {
      carryVersions = carry;
      return this;
    }

    /** If false, only the given URLs are used, as behind a load balancer. */
    public Builder routeToEntries(boolean route) {
      routeToEntries = route;
      return this;
    }

    /** Is told of each attempt that fails or is called off, on the thread that made the call. */
    public Builder onSetback(Consumer<Setback> listener) {
      setbacks = listener;
      return this;
    }

    public TidemarkClient build() {
      return new TidemarkClient(this);
    }
  }
}
