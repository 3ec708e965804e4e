package dev.tidemark.engine;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Hit;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.ShardSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Which rows a query matches depends on the live rows and the definition, and on nothing else. */
class SameRowsSameMatchesTest extends ShelfTest {
  /** Each is near another: by a typo, a first letter, its form, its start or a compound. */
  private static final List<String> WORDS =
      List.of(
          ("table cable tables tablet lamp clamp lamps battery batteries buttery chocolate"
                  + " chocolates ice cream icecream tooth paste toothpaste knife knives oak the"
                  + " desk running runner")
              .split(" ", -1));

  private static final List<String> ANALYZERS = List.of("folded@2", "english_folded@2", "english");

  private SplittableRandom random;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whateverTheHistory(int seed) throws IOException {
    random = new SplittableRandom(seed);
    shelf.want("title", IndexSettings.Text.named(ANALYZERS.get(seed % ANALYZERS.size())));
    shelf.rules =
        new BuildRules(shelf.spec().withSynonyms(ShopSamples.SYNONYMS), 0, 1 << 20, 1 << 20);
    List<Row> live = rowsOf("p", 40 + random.nextInt(200));
    List<SearchRequest> requests = Stream.generate(this::request).limit(60).toList();
    Slice fresh = shelf.sliceOfOnly(live);
    List<?> expected = requests.stream().map(each -> matches(shelf.search(fresh, each))).toList();

    List<Row> deleted = rowsOf("gone", random.nextInt(600));
    shelf.seal(rowsOf("p", live.size()));
    shelf.seal(deleted);
    shelf.summarize();
    var history = new ArrayList<>(live);
    deleted.forEach(row -> history.add(Row.deleteOf(row.id())));
    Collections.shuffle(history, random);
    for (List<Row> batch : history.stream().gather(Gatherers.windowFixed(150)).toList()) {
      shelf.seal(batch);
      if (random.nextInt(3) == 0) {
        shelf.compact(_ -> random.nextBoolean(), ShardSet.of(random.nextInt(4)), true);
      }
    }
    check("under a summary of other rows", requests, expected);
    shelf.summarize();
    check("under a summary with dead rows", requests, expected);
    shelf.compact(_ -> true, shelf.spec().allShards(), true);
    shelf.summarize();
    check("after a compaction", requests, expected);
  }

  @Test
  void aCompactionChangesNoMatches() throws IOException {
    seal("{'id':'t%d','title':'oak table'}", 20);
    seal("{'id':'c%d','title':'usb cable'}", 20);
    seal("{'id':'c%d','_delete':true}", 20);
    SearchRequest cable = SearchRequest.builder().query("cable ").build();
    shelf.summarize();
    assertThat(shelf.search(shelf.slice(), cable).total()).as("before").isEqualTo(20);
    shelf.compact(_ -> true, shelf.spec().allShards(), true);
    shelf.summarize();
    assertThat(shelf.search(shelf.slice(), cable).total()).as("after").isEqualTo(20);
  }

  @Test
  void aRowWithAllTheWordsKeepsItsScoreWhenTyposAreNoLongerSought() throws IOException {
    shelf.seal(rows("{'id':'both','title':'table of the long cable','notes':'table'}"));
    shelf.summarize();
    SearchRequest cable = SearchRequest.builder().query("cable ").limit(50).build();
    Hit before = shelf.search(shelf.slice(), cable).hits().getFirst();
    seal("{'id':'c%d','title':'usb cable'}", 20);
    assertThat(shelf.search(shelf.slice(), cable).hits()).contains(before);
  }

  /** Each shard is searched apart, as if on a node of its own. */
  private void check(String when, List<SearchRequest> requests, List<?> expected) {
    List<Slice> slices =
        IntStream.range(0, 4).mapToObj(shard -> shelf.slice(ShardSet.of(shard), null)).toList();
    for (int at = 0; at < requests.size(); at++) {
      SearchResponse answer =
          Query.compile(shelf.spec(), requests.get(at))
              .answer(
                  1,
                  1,
                  round ->
                      IntStream.range(0, 4)
                          .mapToObj(
                              s -> slices.get(s).search(round, ShardSet.of(s), Shelf.noDeadline()))
                          .toList());
      assertThat(matches(answer))
          .as("'%s' %s", requests.get(at).query(), when)
          .isEqualTo(expected.get(at));
    }
  }

  private static List<?> matches(SearchResponse answer) {
    return List.of(
        answer.total(),
        answer.matched(),
        answer.hits().stream()
            .collect(toMap(Hit::id, hit -> (int) hit.score() + " " + hit.highlight().tree())));
  }

  /** Each call has its own common and rare words. */
  private List<Row> rowsOf(String prefix, int count) {
    var words = new ArrayList<>(WORDS);
    Collections.shuffle(words, random);
    var parser = new RowParser(shelf.spec());
    return IntStream.range(0, count)
        .mapToObj(
            n ->
                parser.row(
                    prefix + n, Map.of("title", text(words, 3, 30), "notes", text(words, 1, 30))))
        .toList();
  }

  private SearchRequest request() {
    var words = new ArrayList<>(WORDS);
    Collections.shuffle(words, random);
    String typed = text(words, 4, 3) + " ";
    return SearchRequest.builder()
        .query(typed.substring(0, typed.length() - random.nextInt(3)))
        .highlight(List.of("title"))
        .limit(1_000)
        .build();
  }

  /** Early words are the likeliest, and one in {@code misspelt} has a letter changed. */
  private String text(List<String> words, int most, int misspelt) {
    return Stream.generate(() -> words.get((int) (words.size() * Math.pow(random.nextDouble(), 3))))
        .map(
            word -> {
              var typed = new StringBuilder(word);
              if (random.nextInt(misspelt) == 0) {
                typed.setCharAt(random.nextInt(word.length()), 'x');
              }
              return typed;
            })
        .limit(1 + random.nextInt(most))
        .collect(joining(" "));
  }

  private void seal(String line, int count) {
    shelf.seal(rows(IntStream.range(0, count).mapToObj(line::formatted).toArray(String[]::new)));
  }
}
