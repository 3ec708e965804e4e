package dev.tidemark.client;

import dev.tidemark.api.Headers;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.io.CloseMode;
import org.jspecify.annotations.Nullable;

/**
 * The keep-alive connections to one node. It is used from virtual threads, where an interrupt ends
 * any wait on a socket, so it needs no timeout but for connecting.
 */
final class Connections implements AutoCloseable {
  /** Well under the minute after which a node closes an idle connection. */
  private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** TCP would try at doubling intervals, and hold a turn long after a cut had healed. */
  private static final int CONNECT_MS = 2_500;

  /** Further requests wait here, where they are cheap and can still be called off. */
  static final int MAX_IN_USE = 256;

  private record Idle(DefaultBHttpClientConnection connection, long since) {}

  private final URI url;
  private final @Nullable SSLContext tls;
  private final Deque<Idle> idle = new ConcurrentLinkedDeque<>();
  private final Semaphore turns = new Semaphore(MAX_IN_USE, true);
  private final boolean learnt;
  private volatile boolean closed;

  /**
   * @param learnt whether the address came from a reply, and not from the user
   */
  Connections(URI url, @Nullable SSLContext tls, boolean learnt) {
    this.learnt = learnt;
    this.url = url;
    this.tls = tls;
  }

  /**
   * Waits for a connection for half the time that is left. Otherwise, in a long line, every request
   * would get its turn just as it ran out of time, and break a connection for nothing.
   */
  ApiReply exchange(ApiRequest request, long deadline) throws IOException, InterruptedException {
    if (!turns.tryAcquire((deadline - System.nanoTime()) / 2, TimeUnit.NANOSECONDS)) {
      throw new TidemarkException(
          ErrorCode.OVERLOADED, "all of this client's connections to " + url + " are in use");
    }
    try {
      return exchangeInTurn(request);
    } finally {
      turns.release();
    }
  }

  private ApiReply exchangeInTurn(ApiRequest request) throws IOException {
    Idle reused = takeIdle();
    if (reused != null) {
      try {
        return exchange(reused.connection(), request);
      } catch (IOException e) {
        if (Thread.currentThread().isInterrupted()) {
          throw e;
        }
        // The node may just have restarted, which leaves all of these dead.
        closeIdle();
        if (request.token() != null) {
          throw e; // It may have taken effect, so the call must count the next as another attempt.
        }
      }
    }
    DefaultBHttpClientConnection fresh = connect();
    ApiReply stranger = learnt ? strangerAt(fresh, request) : null;
    return stranger != null ? stranger : exchange(fresh, request);
  }

  /**
   * Anything may listen at an address that was learnt long ago. It is sent no token and no rows
   * until it has said, on this connection, that it is of the request's cluster.
   */
  private @Nullable ApiReply strangerAt(DefaultBHttpClientConnection connection, ApiRequest request)
      throws IOException {
    var greeting = new ApiRequest("GET", "/healthz", Map.of(), new byte[0], request.patience());
    ApiReply reply =
        roundTrip(connection, greeting.meantFor(request.headers().get(Headers.CLUSTER)));
    if (reply.ok() && reply.cluster() != null) {
      return null;
    }
    connection.close(CloseMode.IMMEDIATE);
    return new ApiReply(ErrorCode.WRONG_CLUSTER.httpStatus(), new byte[0], null, null, null);
  }

  private ApiReply exchange(DefaultBHttpClientConnection connection, ApiRequest request)
      throws IOException {
    ApiReply reply = roundTrip(connection, request);
    if (connection.isOpen()) {
      release(connection);
    }
    return reply;
  }

  /** Closes the connection unless it can be used again. */
  private ApiReply roundTrip(DefaultBHttpClientConnection connection, ApiRequest request)
      throws IOException {
    var message = new BasicClassicHttpRequest(request.method(), request.path());
    message.addHeader("Host", url.getRawAuthority());
    message.addHeader("Content-Length", request.body().length);
    request.headers().forEach(message::addHeader);
    message.setEntity(new ByteArrayEntity(request.body(), ContentType.APPLICATION_JSON));
    boolean reusable = false;
    try {
      connection.sendRequestHeader(message);
      connection.sendRequestEntity(message);
      connection.flush();
      ClassicHttpResponse response = connection.receiveResponseHeader();
      connection.receiveResponseEntity(response);
      byte[] body =
          response.getEntity() == null ? null : EntityUtils.toByteArray(response.getEntity());
      reusable = !"close".equalsIgnoreCase(header(response, "Connection"));
      // Entries of a cluster that is not named could not be told from strangers.
      String cluster = header(response, Headers.CLUSTER);
      return new ApiReply(
          response.getCode(),
          body == null ? new byte[0] : body,
          cluster == null ? null : header(response, Headers.ENTRIES),
          header(response, Headers.WRITE_TOKEN),
          cluster);
    } catch (HttpException e) {
      throw new IOException(e.getMessage(), e);
    } finally {
      if (!reusable) {
        connection.close(CloseMode.IMMEDIATE);
      }
    }
  }

  private static @Nullable String header(ClassicHttpResponse response, String name) {
    Header header = response.getFirstHeader(name);
    return header == null ? null : header.getValue();
  }

  private DefaultBHttpClientConnection connect() throws IOException {
    int port = url.getPort() >= 0 ? url.getPort() : tls == null ? 80 : 443;
    var socket = new Socket();
    try {
      socket.setTcpNoDelay(true);
      socket.connect(new InetSocketAddress(url.getHost(), port), CONNECT_MS);
      var connection = new DefaultBHttpClientConnection(Http1Config.DEFAULT);
      if (tls == null) {
        connection.bind(socket);
      } else {
        var secure =
            (SSLSocket) tls.getSocketFactory().createSocket(socket, url.getHost(), port, true);
        SSLParameters parameters = secure.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        secure.setSSLParameters(parameters);
        secure.startHandshake();
        connection.bind(secure, socket);
      }
      return connection;
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  /** The most recently used connection, so that a burst's surplus ages and is closed. */
  private @Nullable Idle takeIdle() {
    long now = System.nanoTime();
    for (Idle oldest;
        (oldest = idle.peekLast()) != null && now - oldest.since() > MAX_IDLE_NANOS; ) {
      if (idle.removeLastOccurrence(oldest)) {
        oldest.connection().close(CloseMode.IMMEDIATE);
      }
    }
    return idle.pollFirst();
  }

  private void release(DefaultBHttpClientConnection connection) {
    idle.addFirst(new Idle(connection, System.nanoTime()));
    if (closed) {
      closeIdle();
    }
  }

  private void closeIdle() {
    for (Idle each; (each = idle.pollFirst()) != null; ) {
      each.connection().close(CloseMode.IMMEDIATE);
    }
  }

  @Override
  public void close() {
    closed = true;
    closeIdle();
  }
}
