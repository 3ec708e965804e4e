package dev.tidemark.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Filter;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.Sort;
import dev.tidemark.api.VectorQuery;
import dev.tidemark.model.IndexSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Below feature level 3 a node's parts are joined with those of 0.6.0, so they must be the same.
 */
class CountedLooseningTest extends ShelfTest {
  /** What this test's searches gave in release 0.6.0. */
  private static final long CHECKSUM_OF_PARTS = 3_577_334_753L;

  private static final List<String> WORDS =
      List.of(
          ("grey rug table gray rugs wool woll cable tabel oak doormat door mat the linen chocolate"
                  + " chokolade kx450 kx451 蓝牙耳机 蓝牙运动耳机 운동화 운도 zzzz")
              .split(" ", -1));

  private final Random random = new Random(1);

  @BeforeEach
  void load() throws IOException {
    shelf.want("title", new IndexSettings.Text("folded", 2));
    var parser = new RowParser(shelf.spec());
    shelf.seal(
        IntStream.range(0, 400)
            .mapToObj(
                n ->
                    parser.row(
                        "r" + n,
                        new TreeMap<>(
                            Map.of(
                                "title",
                                words(5, WORDS.size() - 1, 2),
                                "brand",
                                n % 40 == 0 ? "rare" : "linen",
                                "rev",
                                (long) random.nextInt(30),
                                "look",
                                vector()))))
            .toList());
    shelf.summarize();
  }

  @Test
  void eachPartOfEachRoundHasTheBytesOfThatRelease() {
    var checksum = new CRC32C();
    Slice slice = shelf.slice();
    for (int n = 0; n < 600; n++) {
      SearchResponse answer =
          Query.compile(shelf.spec(), request())
              .ofFeatureLevel2()
              .answer(
                  1,
                  1,
                  round -> {
                    Partial part = slice.search(round, round.shards(), Shelf.noDeadline());
                    checksum.update(part.toBytes());
                    return List.of(part);
                  });
      checksum.update(Json.write(answer));
    }
    assertThat(checksum.getValue()).isEqualTo(CHECKSUM_OF_PARTS);
  }

  @Test
  void aCursorKeepsItsRuleWhenTheLevelRises() {
    var request = SearchRequest.builder().query("grey").sort(List.of(Sort.asc("rev")));
    for (boolean startsAtLevel2 : List.of(true, false)) {
      List<Hit> whole = search(request.cursor(null).limit(1_000), startsAtLevel2).hits();
      SearchResponse page = search(request.limit(20), startsAtLevel2);
      var walked = new ArrayList<>(page.hits());
      while (page.cursor() != null) {
        page = search(request.cursor(page.cursor()), !startsAtLevel2);
        walked.addAll(page.hits());
      }
      assertThat(walked).isEqualTo(whole);
      assertThat(whole.getLast().score() < 2).as("typos").isEqualTo(!startsAtLevel2);
    }
  }

  private SearchResponse search(SearchRequest.Builder request, boolean atLevel2) {
    Query query = Query.compile(shelf.spec(), request.build());
    Slice slice = shelf.slice();
    return (atLevel2 ? query.ofFeatureLevel2() : query)
        .answer(1, 1, round -> List.of(slice.search(round, round.shards(), Shelf.noDeadline())));
  }

  private SearchRequest request() {
    var request = SearchRequest.builder().stats(List.of("rev")).highlight(List.of("title"));
    String typed = words(6, WORDS.size(), 1);
    if (random.nextInt(8) == 0) {
      request.text(typed).weights(Map.of("title", 1.0));
    } else if (random.nextInt(4) == 0) {
      request.query(typed).vector(new VectorQuery("look", vector(), 0, null, 3));
    } else {
      request.query(typed).sort(random.nextBoolean() ? null : List.of(Sort.asc("rev")));
    }
    List<Filter> narrow = List.of(Filter.eq("brand", "rare"), Filter.gt("rev", 20L));
    return request.filter(narrow.subList(0, random.nextInt(3))).build();
  }

  private String words(int most, int among, int skew) {
    return Stream.generate(() -> WORDS.get((int) (among * Math.pow(random.nextDouble(), skew))))
        .limit(1 + random.nextInt(most))
        .collect(joining(" "));
  }

  private float[] vector() {
    return new float[] {1, random.nextInt(-9, 9), random.nextInt(-9, 9), random.nextInt(-9, 9)};
  }
}
