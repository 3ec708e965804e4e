package dev.tidemark.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class S3FailureTest {
  private static final String NO_KEYS =
      "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>";

  private final Map<String, String> properties = new HashMap<>();
  private final List<HttpExchange> requests = new CopyOnWriteArrayList<>();
  private HttpServer server;

  @AfterEach
  void stop() {
    properties.keySet().forEach(System::clearProperty);
    if (server != null) {
      server.stop(0);
    }
  }

  private String serve(HttpHandler handler) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext(
        "/",
        exchange -> {
          requests.add(exchange);
          handler.handle(exchange);
        });
    server.start();
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void set(String property, String value) {
    properties.put(property, value);
    System.setProperty(property, value);
  }

  private ObjectStore openAt(String endpoint) throws IOException {
    set("aws.accessKeyId", "test");
    set("aws.secretAccessKey", "test");
    return ObjectStore.open(location(endpoint));
  }

  private static String location(String endpoint) {
    return "s3://bucket?region=eu-west-1&endpoint=" + endpoint;
  }

  private static void answer(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }

  private static String header(HttpExchange exchange, String name) {
    return exchange.getRequestHeaders().getFirst(name);
  }

  @Test
  void aConnectionThatBreaksMidwayHasLostNothing() throws IOException {
    HttpHandler hangsUp =
        exchange -> {
          exchange.sendResponseHeaders(206, StoreContract.ROWS.length());
          exchange.getResponseBody().write(StoreContract.BYTES, 0, 1_000);
          exchange.getResponseBody().flush();
          throw new IOException("hang up");
        };
    String endpoint = serve(hangsUp);
    try (ObjectStore store = openAt(endpoint);
        var alone = new S3Backend(S3Location.parse(location(endpoint)));
        InputStream once = alone.open("1/1-a", 0, StoreContract.ROWS.length()).orElseThrow()) {
      assertThatThrownBy(once::readAllBytes).isInstanceOf(IOException.class);
      assertThat(requests).as("the requests of one attempt").hasSize(1);

      // A slow machine may hedge any of these, so only the distinct ones are exact.
      requests.clear();
      StoreContract.assertTransientFailure(store);
      assertThat(requests.stream().map(each -> header(each, "Range")).distinct())
          .containsExactlyElementsOf(
              IntStream.range(0, Hedger.MAX_ATTEMPTS)
                  .mapToObj(breaks -> "bytes=" + 1_000 * breaks + "-99999")
                  .toList());
      assertThat(requests).hasSizeLessThanOrEqualTo(Hedger.MAX_ATTEMPTS * Hedger.MAX_ATTEMPTS);
    }
  }

  @Test
  void aRepeatedUploadLeavesTheFirstAlone() throws IOException {
    var saved = new AtomicBoolean();
    HttpHandler losesItsFirstAnswer =
        exchange -> answer(exchange, saved.getAndSet(true) ? 412 : 500, "");
    try (ObjectStore store = openAt(serve(losesItsFirstAnswer))) {
      store.put("1/1-a", Payload.of(StoreContract.BYTES));
      assertThat(requests)
          .hasSizeGreaterThan(1)
          .extracting(each -> header(each, "If-None-Match"))
          .containsOnly("*");
    }
  }

  @Test
  void anEmptyReplyDoesNotCompleteAnUpload() throws IOException {
    var made = new AtomicBoolean();
    String endpoint =
        serve(
            exchange ->
                answer(
                    exchange,
                    exchange.getRequestMethod().equals("HEAD") && !made.get() ? 404 : 200,
                    ""));
    try (ObjectStore _ = openAt(endpoint);
        var alone = new S3Backend(S3Location.parse(location(endpoint)))) {
      var upload = new Multipart.Upload("1/1-a", "id", Instant.EPOCH);
      assertThatThrownBy(() -> alone.multipart().complete(upload, List.of(), new Completion()))
          .isInstanceOf(IOException.class);
      made.set(true);
      alone.multipart().complete(upload, List.of(), new Completion());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<ListBucketResult/>",
        "<html><body>Please sign in</body></html>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"
      })
  void aPageThatDoesNotSayWhereTheListingEndsIsAFailure(String page) throws IOException {
    try (ObjectStore store = openAt(serve(exchange -> answer(exchange, 200, page)))) {
      assertThatIOException()
          .isThrownBy(store.tenancy()::marked)
          .withMessageContaining("cut short");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {409, 412})
  void anUploadThatIsRefusedAtItsEndLeavesItsFileAndNoParts(int refusal) throws IOException {
    var begun = new AtomicInteger();
    var aborted = new CountDownLatch(1);
    HttpHandler refusesTheFirst =
        call -> {
          String query = call.getRequestURI().getQuery();
          if (query.equals("uploads")) {
            answer(call, 200, "<R><UploadId>" + begun.incrementAndGet() + "</UploadId></R>");
          } else if (call.getRequestMethod().equals("POST")) {
            answer(call, query.equals("uploadId=1") ? refusal : 200, "<R><ETag>e</ETag></R>");
          } else {
            if (query.equals("uploadId=1")) {
              aborted.countDown();
            }
            answer(call, 200, "");
          }
        };
    try (ObjectStore store = openAt(serve(refusesTheFirst))) {
      store.put("1/1-a", Payload.of(new byte[(int) (2 * UploadInParts.PART_BYTES + 1)]));
      await(aborted, 30_000);
    }
    assertThat(aborted.getCount()).isZero();
    assertThat(begun).hasValue(refusal == 409 ? 2 : 1);
  }

  @Test
  void whiteSpaceInTheReplyToACompleteCountsAsProgress() throws IOException {
    var heard = new Completion();
    HttpHandler keepsTalking =
        call -> {
          try (call) {
            call.sendResponseHeaders(200, 0);
            for (int spaces = 0; spaces < 3_000 && heard.progress() < 50; spaces++) {
              call.getResponseBody().write(' ');
              call.getResponseBody().flush();
              await(new CountDownLatch(1), 10);
            }
            call.getResponseBody().write("<R><ETag>e</ETag></R>".getBytes(UTF_8));
          }
        };
    String endpoint = serve(keepsTalking);
    try (ObjectStore _ = openAt(endpoint);
        var alone = new S3Backend(S3Location.parse(location(endpoint)))) {
      alone
          .multipart()
          .complete(new Multipart.Upload("1/1-a", "1", Instant.EPOCH), List.of(), heard);
    }
    assertThat(heard.progress()).isGreaterThanOrEqualTo(50);
  }

  @Test
  void oneEmptyListingIsNotBelieved() throws IOException {
    String key = new StoreId(7, 1).key();
    String marks = NO_KEYS.replace("</List", "<Contents><Key>" + key + "</Key></Contents></List");
    var asked = new AtomicBoolean();
    try (ObjectStore store =
        openAt(serve(call -> answer(call, 200, asked.getAndSet(true) ? marks : NO_KEYS)))) {
      assertThat(store.tenancy().marked()).containsExactly(7L);
    }
  }

  @Test
  void aHedgeThatConflictsWithItsUploadWaitsForIt() throws IOException {
    var begun = new AtomicBoolean();
    var hedged = new CountDownLatch(1);
    HttpHandler slow =
        exchange -> {
          if (begun.getAndSet(true)) {
            answer(exchange, 409, "<Error><Code>ConditionalRequestConflict</Code></Error>");
            hedged.countDown();
          } else {
            await(hedged, 30_000);
            await(new CountDownLatch(1), 1_000); // Longer than five retries would take.
            answer(exchange, 200, "");
          }
        };
    try (ObjectStore store = openAt(serve(slow))) {
      store.put("1/1-a", Payload.of(StoreContract.BYTES));
      assertThat(requests).hasSizeLessThan(Hedger.MAX_ATTEMPTS);
    }
  }

  @Test
  void aConflictWithNoOtherAttemptIsRetried() throws IOException {
    var refused = new AtomicBoolean();
    try (ObjectStore store =
        openAt(serve(exchange -> answer(exchange, refused.getAndSet(true) ? 200 : 409, "")))) {
      store.put("1/1-a", Payload.of(StoreContract.BYTES));
      assertThat(requests).hasSizeGreaterThan(1);
    }
  }

  private static void await(CountDownLatch latch, long atMostMs) throws IOException {
    try {
      var _ = latch.await(atMostMs, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      throw Interruptible.interrupted(e);
    }
  }

  @Test
  void aBatchOfDeletesCarriesItsMd5AndOneThatKeepsFailingIsReported() throws Exception {
    var refusing = new AtomicBoolean();
    var bodies = new CopyOnWriteArrayList<byte[]>();
    HttpHandler old =
        exchange -> {
          if (exchange.getRequestMethod().equals("GET")) {
            answer(exchange, 200, NO_KEYS);
          } else {
            bodies.add(exchange.getRequestBody().readAllBytes());
            answer(exchange, refusing.get() ? 403 : 200, "<DeleteResult/>");
          }
        };
    try (ObjectStore store = openAt(serve(old))) {
      store.delete(List.of("1/1-a"));
      byte[] md5 = MessageDigest.getInstance("MD5").digest(bodies.getFirst());
      assertThat(header(requests.getLast(), "Content-MD5"))
          .isEqualTo(Base64.getEncoder().encodeToString(md5));

      refusing.set(true);
      for (int i = 0; i < 2; i++) {
        assertThatIOException().isThrownBy(() -> store.delete(List.of("1/1-a")));
      }
      assertThat(store.trouble()).get().asString().contains("cannot delete");
    }
  }

  @Test
  void aStoreThatSaysSlowDownGetsFewerRequestsAndNotMore() throws Exception {
    var refusing = new AtomicBoolean(true);
    HttpHandler busy =
        exchange ->
            answer(
                exchange,
                refusing.get() ? 503 : 200,
                refusing.get() ? "<Error><Code>SlowDown</Code></Error>" : "");
    int writers = 100;
    try (ObjectStore store = openAt(serve(busy));
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Callable<Void> put =
          () -> {
            store.put("1/1-a", Payload.of(new byte[1]));
            return null;
          };
      assertThat(threads.invokeAll(Collections.nCopies(writers, put)))
          .allMatch(each -> each.state() == Future.State.FAILED);
      assertThat(requests).hasSizeLessThan(writers * 3 / 2);

      refusing.set(false);
      put.call();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anInterruptEndsARequestThatHangsAndClosesItsSocket(boolean midway, @TempDir Path dir)
      throws Exception {
    try (var listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        ObjectStore store = openAt("http://127.0.0.1:" + listener.getLocalPort())) {
      var reading = new CountDownLatch(midway ? 1 : 0);
      var read =
          new FutureTask<>(
              () -> {
                store.download(StoreContract.ROWS, dir.resolve("rows"), _ -> reading.countDown());
                return true;
              });
      Thread reader = Thread.ofPlatform().start(read);
      try (Socket socket = listener.accept()) {
        if (midway) {
          socket
              .getOutputStream()
              .write("HTTP/1.1 206 OK\r\nContent-Length: 100000\r\n\r\nx".getBytes(UTF_8));
        }
        reading.await();
        reader.interrupt();
        // Well short of the client's own timeout of 20 s.
        socket.setSoTimeout(10_000);
        socket.getInputStream().readAllBytes();
        assertThatThrownBy(() -> read.get(10, TimeUnit.SECONDS))
            .hasCauseInstanceOf(IOException.class);
      }
    }
  }

  /** Serves both S3 and STS, which runs {@code beforeLending} on each request for keys. */
  private String serveWithWebIdentity(Path dir, HttpHandler beforeLending) throws IOException {
    assumeTrue(System.getenv("AWS_ACCESS_KEY_ID") == null, "keys in the environment go first");
    String endpoint =
        serve(
            exchange -> {
              if (exchange.getRequestMethod().equals("GET")) {
                answer(exchange, 200, NO_KEYS);
                return;
              }
              beforeLending.handle(exchange);
              answer(
                  exchange,
                  200,
                  """
                  <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
                  <AccessKeyId>BORROWED</AccessKeyId><SecretAccessKey>s</SecretAccessKey>
                  <SessionToken>t</SessionToken><Expiration>2999-01-01T00:00:00Z</Expiration>
                  </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>
                  """);
            });
    set("aws.endpointUrlSts", endpoint);
    set("aws.webIdentityTokenFile", Files.writeString(dir.resolve("token"), "pod").toString());
    set("aws.roleArn", "arn:aws:iam::123456789012:role/tidemark");
    return endpoint;
  }

  @Test
  void aWebIdentityIsExchangedForKeys(@TempDir Path dir) throws IOException {
    var forms = new CopyOnWriteArrayList<String>();
    String endpoint =
        serveWithWebIdentity(
            dir, sts -> forms.add(new String(sts.getRequestBody().readAllBytes(), UTF_8)));
    try (var store = ObjectStore.open(location(endpoint))) {
      store.check();
    }
    assertThat(forms).singleElement().asString().contains("WebIdentityToken=pod");
    assertThat(header(requests.getLast(), "Authorization")).contains("BORROWED/");
  }

  @Test
  void aRefreshOfCredentialsOutlivesTheAttemptThatBeganIt(@TempDir Path dir) throws Exception {
    var asked = new CountDownLatch(1);
    var abandoned = new CountDownLatch(1);
    String endpoint =
        serveWithWebIdentity(
            dir,
            _ -> {
              asked.countDown();
              await(abandoned, 30_000);
            });
    try (var s3 = new S3Backend(S3Location.parse(location(endpoint)))) {
      Thread loser = Thread.ofPlatform().start(new FutureTask<>(() -> s3.list("", "", 1)));
      asked.await();
      loser.interrupt();
      loser.join();
      abandoned.countDown();
      assertThat(s3.list("", "", 1)).isEmpty();
    }
    assertThat(requests).filteredOn(each -> each.getRequestMethod().equals("POST")).hasSize(1);
  }

  @Test
  void aRoleThatTheEnvironmentNamesForAContainerIsUsedByDefault(@TempDir Path dir)
      throws IOException {
    assumeTrue(
        System.getenv().keySet().stream().noneMatch(name -> name.startsWith("AWS_")),
        "what the environment names goes first");
    String keys =
        """
        {"AccessKeyId": "POD", "SecretAccessKey": "s", "Token": "t", "Expiration": "2999-01-01T00:00:00Z"}
        """;
    String endpoint =
        serve(exchange -> answer(exchange, 200, path(exchange).equals("/keys") ? keys : NO_KEYS));
    set("aws.containerCredentialsFullUri", endpoint + "/keys");
    set("aws.sharedCredentialsFile", dir.resolve("none").toString());
    set("aws.configFile", dir.resolve("none").toString());
    try (var store = ObjectStore.open(location(endpoint))) {
      store.check();
    }
    assertThat(header(requests.getLast(), "Authorization")).contains("POD/");
  }

  private static String path(HttpExchange exchange) {
    return exchange.getRequestURI().getPath();
  }

  @Test
  void uploadsNameTheKmsKey() throws IOException {
    try (ObjectStore store =
        openAt(serve(exchange -> answer(exchange, 200, "")) + "&kms_key=alias/shop")) {
      store.put("1/1-a", Payload.of(new byte[1]));
    }
    assertThat(header(requests.getFirst(), "x-amz-server-side-encryption")).isEqualTo("aws:kms");
    assertThat(header(requests.getFirst(), "x-amz-server-side-encryption-aws-kms-key-id"))
        .isEqualTo("alias/shop");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClusterUploadsOnlyToAServerThatHonoursIfNoneMatch(boolean honours) throws IOException {
    var id = new StoreId(1, 1);
    String mark =
        NO_KEYS.replace("</List", "<Contents><Key>" + id.key() + "</Key></Contents></List");
    Set<String> saved = ConcurrentHashMap.newKeySet();
    HttpHandler handler =
        exchange -> {
          if (exchange.getRequestMethod().equals("GET")) {
            answer(exchange, 200, mark);
          } else {
            answer(exchange, saved.add(path(exchange)) || !honours ? 200 : 412, "");
          }
        };
    try (ObjectStore store = openAt(serve(handler))) {
      store.confineTo(() -> id);
      if (honours) {
        store.put("1/1-a", Payload.of(new byte[1]));
      } else {
        assertThatIOException()
            .isThrownBy(() -> store.put("1/1-a", Payload.of(new byte[1])))
            .withMessageContaining("If-None-Match");
      }
    }
    assertThat(saved.contains("/bucket/1/1-a")).isEqualTo(honours);
  }

  @Test
  void aBatchOfDeletesIsRepeatedOnlyForTheKeysThatWereKept() throws IOException {
    var bodies = new CopyOnWriteArrayList<String>();
    String kept = "<Error><Key>1/1-b</Key><Code>SlowDown</Code></Error>";
    HttpHandler handler =
        exchange -> {
          if (exchange.getRequestMethod().equals("GET")) {
            answer(exchange, 200, NO_KEYS);
          } else {
            bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            boolean whole = bodies.getLast().contains("1/1-a");
            answer(exchange, 200, "<DeleteResult>" + (whole ? kept : "") + "</DeleteResult>");
          }
        };
    try (ObjectStore store = openAt(serve(handler))) {
      store.delete(List.of("1/1-a", "1/1-b"));
    }
    assertThat(bodies.getLast()).contains("1/1-b").doesNotContain("1/1-a");
  }

  @Test
  void locationsAreParsedStrictly() {
    assertThat(S3Location.parse("s3://b/x/y/?endpoint=http://127.0.0.1:9&region=eu-west-1"))
        .isEqualTo(
            new S3Location(
                "b",
                "x/y/",
                URI.create("http://127.0.0.1:9"),
                "eu-west-1",
                S3Location.Credentials.LOCAL,
                null));
    for (String bad :
        List.of("gs://b", "s3://", "s3://k:s@b", "s3://b?regoin=x", "s3://b?endpoint=localhost")) {
      assertThatThrownBy(() -> S3Location.parse(bad)).isInstanceOf(IllegalArgumentException.class);
    }
  }
}
