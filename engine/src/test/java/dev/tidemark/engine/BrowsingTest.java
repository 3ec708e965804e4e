package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.model.ShardSet;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches without words, in segments that are large enough for masks and shared ordinals. */
class BrowsingTest extends ShelfTest {
  private static final int ROWS = 18_000;

  private final Model model = new Model();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Samples shopping = new Samples(new SplittableRandom(2), Samples.spec(2), ROWS);
  private Samples samples;
  private Slice slice;

  /** The rows are long enough to pay for sharing 200 brands, but only some of 3,000. */
  @ParameterizedTest
  @ValueSource(ints = {200, 3_000})
  void answersStayTheModelsWhileBrandsComeAndGo(int brands) throws IOException {
    shelf.rules = Samples.rules(2);
    samples = new Samples(random, shelf.spec(), ROWS);
    for (int round = 0; round < 2; round++) {
      writeEveryRow(round * brands / 2, brands);
      check();
      for (int shard = 0; shard < 2; shard++) {
        shelf.compact(_ -> true, ShardSet.of(shard), true);
        check();
      }
      save(samples.edits(200));
      check();
    }
  }

  /** With at most one value for each field. */
  private void writeEveryRow(int firstBrand, int brands) {
    var parser = new RowParser(shelf.spec());
    List<Row> drawn = samples.batch(ROWS);
    save(
        IntStream.range(0, ROWS)
            .mapToObj(
                n -> {
                  var values = new LinkedHashMap<>(drawn.get(n).values());
                  values.values().removeIf(List.class::isInstance);
                  values.remove("look");
                  values.put(
                      "brand",
                      "a brand with a long name, number " + (firstBrand + random.nextInt(brands)));
                  values.put(
                      "notes",
                      random.longs(12).mapToObj(Long::toHexString).collect(Collectors.joining()));
                  return parser.row("" + n, values);
                })
            .toList());
  }

  private void save(List<Row> rows) {
    model.apply(rows);
    shelf.seal(rows);
  }

  private void check() throws IOException {
    shelf.free();
    slice = shelf.slice(shelf.spec().allShards(), slice);
    for (int i = 0; i < 14; i++) {
      SearchRequest drawn = i < 10 ? samples.browse() : shopping.shopPage();
      SearchRequest request =
          i % 2 == 0 ? drawn : drawn.toBuilder().facets(List.of("brand")).build();
      Model.Answer expected = model.search(request);
      SearchResponse answer = shelf.search(slice, request);
      assertThat(answer.total()).as("%s", request).isEqualTo(expected.total());
      assertThat(answer.facets()).as("%s", request).isEqualTo(expected.facets());
      assertThat(answer.hits())
          .as("%s", request)
          .isEqualTo(expected.all().stream().limit(request.limit()).toList());
    }
  }
}
