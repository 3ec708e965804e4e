package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.engine.tail.TailParts;
import dev.tidemark.model.LayerPieces;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Under a long feed of column patches and other writes, every search answers as it does for the
 * model's rows stored whole. The segments are large enough for masks, and for several layers.
 */
class LayersAgainstModelTest {
  private static final int ROWS = 3_000;

  /** A slice, its pieces, and one of the same rows that was never patched. */
  private record Version(Slice slice, List<Piece> pieces, Slice unpatched) {}

  private final Model model = new Model();
  private final List<TailEntry> tail = new ArrayList<>();
  private SplittableRandom random;
  private Samples samples;
  private Samples shopping;
  private Shelf shelf;
  private ShardSet all;
  private boolean arrays;
  private long stretch;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void throughTailsFlushesCompactionsAndPins(int seed, @TempDir Path folder) throws IOException {
    random = new SplittableRandom(seed);
    arrays = seed % 2 == 0;
    try (var opened = new Shelf(Engine.configured(), Samples.rules(1 + seed / 2 % 3), folder)) {
      shelf = opened;
      all = shelf.spec().allShards();
      samples = new Samples(random, shelf.spec(), ROWS);
      shopping = new Samples(new SplittableRandom(~seed), shelf.spec(), ROWS);
      seal(samples.batch(2 * ROWS));
      var versions = new ArrayList<Version>();
      TailParts parts = TailParts.NONE;
      Slice slice = null;
      for (int step = 1; step <= 120; step++) {
        do {
          change();
        } while (random.nextInt(4) == 0);
        parts =
            TailParts.plan(
                    shelf.spec(),
                    all,
                    tail,
                    List.of(parts),
                    512 << 10,
                    List.of(TailParts.Joins.values()).get(random.nextInt(2)))
                .build(shelf.engine, all, tail, shelf::keep);
        List<Piece> pieces = Stream.concat(shelf.pieces.stream(), parts.pieces().stream()).toList();
        slice = shelf.engine.slice(shelf.spec(), all, pieces, shelf::open, slice, shelf::keep);
        if (step % 12 == 0) {
          versions.add(new Version(slice, pieces, shelf.sliceOfOnly(model.rows())));
          check(versions.getLast(), 24);
          check(versions.get(random.nextInt(versions.size())), 4);
        }
      }
      assertThat(versions)
          .anyMatch(it -> it.slice.liveRows().built().stream().filter(LayerPieces::is).count() > 1);
    }
  }

  private void change() throws IOException {
    switch (random.nextInt(40)) {
      case 0, 1, 2 -> seal(samples.columnPatches(random.nextInt(1, ROWS / 3), arrays));
      case 3 -> seal(samples.edits(random.nextInt(1, ROWS / 4)));
      case 4, 5, 6, 7 -> append(samples.edits(random.nextInt(1, 30)));
      case 8, 9 -> flush();
      case 10, 11 -> {
        // A compaction that settles ids has every write up to its own last.
        flush();
        shelf.compact(
            piece -> random.nextInt(piece.content().rowCount() > ROWS / 2 ? 8 : 2) == 0,
            random.nextBoolean() ? all : ShardSet.of(0),
            random.nextBoolean());
      }
      default -> append(samples.columnPatches(random.nextInt(1, 12), arrays));
    }
  }

  private void seal(List<Row> lines) {
    shelf.seal(applied(lines));
    stretch++;
  }

  private void append(List<Row> lines) {
    var body = new ByteArrayOutputStream();
    for (Row line : applied(lines)) {
      body.writeBytes(line.line());
      body.write('\n');
    }
    tail.add(shelf.entry(body.toByteArray(), stretch));
  }

  private void flush() {
    shelf.add(shelf.upload(shelf.builder().flush(tail)), Segment.Origin.FOLD);
    tail.clear();
  }

  private List<Row> applied(List<Row> lines) {
    List<Row> taken = arrays ? lines : lines.stream().map(this::withoutArrays).toList();
    model.apply(taken);
    return taken;
  }

  /** One array takes a whole column off the paths that count rows without reading them. */
  private Row withoutArrays(Row line) {
    var values = new LinkedHashMap<>(line.values());
    return values.values().removeIf(List.class::isInstance)
        ? new RowParser(shelf.spec()).row(line.id(), values).with(line.edit())
        : line;
  }

  private void check(Version version, int searches) {
    for (int i = 0; i < searches + searches / 2; i++) {
      SearchRequest request = i < searches ? search() : shopPage(i % 3 == 0);
      for (int page = 0; page < 3; page++) {
        SearchResponse expected = shelf.search(version.unpatched, request);
        assertThat(
                page == 1
                    ? shelf.searchInParts(version.slice, version.pieces, 3, request)
                    : shelf.search(version.slice, request))
            .as("%s", request)
            .isEqualTo(expected);
        if (expected.cursor() == null) {
          break;
        }
        request = request.toBuilder().cursor(expected.cursor()).build();
      }
    }
  }

  private SearchRequest shopPage(boolean withQuery) {
    SearchRequest page = shopping.shopPage();
    return withQuery
        ? page.toBuilder()
            .text(null)
            .query("oak 1")
            .weights(Map.of("title", 1.0, "brand", 2.0))
            .build()
        : page;
  }

  private SearchRequest search() {
    Map<String, Double> inKeywordsToo = Map.of("title", 1.0, "brand", 2.0);
    return switch (random.nextInt(8)) {
      case 0 -> samples.browse().toBuilder().groupBy("brand").build();
      case 1 -> samples.browse().toBuilder().query("oak 1").weights(inKeywordsToo).build();
      case 2 -> samples.browse().toBuilder().text("red lamp").weights(inKeywordsToo).build();
      case 3, 4 -> samples.search();
      default -> samples.browse();
    };
  }
}
