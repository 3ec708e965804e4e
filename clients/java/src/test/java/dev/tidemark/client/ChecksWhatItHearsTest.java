package dev.tidemark.client;

import static dev.tidemark.client.ScriptedNode.at;
import static dev.tidemark.client.ScriptedNode.naming;
import static dev.tidemark.client.ScriptedNode.reply;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.ErrorBody;
import dev.tidemark.api.Json;
import dev.tidemark.api.RawJson;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.WriteResponse;
import dev.tidemark.client.ScriptedNode.Received;
import dev.tidemark.client.ScriptedNode.Step;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import dev.tidemark.model.status.CollectionStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Addresses, errors and versions. The other clients' tests have the same cases. */
class ChecksWhatItHearsTest {
  private static final SearchRequest ALL = SearchRequest.builder().build();
  private static final Step SAVED = reply(200, new WriteResponse(7));
  private static final Step FRESH_TOKEN = tokenRefusal(ErrorCode.STALE_TOKEN);

  private final List<AutoCloseable> open = new ArrayList<>();

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable each : open) {
      each.close();
    }
  }

  /** With no cluster, it is some other program. */
  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "theirs")
  void whateverHasALearntAddressGetsNeitherWritesNorTheToken(String cluster) throws IOException {
    ScriptedNode reused = node(SAVED);
    TidemarkClient client = client(node(naming(reused.url()), SAVED));
    client.search("a", ALL);
    reused.cluster = cluster;

    writeOften(client);

    assertThat(reused.received).isEmpty();
    assertThat(reused.tokensSeen).isEmpty();
  }

  @Test
  void nothingIsWrittenToAnotherClusterAtAGivenAddress() throws IOException {
    ScriptedNode[] nodes = {node(SAVED), node(SAVED), node(SAVED)};
    TidemarkClient client = client(nodes);
    write(client);
    Stream.of(nodes).forEach(node -> node.received.clear());
    nodes[1].cluster = nodes[2].cluster = "theirs";

    writeOften(client);

    assertThat(nodes[0].received).hasSize(30);
  }

  @Test
  void itKeepsToItsClusterThoughItsOnlyGivenAddressHasPassedToAnother() throws IOException {
    ScriptedNode learnt = node(SAVED);
    ScriptedNode given = node(naming(learnt.url()), SAVED);
    TidemarkClient client = client(given);
    client.search("a", ALL);
    given.cluster = "theirs";

    writeOften(client);

    assertThat(learnt.received).hasSize(30);
  }

  @Test
  void aClusterThatHasTakenOverAllItsAddressesIsNotFollowed() throws IOException {
    ScriptedNode given = node(SAVED);
    try (TidemarkClient client =
        TidemarkClient.builder(List.of(given.url())).timeout(Duration.ofSeconds(1)).build()) {
      write(client);
      given.cluster = "a copy";

      assertThatThrownBy(() -> write(client)).isInstanceOf(TidemarkException.class);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          504 | {"error": {"code": "GatewayTimeout", "message": "late"}}
          503 | {"error": {"code": 503, "message": "down", "retryable": false}}
          502 | {"error": {"code": "bad_request", "message": "no", "retryable": false}}
          429 | {"error": "slow down"}
          """)
  void aGatewaysErrorIsRetriedWhateverItsBody(int status, String body) throws IOException {
    assertThat(write(client(node(reply(status, Json.REPLIES.readTree(body)), SAVED)))).isEqualTo(7);
  }

  @Test
  void aCallThatAGatewayHasFailedIsFenced() throws IOException {
    var error = Map.of("code", "conflict", "message", "no", "retryable", false);
    ScriptedNode node = node(FRESH_TOKEN, reply(500, Map.of("error", error)), SAVED);

    assertThatThrownBy(() -> client(node).write("a", new byte[0], "k"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INTERNAL);
    assertThat(node.received.getLast().body()).isEqualTo("{\"keys\":[\"k\"]}");
  }

  @Test
  void aCreateDoesNotMakeItForgetItsVersion() throws IOException {
    ScriptedNode node = node(at(9), reply(200, CollectionStatus.dropped("a")), at(7), at(9));
    TidemarkClient client = client(node);
    client.search("a", ALL);
    client.admin().create("a", CreateRequest.of(1, 1, List.of(Field.of("w", FieldType.LONG))));
    client.search("a", ALL.toBuilder().pin(true).cursor("more").build());
    client.search("a", ALL.toBuilder().minVersion(2).build());
    client.search("a", ALL);
    client.search("a", ALL);

    assertThat(node.received.stream().skip(3).map(each -> each.search().minVersion()))
        .containsExactly(9L, 0L, 9L);
  }

  private static Step tokenRefusal(ErrorCode code) {
    return reply(412, ErrorBody.of(TidemarkException.withToken(code, "no", new WriteToken(1, 1))));
  }

  private static long write(TidemarkClient client) {
    return client.write("a", new Batch().delete("x"));
  }

  private static void writeOften(TidemarkClient client) {
    for (int i = 0; i < 30; i++) {
      write(client);
    }
  }

  private ScriptedNode node(Step... steps) throws IOException {
    var node = new ScriptedNode(steps);
    open.add(node);
    return node;
  }

  private TidemarkClient client(ScriptedNode... nodes) {
    TidemarkClient client =
        TidemarkClient.builder(Stream.of(nodes).map(ScriptedNode::url).toList())
            .token("secret")
            .hedgeAfter(Duration.ofMinutes(1))
            .build();
    open.add(client);
    return client;
  }

  @Test
  void aRefusalOfOneAttemptDoesNotSpeakForAnEarlierOne() throws IOException {
    Step unknownToken = ScriptedNode.refuse(ErrorCode.UNAUTHENTICATED);
    ScriptedNode node = node(FRESH_TOKEN, reply(504, "late"), unknownToken, SAVED);

    assertThatThrownBy(() -> client(node).write("a", new byte[0], "k"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    assertThat(node.received.getLast().body()).isEqualTo("{\"keys\":[\"k\"]}");

    assertThatThrownBy(() -> write(client(node(FRESH_TOKEN, unknownToken))))
        .as("the only attempt")
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void aCancelledWriteIsFencedBeforeTheNext() throws IOException {
    var held = new Semaphore(0);
    ScriptedNode node = node(FRESH_TOKEN, _ -> held.release(), SAVED);
    TidemarkClient client = client(node);
    CompletableFuture<Long> write = client.writeAsync("a", new byte[0], "k");
    held.acquireUninterruptibly();

    assumeTrue(write.cancel(true), "a hedge has not ended it");
    write(client);

    assertThat(node.received).extracting(Received::body).contains("{\"keys\":[\"k\"]}");
  }

  @Test
  void aCancelledWriteIsFencedThoughNoneFollows() throws Exception {
    var held = new Semaphore(0);
    var fenced = new Semaphore(0);
    Step fence =
        exchange -> {
          if (exchange.getRequestURI().getPath().endsWith("/fence")) {
            fenced.release();
            SAVED.take(exchange);
          }
        };
    CompletableFuture<Long> write =
        client(node(FRESH_TOKEN, _ -> held.release(), fence)).writeAsync("a", new byte[0], "k");
    held.acquire();

    assertThat(write.cancel(true)).isTrue();

    assertThat(fenced.tryAcquire(30, TimeUnit.SECONDS)).as("a fence came").isTrue();
  }

  @Test
  void aWriteWhoseConnectionBreaksCountsAsAnAttempt() throws IOException {
    Step unknownToken = ScriptedNode.refuse(ErrorCode.UNAUTHENTICATED);
    ScriptedNode node = node(FRESH_TOKEN, ScriptedNode.CUT, unknownToken, SAVED);

    assertThatThrownBy(() -> client(node).write("a", new byte[0], "k"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    assertThat(node.received.getLast().body()).isEqualTo("{\"keys\":[\"k\"]}");
  }

  @Test
  void aRowsFieldsReachARecordInEitherCase() {
    record Product(double salePrice, boolean inStock) {}
    var row = new RawJson("{\"salePrice\": 12.5, \"in_stock\": true}".getBytes(UTF_8));

    assertThat(row.as(Product.class)).isEqualTo(new Product(12.5, true));
  }
}
