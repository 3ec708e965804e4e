package dev.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.api.Filter;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.ShardView;
import dev.tidemark.api.Sort;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.Version;
import dev.tidemark.wire.FaultPlan;
import dev.tidemark.wire.NodeEvent;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class NodeProcessTest {
  private static final Copy WHOLE = new Copy("n1", ShardSet.all(2));
  private static final List<Copy> SPLIT =
      List.of(new Copy("n1", ShardSet.of(0)), new Copy("n2", ShardSet.of(1)));

  @TempDir Path dir;
  private Rig rig;

  @BeforeEach
  void open() throws IOException {
    rig = new Rig(dir);
  }

  @AfterEach
  void close() throws IOException {

    rig.close();
  }

  private HttpResponse<byte[]> post(String node, String collection, SearchRequest.Builder search)
      throws Exception {
    return rig.post(node, collection, search).get();
  }

  private SearchResponse search(String node, SearchRequest.Builder search) throws Exception {
    HttpResponse<byte[]> response = post(node, "shop", search);
    assertThat(response.body()).asString().doesNotContain("\"error\"");
    return Json.REPLIES.readValue(response.body(), SearchResponse.class);
  }

  private long total(String node) throws Exception {
    return search(node, SearchRequest.builder().text("oak")).total();
  }

  private List<Path> cached(String node) throws IOException {
    try (Stream<Path> files = Files.list(dir.resolve(node).resolve("cache"))) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 20_000})
  void aDeliveryStandsInForTheStoreUnlessItIsDamaged(int rows) throws Exception {
    rig.start("n1");
    List<StoredObject> sound = rig.seal(0, rows).pieces().getLast().content().objects();
    for (StoredObject object : sound) {
      rig.deliver("n1", object, rig.store.read(object));
    }
    rig.store.delete(List.of(sound.getFirst().file()));
    StoredObject damaged = rig.seal(rows, 2 * rows).pieces().getLast().content().rows();
    rig.deliver("n1", damaged, new byte[(int) damaged.length()]);

    rig.serve(List.of(WHOLE));
    assertThat(total("n1")).isEqualTo(2L * rows);
    assertThat(dir.resolve("n1.events")).content().doesNotContain("load_failed");
  }

  @Test
  void theFaultHookLosesADeliverySoThatItsLoadGoesToTheStore() throws Exception {
    new FaultPlan(Set.of(), Set.of(), Map.of(), 0, "", Map.of("delivery_loss", 1.0))
        .writeTo(dir.resolve("n1.faults"));
    rig.start("n1");
    List<StoredObject> objects = rig.seal(0, 20_000).pieces().getLast().content().objects();
    for (StoredObject object : objects) {
      rig.deliver("n1", object, rig.store.read(object));
    }
    assertThat(cached("n1")).isEmpty();
  }

  @Test
  void largePartsFromTwoNodesAreMergedExactly() throws Exception {
    rig.start("n1", "n2");
    rig.seal(0, 3_000);
    rig.serve(SPLIT);
    var request =
        SearchRequest.builder()
            .sort(List.of(Sort.desc("price")))
            .facets(List.of("price"))
            .limit(1_000);
    SearchResponse answer = search("n1", request);
    assertThat(answer.hits())
        .extracting(hit -> hit.id())
        .isEqualTo(Stream.iterate(2_999, i -> i - 1).limit(1_000).map(i -> "r" + i).toList());
    assertThat(answer.facets().get("price")).isNotEmpty().allMatch(value -> value.count() == 1);
    assertThat(search("n2", request)).isEqualTo(answer);
  }

  @Test
  void everyNodeGivesTheSameAnswerWhateverItHolds() throws Exception {
    rig.start("n1", "n2", "n3");
    rig.seal(0, 50);
    rig.serve(SPLIT);
    var request =
        SearchRequest.builder().text("oak").filter(List.of(Filter.lt("price", 30))).explain(true);
    SearchResponse answer = search("n1", request);
    assertThat(answer.total()).isEqualTo(30);
    assertThat(answer.explain()).extracting(ShardView::node).containsExactly("n1", "n2");
    assertThat(search("n2", request)).isEqualTo(answer);
    assertThat(search("n3", request)).isEqualTo(answer);
    assertThat(post("n3", "other", request).statusCode()).isEqualTo(404);
    assertThat(post("n3", "shop", request.facets(List.of("none"))).statusCode()).isEqualTo(400);
  }

  @Test
  void aStoppedNodeCostsNoAnswerWhileAnotherCopyLivesAndNeverGivesAPartialOne() throws Exception {
    rig.start("n1", "n2", "n3");
    rig.seal(0, 50);
    rig.serve(List.of(SPLIT.get(0), SPLIT.get(1), new Copy("n3", ShardSet.of(1))));
    rig.stop("n2");
    for (int i = 0; i < 10; i++) {
      assertThat(total("n1")).isEqualTo(50);
    }
    rig.stop("n3");
    assertThat(post("n1", "shop", SearchRequest.builder()).statusCode()).isEqualTo(503);
  }

  @Test
  void aPinnedCursorReadsItsOwnVersionFromTheDiskThroughAnyNode() throws Exception {
    rig.parkPinsAtOnce("n1", "n2");
    rig.start("n1", "n2");
    rig.sealLarge(0, 20);
    Version first = rig.seal(15, 35);
    rig.serve(SPLIT);
    SearchRequest.Builder all = SearchRequest.builder().pin(true);
    List<Hit> expected = search("n1", SearchRequest.builder().limit(1000)).hits();
    SearchResponse page = search("n1", all);
    rig.forgetSegments();
    Version second = rig.seal(0, 2);
    rig.serve(SPLIT, first);
    rig.awaitHolding("n1", held -> held.pins().isEmpty());
    rig.serve(SPLIT);
    long kept = second.pieces().stream().mapToLong(piece -> piece.content().charge()).sum();
    rig.await(
        () -> Math.max(rig.memory("n1").residentBytes(), rig.memory("n2").residentBytes()) <= kept);

    var hits = new ArrayList<>(page.hits());
    String onward = page.cursor();
    while (page.cursor() != null) {
      page = search("n2", all.cursor(page.cursor()));
      assertThat(page.version()).isEqualTo(first.number());
      hits.addAll(page.hits());
    }
    assertThat(hits).hasSize(35).isEqualTo(expected);
    rig.stop("n1");
    rig.start("n1");
    rig.serve(SPLIT);
    assertThat(post("n1", "shop", all.cursor(onward)).statusCode()).isEqualTo(410);
    assertThat(post("n2", "shop", SearchRequest.builder().cursor("a.b")).statusCode())
        .isEqualTo(400);
  }

  @Test
  void aRestartReusesTheCacheAndFetchesAgainWhatIsDamaged() throws Exception {
    rig.start("n1");
    rig.sealLarge(0, 10);
    rig.sealLarge(10, 20);
    rig.serve(List.of(WHOLE));
    rig.stop("n1");
    rig.store.delete(List.of("1/1-v2"));
    Path damaged = cached("n1").getLast();
    byte[] bytes = Files.readAllBytes(damaged);
    bytes[bytes.length / 2] ^= 1;
    Files.write(damaged, bytes);

    rig.start("n1");
    rig.serve(List.of(WHOLE));
    assertThat(total("n1")).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostObjectIsReportedAndPutBackFromAnotherNode(boolean large) throws Exception {
    rig.start("n1", "n2");
    Version version = large ? rig.sealLarge(0, 10) : rig.seal(0, 10);
    rig.serve(List.of(WHOLE));
    if (large) {
      assertThat(cached("n1")).as("a large object is on disk before it is served").hasSize(2);
    }
    await().untilAsserted(() -> assertThat(cached("n1")).hasSize(2));
    rig.store.delete(List.of("1/1-v2"));
    var moved = new Copy("n2", WHOLE.shards());
    rig.assign(List.of(WHOLE, moved));
    rig.awaitHolding("n2", held -> held.troubles().stream().anyMatch(ReplicaReport.Trouble::lost));

    rig.restore("n1", version.pieces().getFirst().content().objects());
    rig.awaitHolding("n2", held -> !held.ready().isEmpty());
    rig.stop("n1");
    assertThat(total("n2")).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"error=1", "hang=1"})
  void aNodeWhoseStoreIsDownLoadsItsCopyFromAnother(String conditions) throws Exception {
    new FaultPlan(Set.of(), Set.of(), Map.of(), 0, conditions, Map.of())
        .writeTo(dir.resolve("n2.faults"));
    rig.start("n1", "n2");
    rig.seal(0, 10);
    rig.seal(10, 20_000);
    rig.serve(List.of(WHOLE));
    rig.serve(List.of(WHOLE, new Copy("n2", WHOLE.shards())));
    rig.stop("n1");
    assertThat(total("n2")).isEqualTo(20_000);
  }

  @Test
  void aFailedFreeStaysInTheLedgerUntilItSucceeds() throws Exception {
    new FaultPlan(Set.of(), Set.of(), Map.of(), 0, "", Map.of("free_failure", 1.0))
        .writeTo(dir.resolve("n1.faults"));
    rig.start("n1");
    long oldBytes = rig.sealLarge(0, 10).pieces().getFirst().content().charge();
    rig.serve(List.of(WHOLE));
    rig.forgetSegments();
    rig.sealLarge(10, 20);
    rig.serve(List.of(WHOLE));
    rig.awaitHolding("n1", held -> held.failedFrees() == 2);
    assertThat(rig.memory("n1").failedFreeBytes()).isEqualTo(oldBytes);
    assertThat(total("n1")).isEqualTo(10);

    Files.delete(dir.resolve("n1.faults"));
    rig.awaitHolding("n1", held -> held.supersededBytes() == 0);
    assertThat(cached("n1")).hasSize(2);
    assertThat(Files.readAllLines(dir.resolve("n1.events")))
        .map(line -> Json.MAPPER.readValue(line, NodeEvent.class).kind())
        .containsSubsequence(
            NodeEvent.Kind.CLOSE, NodeEvent.Kind.FREE_FAILED, NodeEvent.Kind.FREED);
  }

  @Test
  void aFullDiskIsReportedWhileTheOldVersionServesAndTheLoadThenGoesOn() throws Exception {
    rig.start("n1");
    Version first = rig.sealLarge(0, 10);
    rig.serve(List.of(WHOLE));
    rig.stop("n1");
    new FaultPlan(Set.of(), Set.of(), Map.of(), 0, "", Map.of("disk_full", 1.0))
        .writeTo(dir.resolve("n1.faults"));
    rig.start("n1");
    rig.serve(List.of(WHOLE));

    Version second = rig.sealLarge(10, 20);
    rig.loadAsNext(WHOLE, first, second);
    rig.awaitHolding(
        "n1",
        held -> held.troubles().stream().anyMatch(t -> !t.lost() && t.detail().contains("space")));
    assertThat(search("n1", SearchRequest.builder().minVersion(first.number())).total())
        .isEqualTo(10);

    Files.delete(dir.resolve("n1.faults"));
    rig.serve(List.of(WHOLE));
    assertThat(total("n1")).isEqualTo(20);
    assertThat(cached("n1")).hasSize(4);
  }

  @Test
  void twoNodesCannotShareADirectory() throws Exception {
    rig.start("n1");
    assertThatThrownBy(() -> NodeProcess.start(rig.config("n1")))
        .hasMessageContaining("another process is using");
  }

  @Test
  void aSearchThatWaitsEndsAtItsEntryWhenTheClientOfAnyNodeHangsUp() throws Exception {
    rig.start("n1", "n2");
    rig.seal(0, 10);
    rig.serve(List.of(WHOLE));
    NodeProcess entry = rig.nodes.get("n1");
    for (String node : List.of("n1", "n2")) {
      var reply =
          rig.post(node, SearchRequest.builder().minVersion(1).minChange(99).timeoutMs(120_000));
      while (entry.runningSearches() == 0) {
        Thread.sleep(5);
      }
      reply.cancel(true);
      while (entry.runningSearches() > 0) {
        Thread.sleep(5);
      }
    }
    assertThat(total("n2")).isEqualTo(10);
  }

  @Test
  void aSmallObjectOutlivesARestartSoThatItCanBePutBack() throws Exception {
    rig.start("n1");
    List<StoredObject> objects = rig.seal(0, 10).pieces().getFirst().content().objects();
    rig.serve(List.of(WHOLE));
    rig.stop("n1");
    assertThat(cached("n1")).as("copies of small objects on the node's disk").isNotEmpty();
    rig.store.delete(List.of("1/1-v2"));

    rig.start("n1");
    rig.serve(List.of(WHOLE));
    assertThat(total("n1")).isEqualTo(10);
    rig.restore("n1", objects);
    await().ignoreExceptions().until(() -> rig.store.read(objects.getFirst()).length > 0);

    rig.forgetSegments();
    rig.sealLarge(10, 20);
    rig.serve(List.of(WHOLE));
    await().untilAsserted(() -> assertThat(cached("n1")).hasSize(2));
  }
}
