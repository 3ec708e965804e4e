package dev.tidemark.bench.prices;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.Json;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.bench.check.Auditor;
import dev.tidemark.bench.check.Auditor.Depth;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Vocabulary;
import dev.tidemark.bench.workload.Workloads;
import dev.tidemark.model.status.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class AnswerJudgeTest {
  private static final Dataset DATASET = new Dataset("shop", 0, 42, 4, 1, 200, 0, 20, 60, true);
  private static final ShopSearch CHEAPEST = ShopSearch.census();
  private static final ShopSearch ROW_7 = ShopSearch.lookup(List.of(7));

  private final NaiveShop server = new NaiveShop(DATASET);
  private final WriteHistory history = new WriteHistory(DATASET, 1);
  @AutoClose private final Auditor auditor = new Auditor(1);
  private final AnswerJudge judge = new AnswerJudge(DATASET, history, auditor, new Target(1, 1));

  @Test
  void rightAnswersPassInWhateverOrderRepliesArriveAndLittleIsRemembered() {
    var random = new SplittableRandom(1);
    var feed = new PriceFeed(DATASET, Workloads.of("prices", null, Map.of()));
    var network = new ArrayList<Runnable>();
    for (int turn = 0; turn < 1_000; turn++) {
      List<RowEdit> edits = feed.draw(random);
      WriteHistory.Sent sent = history.sending(edits, turn);
      network.add(
          () -> {
            long change = server.save(RowEdit.body(edits, DATASET));
            network.add(() -> acknowledge(sent, change));
          });
      AnswerJudge.Asked asked = judge.ask(ShopSearch.draw(DATASET, random), 0);
      network.add(
          () -> {
            SearchRequest request = asked.request().build();
            long through = random.nextLong(request.minVersion(), server.newest() + 1);
            SearchResponse answer = server.search(request, through);
            network.add(() -> judge.answered(asked, answer, Depth.SCAN_NOW, () -> {}));
          });
      while (network.size() > (turn < 999 ? 10 : 0)) {
        network.remove(random.nextInt(network.size())).run();
      }
      assertThat(history.rememberedWrites()).isLessThan(100);
    }
    assertThat(auditor.audit().examples()).isEmpty();
    assertThat(auditor.audit().scanned()).isEqualTo(1_000);
  }

  static Stream<RowEdit> edits() {
    return Stream.of(
        new RowEdit.SetPrice(7, 1),
        new RowEdit.SetStock(7, 999),
        new RowEdit.Replace(7, 1),
        new RowEdit.Delete(7));
  }

  @ParameterizedTest
  @MethodSource("edits")
  void aLostWriteShows(RowEdit edit) {
    acknowledge(history.sending(List.of(edit), 0), server.save(""));
    assertThat(wrongIn(ROW_7)).containsOnlyKeys("hit");
  }

  @ParameterizedTest
  @MethodSource("edits")
  void aWriteThatIsServedBeforeItsVersionShows(RowEdit edit) {
    write(edit);
    assertThat(wrongIn(ROW_7, json -> json.put("version", 1).put("through", 1))).hasSize(1);
  }

  @Test
  void patchesAppliedOutOfOrderShow() {
    List<RowEdit> first = List.of(new RowEdit.SetPrice(7, 100));
    List<RowEdit> second = List.of(new RowEdit.SetPrice(7, 200));
    acknowledge(history.sending(first, 0), server.save(RowEdit.body(second, DATASET)));
    acknowledge(history.sending(second, 0), server.save(RowEdit.body(first, DATASET)));
    assertThat(wrongIn(ROW_7)).containsOnlyKeys("hit");
  }

  @Test
  void aRetryThatTakesEffectAgainShows() {
    write(new RowEdit.SetStock(7, 1));
    write(new RowEdit.SetStock(7, 2));
    server.save(RowEdit.body(List.of(new RowEdit.SetStock(7, 1)), DATASET));
    assertThat(wrongIn(ROW_7)).containsOnlyKeys("hit");
  }

  @Test
  void aPatchThatHarmsAnotherFieldShows() {
    server.save("{\"id\":\"p00000007\",\"_patch\":true,\"description\":\"\"}");
    assertThat(wrongIn(ROW_7)).containsOnlyKeys("hit");
  }

  @Test
  void aSortThatMissesAPatchShows() {
    acknowledge(history.sending(List.of(new RowEdit.SetPrice(7, 1)), 0), server.save(""));
    assertThat(wrongIn(CHEAPEST)).containsOnlyKeys("missing_hit");
  }

  @Test
  void aWrongTotalFacetOrOrderShows() {
    wrongIn(CHEAPEST, json -> json.put("total", 199));
    wrongIn(CHEAPEST, json -> json.withObject("/facets/category/0").put("count", 99));
    wrongIn(CHEAPEST, json -> json.withArray("hits").add(json.withArray("hits").remove(0)));
    assertThat(wrongIn(CHEAPEST, json -> json.withArray("hits").set(1, json.at("/hits/0"))))
        .isEqualTo(Map.of("total", 1L, "facets", 1L, "order", 1L, "hit", 1L));
  }

  @Test
  void aQueryMustFindEveryRowAndLoosenOnlyForNone() {
    var typed = new TypedWords(List.of(0), true);
    var query =
        new ShopSearch(
            "query", typed, List.of(), ShopSearch.Range.ALL, ShopSearch.Order.RELEVANCE, false);
    assertThat(wrongIn(query)).isEmpty();
    wrongIn(query, json -> json.put("total", json.path("total").asInt() - 1));
    assertThat(wrongIn(query, json -> json.put("matched", "some_words")))
        .isEqualTo(Map.of("total", 2L));
  }

  @Test
  void aLoosenedQueryMayCountOnlyRowsWithSimilarWords() {
    var typed = new TypedWords(List.of(0, 9_998), false);
    var query =
        new ShopSearch(
            "query", typed, List.of(), ShopSearch.Range.ALL, ShopSearch.Order.RELEVANCE, false);
    SearchRequest ofFirstWord = query.request().query(Vocabulary.spell(0)).build();
    ObjectNode right =
        Json.MAPPER
            .readValue(Json.write(server.search(ofFirstWord, server.newest())), ObjectNode.class)
            .put("matched", "some_words");

    assertThat(wrongIn(query, json -> json.setAll(right))).isEmpty();
    assertThat(wrongIn(query, json -> json.setAll(right).put("total", DATASET.rows() - 1)))
        .containsOnlyKeys("total");
    assertThat(wrongIn(query, json -> json.setAll(right).put("matched", "with_typos")))
        .containsOnlyKeys("total", "hit");
  }

  @Test
  void versionsMayNotGoBackwardsOrChangeTheirMeaning() {
    write(new RowEdit.Delete(8));
    assertThat(wrongIn(ROW_7)).isEmpty();
    wrongIn(ROW_7, json -> json.put("version", 1).put("through", 1));
    wrongIn(ROW_7, json -> json.put("version", 3).put("through", 1));
    assertThat(wrongIn(ROW_7, json -> json.put("through", 3)))
        .isEqualTo(Map.of("backwards", 1L, "watermark", 2L));
  }

  @Test
  void aProbeMustBeAnsweredWithItsWrite() {
    AnswerJudge.Asked asked = judge.ask(ROW_7, write(new RowEdit.Delete(7)));
    judge.answered(asked, server.search(asked.request().build(), 1), Depth.HITS, () -> {});
    assertThat(auditor.audit().wrong()).containsOnlyKeys("watermark");
  }

  @Test
  void anAnswerWaitsForTheOutcomeOfWritesThatItMayHold() {
    List<RowEdit> edits = List.of(new RowEdit.SetPrice(7, 1));
    WriteHistory.Sent sent = history.sending(edits, 0);
    server.save(RowEdit.body(edits, DATASET));
    assertThat(wrongIn(ROW_7)).isEmpty();
    assertThat(judge.unjudged()).isOne();

    history.refused(sent);
    judge.catchUp();
    assertThat(auditor.audit().wrong()).containsOnlyKeys("hit");
  }

  @Test
  void changeNumbersMustOrderTheWrites() {
    List<RowEdit> edits = List.of(new RowEdit.Delete(7));
    WriteHistory.Sent racing = history.sending(edits, 0);
    long change = write(new RowEdit.Replace(7, 1));
    assertThatThrownBy(() -> history.saved(racing, change)).hasMessageContaining("share change 2");
    assertThatThrownBy(() -> history.saved(history.sending(List.of(), 0), change))
        .hasMessageContaining("after change 2 was seen");
  }

  @Test
  void anAnswerIsAsStaleAsTheFirstWriteThatItLacks() {
    WriteHistory.Sent retried = history.sending(List.of(), 10);
    history.saved(history.sending(List.of(), 20), 2);
    history.saved(history.sending(List.of(), 30), 4);
    history.saved(retried, 3);
    assertThat(history.firstDueAfter(2)).hasValue(10);
    assertThat(history.firstDueAfter(3)).hasValue(30);
    assertThat(history.firstDueAfter(4)).isEmpty();
  }

  /** Change 2 is kept and change 3 is lost. The restore's numbers begin at 100. */
  @ParameterizedTest
  @CsvSource({"2, 2, ''", "2, 100, ''", "1, 100, hit", "3, 100, hit", "3, 3, watermark"})
  void afterARestoreAnAnswerHasExactlyTheWritesThatWereKept(
      long rowsAt, long through, String breach) {
    write(new RowEdit.SetStock(7, 1));
    history.lost.expect(100);
    write(new RowEdit.SetStock(7, 2));
    assertThat(wrongIn(ROW_7)).isEmpty();

    JsonNode hits =
        Json.MAPPER
            .readTree(Json.write(server.search(ROW_7.request().build(), rowsAt)))
            .get("hits");
    wrongIn(ROW_7, json -> json.put("version", 100).put("through", through).set("hits", hits));
    assertThat(judge.unjudged()).isOne();
    history.lost.keptThrough(2);
    judge.catchUp();

    assertThat(judge.unjudged()).isZero();
    assertThat(String.join("", auditor.audit().wrong().keySet())).isEqualTo(breach);
    assertThat(history.lost.times()).hasSize(1);
  }

  private long write(RowEdit edit) {
    acknowledge(
        history.sending(List.of(edit), 0), server.save(RowEdit.body(List.of(edit), DATASET)));
    return server.newest();
  }

  private void acknowledge(WriteHistory.Sent write, long change) {
    history.saved(write, change);
    judge.catchUp();
  }

  private Map<String, Long> wrongIn(ShopSearch search) {
    return wrongIn(search, _ -> {});
  }

  /** Has the server's newest answer judged, and returns all that was found wrong so far. */
  private Map<String, Long> wrongIn(ShopSearch search, Consumer<ObjectNode> forgery) {
    AnswerJudge.Asked asked = judge.ask(search, 0);
    byte[] right = Json.write(server.search(asked.request().build(), server.newest()));
    ObjectNode json = Json.MAPPER.readValue(right, ObjectNode.class);
    forgery.accept(json);
    SearchResponse answer = Json.readReply(Json.write(json), SearchResponse.class);
    judge.answered(asked, answer, Depth.SCAN_NOW, () -> {});
    return auditor.audit().wrong();
  }
}
