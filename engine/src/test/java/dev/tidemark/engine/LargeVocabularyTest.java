package dev.tidemark.engine;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Boost;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.model.IndexSettings;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Thousands of terms that are each other's starts, forms and misspellings, in compacted segments
 * whose rows are then partly deleted and replaced.
 */
class LargeVocabularyTest extends ShelfTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Row> rows = new HashMap<>();
  private List<String> parts = List.of("ba", "bo", "bri", "ta", "tor", "st", "a", "l", "mi");

  @ParameterizedTest
  @ValueSource(strings = {"folded@2", "standard", "english", "english_folded@2"})
  void theyAnswerAsOneFreshSealOfTheLiveRowsDoes(String analyzer) throws IOException {
    parts = Stream.concat(parts.stream(), Stream.of("12", "4x", "жи", "-")).toList();
    shelf.want("title", IndexSettings.Text.named(analyzer));
    Slice compacted = load();
    Slice fresh = shelf.sliceOfOnly(List.copyOf(rows.values()));
    for (int i = 0; i < 25; i++) {
      String words = words(3);
      for (int typed = 1; typed <= words.length(); typed += 1 + typed / 4) {
        SearchRequest.Builder request = request(words.substring(0, typed));
        SearchResponse first = shelf.search(compacted, request.build());
        assertThat(first).as("%s", request.build()).isEqualTo(shelf.search(fresh, request.build()));
        SearchRequest next = request.cursor(first.cursor()).build();
        assertThat(shelf.search(compacted, next)).isEqualTo(shelf.search(fresh, next));
      }
    }
  }

  @Test
  void anUnfinishedWordMatchesWhatTheModelSays() throws IOException {
    Slice slice = load();
    for (String typed : List.of("b", "t", "to", "bri", "bata", "torta", "mi b", "a st", "l bo t")) {
      SearchRequest request = SearchRequest.builder().query(typed).limit(1000).build();
      Map<String, Integer> ranks = QueryModel.of(request, rows.values(), false).ranks();
      SearchResponse answer = shelf.search(slice, request);
      assertThat(answer.total()).as(typed).isEqualTo(ranks.size());
      assertThat(ranks)
          .containsAllEntriesOf(
              answer.hits().stream().collect(toMap(Hit::id, h -> (int) h.score())));
      assertThat(shelf.search(slice, request.toBuilder().limit(5).build()).hits())
          .isEqualTo(answer.hits().subList(0, 5));
    }
  }

  private SearchRequest.Builder request(String typed) {
    SearchRequest.Builder request = SearchRequest.builder().query(typed);
    return switch (random.nextInt(8)) {
      case 0 -> request.query(null).text(typed);
      case 1 -> request.weights(Map.of("title", 3.0, "notes", 1.0, "brand", 2.0));
      case 2 -> request.boost(Boost.of("rev"));
      case 3 -> request.filter(List.of(Filter.lt("rev", 30L)));
      case 4 -> request.facets(List.of("rev"));
      default -> request;
    };
  }

  private Slice load() throws IOException {
    seal(IntStream.range(0, 6_000).mapToObj(this::row));
    shelf.compact(_ -> true, shelf.spec().allShards(), true);
    shelf.summarize();
    seal(IntStream.range(0, 900).mapToObj(n -> n % 2 == 0 ? row(n) : Row.deleteOf("p" + n)));
    return shelf.slice();
  }

  private void seal(Stream<Row> lines) {
    List<Row> batch = lines.toList();
    batch.forEach(row -> rows.compute(row.id(), (_, _) -> row.delete() ? null : row));
    shelf.seal(batch);
  }

  private Row row(int n) {
    return new RowParser(shelf.spec())
        .row(
            "p" + n,
            Map.of(
                "title",
                words(5),
                "notes",
                words(12),
                "brand",
                word(),
                "rev",
                random.nextLong(99)));
  }

  private String words(int most) {
    return Stream.generate(this::word).limit(1 + random.nextInt(most)).collect(joining(" "));
  }

  private String word() {
    String stem =
        random.ints(1 + random.nextInt(4), 0, parts.size()).mapToObj(parts::get).collect(joining());
    return stem + List.of("", "", "", "s", "ing", "ed").get(random.nextInt(6));
  }
}
