package dev.tidemark.node.http;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Headers;
import dev.tidemark.core.protocol.Shares;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides from its headers alone whether a request is taken, so a refusal reads no body. */
final class HttpAdmission {
  final Drain drain = new Drain();

  /** A request that may now send its body. */
  record Admitted(Endpoint endpoint, List<String> variables, Grant grant, Body body) {}

  private static final long WRITES_BYTES = 128 << 20;
  private static final long OTHERS_BYTES = 64 << 20;
  private static final long HEADS_BYTES = 64 << 20;
  private static final long REPLIES_BYTES = 64 << 20;

  private final List<Endpoint> endpoints;
  private final HttpService service;
  private final BrowserGuard browserGuard;
  private final @Nullable Tokens tokens;

  // Apart, so that a flood of writes cannot crowd searches out.
  private final ByteBudget writes;
  private final ByteBudget others;
  private final ByteBudget heads;
  private final ByteBudget replies;
  private final Shares relayedWrites;
  private final Shares parsedSearches = new Shares(Body.PARSED_ROOM);
  private final Shares parsedCalls = new Shares(Body.PARSED_ROOM);

  HttpAdmission(
      List<Endpoint> endpoints,
      HttpService service,
      BrowserGuard browserGuard,
      @Nullable Tokens tokens,
      long heapBytes) {
    this.endpoints = endpoints;
    this.service = service;
    this.browserGuard = browserGuard;
    this.tokens = tokens;
    this.writes = ByteBudget.forRequests(Math.min(WRITES_BYTES, heapBytes / 8));
    this.relayedWrites = new Shares(Math.min(WRITES_BYTES, heapBytes / 8));
    this.others = ByteBudget.forRequests(Math.min(OTHERS_BYTES, heapBytes / 8));
    this.heads = ByteBudget.forRequests(Math.min(HEADS_BYTES, heapBytes / 8));
    this.replies = ByteBudget.forReplies(Math.min(REPLIES_BYTES, heapBytes / 8));
  }

  /** Tells {@code writesTo} the collection of a write that is allowed, even if it is refused. */
  Admitted admit(HttpRequest head, Consumer<String> writesTo) {
    if (head.decoderResult().isFailure()) {
      throw head.decoderResult().cause() instanceof TidemarkException refusal
          ? refusal
          : Checks.bad("the request is not valid HTTP/1.1, or its line or headers are too long");
    }
    // First, or a client would take a stranger's refusal for its own cluster's.
    service.cluster().require(head.headers().get(Headers.CLUSTER));
    RequestTarget.normalize(head);
    browserGuard.check(head.headers());
    String[] segments = segments(head);
    Endpoint endpoint = find(head.method(), segments);
    Grant grant =
        tokens == null || endpoint.access() == Access.OPEN
            ? Grant.EVERYTHING
            : tokens.admit(head.headers().get(HttpHeaderNames.AUTHORIZATION));
    List<String> variables = endpoint.variables(segments);
    grant.check(
        endpoint.access(),
        endpoint.aboutCollection() ? Checks.collectionName(variables.getFirst()) : null);
    if (endpoint.aboutDraft()) {
      // From here on a draft is a collection like any other.
      variables.set(0, DraftName.of(variables.getFirst(), Checks.draftName(variables.remove(1))));
    }
    if (endpoint.saves()) {
      writesTo.accept(variables.getFirst());
    }
    Optional<String> shutOut = service.whyShutOut();
    if (shutOut.isPresent() && head.uri().startsWith("/v1/")) {
      throw new TidemarkException(
          ErrorCode.UNAVAILABLE, "this node does not serve: " + shutOut.get());
    }
    if (head.uri().startsWith("/v1/") && head.uri().contains("?") && !endpoint.isPaged()) {
      throw Checks.bad("this call takes no query string: its settings go in the body");
    }
    if (!head.headers().get(HttpHeaderNames.CONTENT_ENCODING, "identity").equals("identity")) {
      throw Checks.bad("send the body without a Content-Encoding");
    }
    long length = HttpUtil.getContentLength(head, 0L);
    var body = new Body(endpoint.saves() ? writes : others, endpoint.maxBodyBytes(), length);
    if (endpoint.takesRows() && !HttpUtil.isTransferEncodingChunked(head)) {
      body.relayTo(service.relayAhead(variables.getFirst(), length));
    }
    return new Admitted(endpoint, variables, grant, body);
  }

  private Endpoint find(HttpMethod asked, String[] segments) {
    HttpMethod method = asked.equals(HttpMethod.HEAD) ? HttpMethod.GET : asked;
    for (Endpoint endpoint : endpoints) {
      if (endpoint.method().equals(method) && endpoint.matches(segments)) {
        return endpoint;
      }
    }
    String allowed = allowed(segments);
    throw allowed.isEmpty()
        ? new TidemarkException(
            ErrorCode.NOT_FOUND, "there is no such call: /openapi.yaml lists them all")
        : new TidemarkException(ErrorCode.METHOD_NOT_ALLOWED, "this path takes " + allowed);
  }

  /** The methods that a request's path takes, for the {@code Allow} header. */
  String allowed(HttpRequest head) {
    return allowed(segments(head));
  }

  private String allowed(String[] segments) {
    return endpoints.stream()
        .filter(endpoint -> endpoint.matches(segments))
        .map(endpoint -> endpoint.method().name())
        .collect(Collectors.joining(", "));
  }

  private static String[] segments(HttpRequest head) {
    int query = head.uri().indexOf('?');
    return Endpoint.segments(query < 0 ? head.uri() : head.uri().substring(0, query));
  }

  /** Keeps a collection whose writes wait from filling the room of all writes. */
  Shares relayedWrites() {
    return relayedWrites;
  }

  /** The room for what a call's JSON takes once it is parsed. */
  Shares parsed(Endpoint endpoint) {
    return endpoint.access() == Access.SEARCH ? parsedSearches : parsedCalls;
  }

  /** For large request lines and headers: see {@link RequestHeads}. */
  ByteBudget heads() {
    return heads;
  }

  /** For large replies, which clients may be slow to take. */
  ByteBudget replies() {
    return replies;
  }

  long bytesHeld() {
    return writes.used() + others.used() + heads.used() + replies.used();
  }
}
