package dev.tidemark.node.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.EngineQuery;
import dev.tidemark.api.Json;
import dev.tidemark.api.MultiSearchRequest;
import dev.tidemark.api.SearchCall;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.core.entry.Part;
import dev.tidemark.core.protocol.Lease;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.engine.Loosening;
import dev.tidemark.engine.Neighbours;
import dev.tidemark.model.ShardSet;
import dev.tidemark.wire.Codec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an entry asks of another node, and the reply, arrive as they were sent. */
class ShardServerTest {
  private static final SliceId VIEWS = new SliceId(new ShardSet(5, 0, 0, 1), 7);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        """
        {"query": "chêne", "weights": {"title": 2.5}, "boost": {"field": "sold"}, "offset": 3,
         "select": [], "highlight": true, "facets": ["brand"], "stats": ["price"],
         "group_by": "brand", "min_version": 4, "min_change": 5, "explain": true}""",
        """
        {"text": "oak", "sort": [{"field": "price", "order": "desc"}], "ids": ["a"], "pin": true,
         "filter": [{"field": "a", "in": ["x", 1, 9007199254740993, 0.1, true]},
                    {"field": "b", "gt": 99999999999999999999, "eq": [1, {"c": null}]},
                    {"not": {"any": [{"field": "c", "exists": false}]}}]}""",
        "{\"vector\": {\"field\": \"v\", \"values\": [0.1, -2], \"candidates\": 50, \"min_similarity\": 0.3, \"nearest\": 7}}"
      })
  void aSearchSurvives(String json) {
    SearchRequest search = Json.read(json.getBytes(UTF_8), SearchRequest.class);
    assertSurvives(search);
    assertSurvives(MultiSearchRequest.of(List.of(search.toBuilder().pin(false).build())));
  }

  @Test
  void anEnginesOwnQuerySurvives() {
    assertSurvives(EngineQuery.of(Map.of("near", List.of(1, 2)), 3));
  }

  private static void assertSurvives(SearchCall call) {
    var sent =
        new ShardServer.Request(
            "shop",
            List.of(VIEWS),
            0,
            new Lease.Id("n1", 2),
            call,
            List.of(
                new Loosening(
                    Loosening.Round.ALL_WORDS, List.of(), List.of(), 0, Neighbours.NONE, true),
                new Loosening(
                    Loosening.Round.SOME_WORDS,
                    List.of(0L, 3L),
                    List.of(2L, 1L << 40),
                    9,
                    new Neighbours(List.of(new Neighbours.Neighbour("é", 0.3f)), List.of()),
                    false)),
            900,
            true);
    Codec<ShardServer.Request> codec = ShardServer.SEARCH.request();
    assertThat(codec.fromBytes(codec.toBytes(sent))).isEqualTo(sent);
  }

  @Test
  void aReplySurvives() {
    ShardResult found = ShardResult.fromBytes(List.of(new byte[] {1, 2}, new byte[0]));
    var sent = new ShardServer.Reply(List.of(new Part<>("n2", VIEWS, -3, found)), 4);
    Codec<ShardServer.Reply> codec = ShardServer.SEARCH.reply();
    assertThat(codec.fromBytes(codec.toBytes(sent))).usingRecursiveComparison().isEqualTo(sent);
  }
}
