package dev.tidemark.client;

import static dev.tidemark.client.ScriptedNode.CUT;
import static dev.tidemark.client.ScriptedNode.HANG;
import static dev.tidemark.client.ScriptedNode.at;
import static dev.tidemark.client.ScriptedNode.naming;
import static dev.tidemark.client.ScriptedNode.page;
import static dev.tidemark.client.ScriptedNode.refuse;
import static dev.tidemark.client.ScriptedNode.reply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.ErrorBody;
import dev.tidemark.api.Headers;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.WriteResponse;
import dev.tidemark.client.ScriptedNode.Received;
import dev.tidemark.client.ScriptedNode.Step;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TidemarkClientTest {
  private static final SearchRequest ALL = SearchRequest.builder().build();

  private final List<AutoCloseable> open = new ArrayList<>();

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable each : open) {
      each.close();
    }
  }

  private ScriptedNode node(Step... steps) throws IOException {
    var node = new ScriptedNode(steps);
    open.add(node);
    return node;
  }

  /** It does not hedge, so a slow machine cannot change what the nodes receive. */
  private static TidemarkClient.Builder settings(ScriptedNode... nodes) {
    return TidemarkClient.builder(Stream.of(nodes).map(ScriptedNode::url).toList())
        .hedgeAfter(Duration.ofMinutes(1));
  }

  private TidemarkClient client(TidemarkClient.Builder settings) {
    TidemarkClient client = settings.build();
    open.add(client);
    return client;
  }

  private static Stream<Long> carried(ScriptedNode node) {
    return node.received.stream().map(each -> each.search().minVersion());
  }

  @Test
  void eachSearchCarriesTheNewestVersionSeenOfItsOwnCollection() throws IOException {
    ScriptedNode node = node(at(7), at(9), at(3), at(9), at(12));
    TidemarkClient client = client(settings(node));
    List.of("a", "a", "b", "a").forEach(collection -> client.search(collection, ALL));
    client.searchAsync("a", ALL.toBuilder().minVersion(12).build()).join();
    assertThat(carried(node)).containsExactly(0L, 7L, 0L, 9L, 12L);
  }

  @Test
  void aPinnedReadKeepsItsVersionAndDoesNotLowerTheClients() throws IOException {
    ScriptedNode node = node(page(7, "more"), at(9), at(7));
    TidemarkClient client = client(settings(node));
    Iterator<SearchResponse> pages =
        client.pages("a", ALL.toBuilder().pin(true).build()).iterator();
    pages.next();
    client.search("a", ALL);
    assertThat(pages.next().version()).isEqualTo(7);
    assertThat(pages.hasNext()).isFalse();
    assertThat(node.received.getLast().search())
        .isEqualTo(ALL.toBuilder().pin(true).cursor("more").minVersion(9).build());
    assertThat(client.seenVersion("a")).isEqualTo(9);
  }

  @Test
  void aWriteKeepsItsKeyThroughRefusalsProxiesAndBrokenConnections() throws IOException {
    ScriptedNode node =
        node(
            refuse(ErrorCode.BACKLOG),
            CUT,
            reply(502, "Bad Gateway"),
            reply(200, new WriteResponse(41)));
    assertThat(
            client(settings(node).token("secret\n"))
                .write("a", new Batch().put("x", Map.of("n", 1)).delete("y")))
        .isEqualTo(41);
    Received first = node.received.getFirst();
    assertThat(node.received).hasSize(4).containsOnly(first);
    assertThat(first.key()).isNotBlank();
    assertThat(first.authorization()).isEqualTo("Bearer secret");
    assertThat(first.body()).isEqualTo("{\"n\":1,\"id\":\"x\"}\n{\"_delete\":true,\"id\":\"y\"}\n");
  }

  @Test
  void noCallIsSentUntilTheOneThatWasGivenUpHasBeenFenced() throws IOException {
    var stale = TidemarkException.withToken(ErrorCode.STALE_TOKEN, "no", new WriteToken(4, 7));
    ScriptedNode node =
        node(
            reply(412, ErrorBody.of(stale)),
            ScriptedNode.HANG,
            ScriptedNode.HANG,
            reply(200, Map.of()),
            reply(200, new WriteResponse(2)));
    TidemarkClient client = client(settings(node).timeout(Duration.ofSeconds(1)));

    assertThatThrownBy(() -> client.write("a/nightly", new byte[0], "old"))
        .isInstanceOf(TidemarkException.class);
    assertThat(client.write("a", new Batch().delete("y"))).isEqualTo(2);

    String fence = "{\"keys\":[\"old\"]}";
    assertThat(node.received.stream().skip(2).map(Received::body))
        .containsExactly(fence, fence, "{\"_delete\":true,\"id\":\"y\"}\n");
  }

  /** Each refusal comes after the hedge, and its fence has made that hedge stale first. */
  @Test
  void aSlowRefusalIsHeardThoughItMakesItsHedgeStale() throws IOException {
    var fences = new ConcurrentHashMap<String, CompletableFuture<Void>>();
    ScriptedNode.Step slow =
        exchange -> {
          String borne = exchange.getRequestHeaders().getFirst(Headers.WRITE_TOKEN);
          var own = new CompletableFuture<Void>();
          CompletableFuture<Void> twin = fences.putIfAbsent(borne, own);
          if (twin == null) {
            own.completeOnTimeout(null, 1_300, TimeUnit.MILLISECONDS).join();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
            refuse(ErrorCode.CONFLICT).take(exchange);
          } else {
            twin.join();
            var fresh = new WriteToken(1, fences.size());
            var stale = TidemarkException.withToken(ErrorCode.STALE_TOKEN, "fenced", fresh);
            reply(412, ErrorBody.of(stale)).take(exchange);
          }
        };
    TidemarkClient client =
        client(settings(node(slow), node(slow), node(slow)).timeout(Duration.ofSeconds(15)));

    assertThatThrownBy(() -> client.write("a", new Batch().delete("y")))
        .isInstanceOfSatisfying(
            TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CONFLICT));
  }

  @Test
  void aSilentConnectionToTheOnlyNodeIsGoneRound() throws IOException {
    ScriptedNode node = node(ScriptedNode.HANG, reply(200, new WriteResponse(2)));

    assertThat(client(settings(node)).write("a", new Batch().delete("y"))).isEqualTo(2);
  }

  @Test
  void refusedWritesDoNotMultiplyAndAllGetThroughAfterwards() throws Exception {
    var full = new AtomicBoolean(true);
    ScriptedNode node =
        node(
            exchange ->
                (full.get() ? refuse(ErrorCode.BACKLOG) : reply(200, new WriteResponse(2)))
                    .take(exchange));
    TidemarkClient client = client(settings(node));
    List<CompletableFuture<Long>> writes =
        IntStream.range(0, 100)
            .mapToObj(n -> client.writeAsync("a", new Batch().delete("y" + n)))
            .toList();

    Thread.sleep(1_500);
    assertThat(node.received).hasSizeLessThan(100 + RetryBudget.BURST + 20);
    full.set(false);

    assertThat(writes).allMatch(write -> write.join() == 2);
  }

  @Test
  void searchesGoToTheEntriesAndComeBackWhenThoseDie() throws IOException {
    ScriptedNode entry = node(at(2));
    ScriptedNode seed = node(naming(entry.url()), at(3));
    TidemarkClient client = client(settings(seed));
    assertThat(Stream.generate(() -> client.search("a", ALL).version()).limit(3))
        .containsExactly(1L, 2L, 2L);
    entry.close();
    assertThat(client.search("a", ALL).version()).isEqualTo(3);
  }

  @Test
  void anOverloadedEntryIsAskedAgainAndNotThroughOtherNodes() throws IOException {
    ScriptedNode entry = node(refuse(ErrorCode.OVERLOADED), refuse(ErrorCode.OVERLOADED), at(2));
    ScriptedNode seed = node(naming(entry.url()));
    TidemarkClient client = client(settings(seed));
    client.search("a", ALL);
    assertThat(client.search("a", ALL).version()).isEqualTo(2);
    assertThat(seed.received).hasSize(1);
  }

  @Test
  void searchesThatWaitForABusyEntryGoToANewOneAndHoldUpNoOtherCollection() throws IOException {
    ScriptedNode added = node(at(2));
    var arrived = new Semaphore(0);
    var mayAnswer = new Semaphore(0);
    var entries = new AtomicReference<String>();
    ScriptedNode busy =
        node(
            exchange -> {
              if (exchange.getRequestURI().getPath().contains("hot")) {
                arrived.release();
                mayAnswer.acquireUninterruptibly();
              }
              naming(entries.get()).take(exchange);
            });
    entries.set(busy.url());
    TidemarkClient client = client(settings(busy));
    SearchRequest patient = ALL.toBuilder().timeoutMs(60_000).build();
    mayAnswer.release();
    client.search("hot", patient);
    var searches = Stream.generate(() -> client.searchAsync("hot", patient)).limit(400).toList();
    arrived.acquireUninterruptibly(1 + InFlightWindow.PER_ENTRY);

    assertThat(client.search("quiet", ALL).version()).isEqualTo(1);
    assertThatThrownBy(() -> client.search("hot", ALL.toBuilder().timeoutMs(100).build()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    assertThat(arrived.availablePermits()).isZero();

    entries.set(added.url());
    mayAnswer.release(400);
    searches.forEach(CompletableFuture::join);
    assertThat(added.received).isNotEmpty();
  }

  @Test
  void aCallThatFindsEveryConnectionInUseIsRefusedAndBreaksNone() throws IOException {
    var arrived = new Semaphore(0);
    var mayAnswer = new Semaphore(0);
    ScriptedNode busy =
        node(
            exchange -> {
              arrived.release();
              mayAnswer.acquireUninterruptibly();
              at(1).take(exchange);
            });
    TidemarkClient client = client(settings(busy).routeToEntries(false));
    SearchRequest patient = ALL.toBuilder().timeoutMs(60_000).build();
    var searches =
        Stream.generate(() -> client.searchAsync("a", patient))
            .limit(Connections.MAX_IN_USE)
            .toList();
    arrived.acquireUninterruptibly(Connections.MAX_IN_USE);

    assertThatThrownBy(() -> client.search("a", ALL.toBuilder().timeoutMs(1_000).build()))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);

    mayAnswer.release(Connections.MAX_IN_USE);
    searches.forEach(CompletableFuture::join);
    assertThat(busy.received).hasSize(Connections.MAX_IN_USE);
  }

  @Test
  void behindALoadBalancerItKeepsToItsUrl() throws IOException {
    ScriptedNode entry = node(at(2));
    TidemarkClient client = client(settings(node(naming(entry.url()))).routeToEntries(false));
    client.search("a", ALL);
    client.search("a", ALL);
    assertThat(entry.received).isEmpty();
  }

  @Test
  void noSearchFailsWhileTwoEntriesHang() throws IOException {
    ScriptedNode first = node(HANG);
    ScriptedNode second = node(HANG);
    TidemarkClient client =
        client(
            settings(node(naming(first.url() + " " + second.url())))
                .hedgeAfter(Duration.ofMillis(50)));
    client.search("a", ALL);
    var searches = Stream.generate(() -> client.searchAsync("a", ALL)).limit(20).toList();
    assertThat(searches).allSatisfy(search -> assertThat(search.join().version()).isEqualTo(1));
    assertThat(first.received.size() + second.received.size()).isPositive();
  }

  @Test
  void aCallGetsPastAnyNumberOfSilentNodes() throws IOException {
    var zone = new ArrayList<String>();
    for (int i = 0; i < 5; i++) {
      zone.add(node(HANG).url());
    }
    ScriptedNode outside = node(naming(String.join(" ", zone)));
    TidemarkClient client = client(settings(outside).hedgeAfter(Duration.ofMillis(5)));
    client.search("a", ALL);
    assertThat(client.search("a", ALL.toBuilder().timeoutMs(60_000).build()).version()).isOne();
  }

  @Test
  void anAttemptThatWasOvertakenIsToldToTheListener() throws IOException {
    ScriptedNode silent = node(HANG);
    var setbacks = new ArrayList<Setback>();
    TidemarkClient client =
        client(
            settings(node(naming(silent.url())))
                .hedgeAfter(Duration.ofMillis(5))
                .onSetback(setbacks::add));
    client.search("a", ALL);
    assertThat(setbacks).isEmpty();

    client.search("a", ALL);
    assertThat(setbacks).extracting(Setback::node).containsExactly(URI.create(silent.url()));
    assertThat(setbacks.getFirst().failure()).isNull();
  }

  @Test
  void aSecondChoiceIsANodeThatHasAnsweredMeanwhile() throws Exception {
    ScriptedNode alive = node(at(1));
    var nodes = new Nodes(List.of(URI.create(alive.url())), null);
    open.add(nodes);
    List<Node> zone = nodes.learn(node(HANG).url() + " " + node(HANG).url());
    Node answered = nodes.learn(alive.url()).getFirst();
    long lastTry = System.nanoTime();
    answered.exchange(
        new ApiRequest("GET", "/", Map.of(), new byte[0], Duration.ZERO),
        lastTry + 60_000_000_000L);
    assertThat(
            Stream.generate(() -> nodes.choose(List.of(), zone.subList(0, 1), lastTry)).limit(50))
        .containsOnly(answered);
  }

  @Test
  void aRefusingNodeIsAskedAgainWhileTheOtherHangs() throws IOException {
    ScriptedNode behind = node(refuse(ErrorCode.BEHIND), refuse(ErrorCode.BEHIND), at(4));
    assertThat(
            client(settings(node(HANG), behind).hedgeAfter(Duration.ofMillis(20)))
                .search("a", ALL)
                .version())
        .isEqualTo(4);
  }

  @Test
  void aBadRequestIsNotRetried() throws IOException {
    ScriptedNode node = node(refuse(ErrorCode.BAD_REQUEST));
    assertThatThrownBy(() -> client(settings(node)).search("a", ALL))
        .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_REQUEST);
    assertThat(node.received).hasSize(1);
  }

  @Test
  void aCallThatIsNeverAnsweredTimesOut() throws IOException {
    TidemarkClient client = client(settings(node(HANG)).timeout(Duration.ofMillis(100)));
    assertThatThrownBy(() -> client.admin().cluster())
        .hasFieldOrPropertyWithValue("code", ErrorCode.TIMEOUT);
  }

  @Test
  void aKeyCannotAddHeaders() throws IOException {
    TidemarkClient client = client(settings(node(HANG)));
    assertThatThrownBy(() -> client.write("a", new byte[1], "k\r\nX: y"))
        .hasMessageContaining("Idempotency-Key");
  }
}
