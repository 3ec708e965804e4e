package dev.tidemark.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Json;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Searches at the documented limits, on nodes whose machines are as small as the manual allows. */
@Tag("slow")
@EnabledOnOs(OS.LINUX)
class SearchLimitsTest {
  /** With five codes each, they have as many as a facet may. */
  private static final int ROWS = 50_000;

  private static final int BUDGET_MIB = 256;
  private static final int MACHINE_MIB = BUDGET_MIB + 650;
  private static final String SEARCH = "/v1/collections/shop/search";

  /** A query's scores depend on when the summary was built, so those searches sort by fields. */
  private static final String SORT =
      "'sort':[{'field':'brand'},{'field':'n','order':'desc'},{'field':'codes'},{'field':'sku'}]";

  private static final String WORDS = each(64, " ", n -> "word" + n);
  private static final String VECTOR = "'vector':{'field':'look','values':[1,2],'candidates':10000";
  private static final List<String> SEARCHES =
      List.of(
          "'limit':1000,'offset':10000," + SORT,
          "'facets':['codes'],'facet_size':10000",
          "'facets':[%s]"
              .formatted(
                  each(
                      16,
                      ",",
                      f ->
                          "{'field':'n','name':'f%d','ranges':[%s]}"
                              .formatted(f, each(1_000, ",", n -> "" + (50 * n + f))))),
          "'group_by':'sku','limit':1000,'offset':10000,'facets':[{'field':'codes','count':'groups'}]",
          "'filter':[%s]"
              .formatted(
                  each(
                      64,
                      ",",
                      f ->
                          "{'field':'n','in':[%s]}"
                              .formatted(each(1_024, ",", n -> "" + (40 * (n + f)))))),
          "'ids':[%1$s],'promote':[%1$s]".formatted(each(1_000, ",", n -> "'p" + 7 * n + "'")),
          "'without':[%s]".formatted(each(256, ",", n -> "'oak word" + 2 * n + "'")),
          "'text':'oak','boost':[%s]"
              .formatted(
                  each(
                      32,
                      ",",
                      n -> "{'filter':[{'field':'n','gt':%d}],'weight':2}".formatted(n * 999))),
          "'query':'%s','weights':{'title':1000,'codes':1},'highlight':true,'limit':1000,%s"
              .formatted(WORDS, SORT),
          VECTOR + "},'limit':1000,'offset':10000",
          VECTOR + ",'nearest':1000},'query':'word7 oak','limit':1000," + SORT);

  @Test
  void eachIsAnsweredAlikeOnOneNodeAndOnFour() throws IOException {
    List<JsonNode> onOne = answersOn(1);
    List<JsonNode> onFour = answersOn(4);
    assertThat(IntStream.range(0, SEARCHES.size()).filter(n -> !onOne.get(n).equals(onFour.get(n))))
        .as("the searches that differ")
        .isEmpty();
  }

  private static List<JsonNode> answersOn(int nodes) throws IOException {
    try (LocalCluster cluster =
            Clusters.named("search-limits")
                .nodes(nodes)
                .memory((long) BUDGET_MIB << 20)
                .jvmFlags(
                    Role.NODE,
                    Clusters.OPTIMISING,
                    "-XX:MaxRAM=" + MACHINE_MIB + "m",
                    "-Xmx" + MACHINE_MIB * 2 / 5 + "m")
                .start();
        TidemarkClient client = Clusters.client(cluster)) {
      var http = new Http(cluster.url());
      fill(http, client, nodes);
      var answers = new ArrayList<JsonNode>();
      for (String search : SEARCHES) {
        Http.Reply hurried = http.post(SEARCH, json("{'timeout_ms':1," + search + "}"));
        assertThat(hurried.status())
            .as("search %d in 1 ms", answers.size())
            .isIn(200, 429, 503, 504);
        answers.add(answerTo(http, search));
      }
      for (LocalProcess node : cluster.nodes()) {
        assertThat(peakMib(node)).as("most MiB").isBetween(1L, (long) MACHINE_MIB);
      }
      return answers;
    }
  }

  private static void fill(Http http, TidemarkClient client, int nodes) {
    String fields =
        "'title':'text','brand':'keyword','sku':'keyword','codes':'keyword','n':'long',"
            + "'look':{'type':'vector','dimensions':2}";
    SetUp.run(
        () ->
            http.put(
                    "/v1/collections/shop",
                    json(
                        "{'copies':1,'shards':4,'expected_bytes':%d,'fields':{%s}}"
                            .formatted(nodes * 200_000_000L, fields)))
                .ok());
    client.write("shop", json(each(ROWS, "\n", SearchLimitsTest::row)).getBytes(UTF_8), "rows");
    Eventually.settled(client, "shop");
    assertThat(
            answerTo(http, "'explain':true").get("explain").findValues("node").stream().distinct())
        .as("the nodes that answer")
        .hasSize(nodes);
  }

  private static String row(int n) {
    return "{'id':'p%1$d','n':%1$d,'sku':'s%1$d','brand':'b%2$d','title':'oak word%2$d','codes':[%3$s],'look':[%4$d,999]}"
        .formatted(n, n % 600, each(5, ",", code -> "'c" + (5 * n + code) + "'"), n % 2_000);
  }

  private static JsonNode answerTo(Http http, String search) {
    Http.Reply reply = http.post(SEARCH, json("{'timeout_ms':120000," + search + "}"));
    assertThat(reply.status()).as("%.80s: %.300s", search, reply.body()).isEqualTo(200);
    var answer = (ObjectNode) Json.REPLIES.readTree(reply.body());
    assertThat(answer.get("hits")).as("%.80s", search).isNotEmpty();
    if (search.contains("'query'")) {
      answer.get("hits").forEach(hit -> ((ObjectNode) hit).remove("score"));
    }
    return answer.remove(List.of("version", "through"));
  }

  private static long peakMib(LocalProcess node) throws IOException {
    return Files.readAllLines(Path.of("/proc", Long.toString(node.pid()), "status")).stream()
        .filter(line -> line.startsWith("VmHWM:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) >> 10)
        .sum();
  }

  private static String each(int count, String between, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(joining(between));
  }

  private static String json(String singlyQuoted) {
    return singlyQuoted.replace('\'', '"');
  }
}
