package dev.tidemark.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Headers;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.client.Batch;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import dev.tidemark.model.status.NodeStatus;
import dev.tidemark.worker.SegmentPipeline;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import tools.jackson.databind.JsonNode;

/** A cluster that has been used on its own, and is then joined by a second cell. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CellsTest {
  private static final String FIRST = "first";
  private static final String SECOND = "cell2";

  private static LocalCluster cluster;
  private static Http inFirst;
  private static Http inSecond;

  /** The last version of a collection that was dropped before there were cells. */
  private static long goneAt;

  @BeforeAll
  static void joinASecondCell() {
    cluster = Clusters.named("cells").nodes(2).start();
    inFirst = new Http(cluster.url());
    assertThat(create(inFirst, "old", null).ok().has("cell")).isFalse();
    assertThat(create(inFirst, "early", SECOND).status()).isEqualTo(404);
    write(inFirst, "old", "a", "b", "c");
    create(inFirst, "gone", null).ok();
    goneAt = write(inFirst, "gone", "a").get("version").asLong();
    inFirst.call("DELETE", path("gone"), "").ok();
    cluster.addCell();
    inSecond = new Http(cluster.process("cell2-n1").url());
    create(inFirst, "new", SECOND).ok();
    write(inFirst, "new", "a", "b", "c");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static String path(String collection) {
    return "/v1/collections/" + collection;
  }

  private static Http.Reply create(Http through, String name, String cell) {
    String home = cell == null ? "" : ", \"cell\": \"" + cell + "\"";
    return through.put(path(name), "{\"shards\": 2, \"fields\": {\"n\": \"long\"}" + home + "}");
  }

  /** Saves rows, and returns a search that has them. */
  private static JsonNode write(Http through, String name, String... ids) {
    String rows = String.join("\n", Stream.of(ids).map("{\"id\": \"%s\"}"::formatted).toList());
    JsonNode change = through.post(path(name) + "/rows", rows).ok().get("change");
    return search(through, name, "{\"timeout_ms\": 120000, \"min_change\": " + change + "}").ok();
  }

  private static Http.Reply search(Http through, String name, String body) {
    return through.post(path(name) + "/search", body);
  }

  private static String cellOf(Http.Reply status) {
    return status.ok().get("cell").asString();
  }

  private static List<String> all(JsonNode list, String key) {
    return list.valueStream().map(each -> each.get(key).asString()).toList();
  }

  @Test
  void usageIsPagedThroughBothCells() {
    SetUp.run(() -> create(inFirst, "used-a", SECOND).ok());
    SetUp.run(() -> create(inFirst, "used-b", FIRST).ok());
    SetUp.run(() -> create(inFirst, "used-c", SECOND).ok());
    SetUp.run(
        () -> inFirst.post("/v1/collections/used-c/rows", "{\"id\": \"a\"}\n{\"id\": \"b\"}").ok());
    inFirst.post("/v1/collections/used-c/search", "{}").ok();

    JsonNode page = inFirst.get("/v1/usage?prefix=used-&limit=2").ok();
    assertThat(all(page.get("collections"), "name")).containsExactly("used-a", "used-b");
    String next = "/v1/usage?prefix=used-&limit=2&cursor=" + page.get("cursor").asString();
    Eventually.holds(
        () -> {
          JsonNode last = inFirst.get(next).ok();
          assertThat(last.has("cursor")).isFalse();
          assertThat(all(last.get("collections"), "cell")).containsExactly(SECOND);
          assertThat(last.at("/collections/0/writes").asLong()).isOne();
          assertThat(last.at("/collections/0/written_rows").asLong()).isEqualTo(2);
          assertThat(last.at("/collections/0/searches").asLong()).isPositive();
          assertThat(last.at("/collections/0/cpu_micros").asLong()).isPositive();
        });
    for (String bad : List.of("limit=0", "limit=20001", "limit=1&limit=2", "after=a")) {
      assertThat(inFirst.get("/v1/usage?" + bad).status()).as(bad).isEqualTo(400);
    }
  }

  @Test
  void aSleeperTakesWritesAndWakesThroughTheOtherCell() {
    for (String home : List.of(FIRST, SECOND)) {
      Http other = home.equals(FIRST) ? inSecond : inFirst;
      String name = "sleeper-" + home;
      other
          .put(
              path(name),
              "{\"fields\": {}, \"residency\": \"on_demand\", \"cell\": \"" + home + "\"}")
          .ok();
      other.post(path(name) + "/rows", "{\"id\": \"a\"}").ok();
      assertThat(other.get(path(name)).ok().get("state").asString()).isEqualTo("asleep");

      assertThat(search(other, name, "{\"timeout_ms\": 120000}").ok().get("total").asLong())
          .isOne();
      other.call("DELETE", path(name), "").ok();
    }
  }

  @Test
  void aNameThatIsCreatedThroughBothCellsAtOnceIsMadeOnce() {
    for (int i = 0; i < 8; i++) {
      String name = "race" + i;
      CompletableFuture<Http.Reply> one =
          supplyAsync(() -> create(inFirst, name, FIRST), Thread::startVirtualThread);
      Http.Reply other = create(inSecond, name, SECOND);
      assertThat(List.of(one.join().status(), other.status())).containsExactlyInAnyOrder(200, 409);
      assertThat(all(inSecond.get("/v1/collections").ok().get("collections"), "name"))
          .containsOnlyOnce(name);
    }
  }

  @Test
  void newCollectionsGoWhereThereIsRoom() {
    assertThat(IntStream.range(0, 16).mapToObj(i -> cellOf(create(inSecond, "any" + i, null))))
        .contains(FIRST, SECOND);
    assertThat(create(inSecond, "lost", "cell9").status()).isEqualTo(404);
    assertThat(create(inSecond, "lost", "no name").status()).isEqualTo(400);
  }

  @Test
  void versionsRiseAcrossDropsWhicheverCellIsAsked() {
    assertThat(cellOf(create(inSecond, "gone", SECOND))).isEqualTo(SECOND);
    assertThat(search(inFirst, "gone", "").ok().get("version").asLong()).isGreaterThan(goneAt);
    long last = write(inFirst, "gone", "x").get("version").asLong();

    inFirst.call("DELETE", path("gone"), "").ok();
    for (Http through : List.of(inFirst, inSecond)) {
      assertThat(search(through, "gone", "").status()).isEqualTo(404);
      assertThat(through.post(path("never") + "/rows", "{\"id\": \"a\"}").status()).isEqualTo(404);
    }
    assertThat(cellOf(create(inFirst, "gone", null))).isEqualTo(SECOND);
    JsonNode again = search(inFirst, "gone", "").ok();
    assertThat(again.get("version").asLong()).isGreaterThan(last);
    assertThat(again.get("total").asInt()).isZero();
    assertThat(create(inFirst, "gone", FIRST).status()).isEqualTo(409);

    inFirst.call("DELETE", path("gone"), "").ok();
    assertThat(cellOf(create(inFirst, "gone", FIRST))).isEqualTo(FIRST);
    assertThat(search(inSecond, "gone", "").ok().get("version").asLong())
        .isGreaterThan(again.get("version").asLong());
  }

  @Test
  void aPinnedCursorPagesThroughAnyNodeOfAnyCell() {
    SetUp.run(() -> create(inSecond, "paged", FIRST).ok());
    write(inSecond, "paged", "a", "b", "c", "d");
    var ids = new ArrayList<String>();
    String cursor = "";
    for (LocalProcess node : cluster.nodes().reversed()) {
      JsonNode page =
          search(new Http(node.url()), "paged", "{\"limit\": 1, \"pin\": true" + cursor + "}").ok();
      ids.addAll(all(page.get("hits"), "id"));
      cursor = ", \"cursor\": " + page.get("cursor");
      write(inSecond, "paged", "b" + ids.size());
    }
    assertThat(ids).containsExactlyInAnyOrder("a", "b", "c", "d");
  }

  @Test
  void aForeignCellRefusesAsTheCollectionsOwnDoes() {
    for (String[] call :
        new String[][] {
          {"/rows", "{\"id\": \"a\", \"n\": \"x\"}"}, {"/search", "{\"facets\": [\"x\"]}"}
        }) {
      Http.Reply foreign = inFirst.post(path("new") + call[0], call[1]);
      assertThat(foreign.status()).isEqualTo(400);
      assertThat(foreign.body()).isEqualTo(inSecond.post(path("new") + call[0], call[1]).body());
    }
    String[] key = {Headers.IDEMPOTENCY_KEY, "once"};
    assertThat(inFirst.post(path("new") + "/rows", "{\"id\": \"a\"}", key).ok())
        .isEqualTo(inSecond.post(path("new") + "/rows", "{\"id\": \"a\"}", key).ok());
    for (String call : List.of("/versions/current", "/versions/current/pieces", "/build-rules")) {
      inFirst.get(path("new") + call).ok();
    }
  }

  @Test
  void aPipelineSubmitsThroughAForeignCellWhatItUploadedToTheCollectionsOwn() throws IOException {
    SetUp.run(() -> create(inFirst, "piped", SECOND).ok());
    try (var client =
            TidemarkClient.builder(List.of(cluster.url().toString()))
                .routeToEntries(false)
                .build();
        var pipeline =
            new SegmentPipeline(cluster.store(SECOND), () -> client.admin().buildRules("piped"))) {
      long change = client.submit("piped", pipeline.seal("{\"id\": \"a\"}".getBytes(UTF_8)), "one");
      var search = SearchRequest.builder().minChange(change).timeoutMs(120_000).build();
      assertThat(client.search("piped", search).total()).isEqualTo(1);
    }
  }

  @Test
  void theJavaClientGoesOnWithoutTheCellThatItWasGiven() {
    List<LocalProcess> given = cluster.processes(FIRST, Role.NODE);
    try (var client = TidemarkClient.connect(cluster.url().toString())) {
      client.write("new", new Batch().delete("none"));
      given.forEach(LocalProcess::pause);
      client.write("new", new Batch().delete("none"));
      assertThat(client.search("new", SearchRequest.builder().build()).total()).isEqualTo(3);
    } finally {
      given.forEach(LocalProcess::resume);
    }
    Eventually.holds(() -> search(inSecond, "old", "").ok());
    Eventually.holds(
        () -> assertThat(inFirst.get("/v1/cluster").ok().get("nodes_up").asInt()).isEqualTo(4));
  }

  @Test
  void theOperatorSeesOneService() {
    Cli cli = new Cli(List.of("--url=" + cluster.url()));
    assertThat(cli.ok("status"))
        .contains("Cell first.", "Cell cell2.", "old (first)", "new (cell2)");
    assertThat(all(inSecond.get("/v1/cluster").ok().get("cells"), "name"))
        .containsExactly(FIRST, SECOND);
    try (var client = TidemarkClient.connect(cluster.url().toString())) {
      assertThat(client.admin().drain("cell2-n2"))
          .hasSize(4)
          .filteredOn(NodeStatus::draining)
          .extracting(NodeStatus::cell)
          .containsExactly(SECOND);
      assertThat(client.admin().undrain("cell2-n2")).noneMatch(NodeStatus::draining);
    }
    assertThat(cli.fails("drain", "n9")).contains("there is no node");
    assertThat(cli.fails("forget-cell", SECOND)).contains("stop it first");
  }

  @Test
  @Order(Order.DEFAULT + 1)
  void knownNamesGoOnWithoutTheFirstCellsCoordinatorsEvenOnANodeThatStartsMeanwhile() {
    String seen = "{\"min_version\": " + search(inFirst, "old", "").ok().get("version") + "}";
    SetUp.run(() -> create(inSecond, "late", SECOND).ok());
    cluster.processes(FIRST, Role.COORDINATOR).forEach(LocalProcess::kill);
    cluster.process("cell2-n1").restart();

    assertThat(search(inSecond, "old", seen).ok().get("total").asInt()).isEqualTo(3);
    assertThat(write(inFirst, "late", "a").get("total").asInt()).isEqualTo(1);
    assertThat(cellOf(inFirst.get(path("late")))).isEqualTo(SECOND);
    assertThat(search(inSecond, "never", "").status()).isEqualTo(503);
  }

  @Test
  @Order(Order.DEFAULT + 2)
  void aListThatLacksACellSaysSo() {
    Stream.of(Role.values())
        .flatMap(role -> cluster.processes(FIRST, role).stream())
        .forEach(LocalProcess::kill);

    assertThat(write(inSecond, "new", "d").get("total").asInt()).isEqualTo(4);
    assertThat(search(inSecond, "old", "").status()).isEqualTo(503);
    assertThat(create(inSecond, "unborn", SECOND).status()).isEqualTo(503);
    for (String list : List.of("/v1/collections", "/v1/nodes", "/v1/cluster")) {
      Http.Reply refused = inSecond.get(list);
      assertThat(refused.status()).isEqualTo(503);
      assertThat(refused.body()).contains("cell first did not answer");
      JsonNode partial = inSecond.call("GET", list, "", Headers.ALLOW_PARTIAL, "1").ok();
      assertThat(all(partial.get("unreachable"), "cell")).containsExactly(FIRST);
    }
    Cli.Result status = new Cli(List.of("--url=" + inSecond.node())).run("status");
    assertThat(status.out()).contains("new (cell2)");
    assertThat(status.err()).contains("cell first did not answer");
    assertThat(status.exitCode()).isNotZero();
  }

  /** The other cell's lines reach them first, and must not pass for a node or worker of theirs. */
  @Test
  @Order(Order.DEFAULT + 4)
  void theFirstCellsCoordinatorsAreReadyBeforeItsNodesAfterItWasStoppedWhole() {
    List<LocalProcess> first =
        cluster.processes().stream().filter(process -> process.cell().equals(FIRST)).toList();
    first.forEach(LocalProcess::pause);
    first.forEach(LocalProcess::kill);

    List<LocalProcess> coordinators = cluster.processes(FIRST, Role.COORDINATOR);
    try {
      coordinators.forEach(LocalProcess::start);
      coordinators.forEach(LocalProcess::awaitReady);
    } finally {
      cluster.startAll();
    }

    Eventually.holds(
        () -> assertThat(search(inSecond, "old", "").ok().get("total").asInt()).isEqualTo(3));
  }

  @Test
  @Order(Order.DEFAULT + 3)
  void aRestartKeepsEveryNameInItsCell() {
    cluster.killAll();
    cluster.startAll();
    Eventually.holds(
        () -> {
          assertThat(search(inSecond, "old", "").ok().get("total").asInt()).isEqualTo(3);
          assertThat(search(inFirst, "new", "").ok().get("total").asInt()).isPositive();
        });
    assertThat(create(inSecond, "old", SECOND).status()).isEqualTo(409);
    assertThat(create(inFirst, "new", FIRST).status()).isEqualTo(409);
  }
}
