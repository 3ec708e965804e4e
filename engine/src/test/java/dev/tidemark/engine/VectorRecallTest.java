package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Hit;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.Values;
import dev.tidemark.api.VectorQuery;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Vectors that are walked by their sketches, or kept in 8 bits. */
class VectorRecallTest extends ShelfTest {
  private static final int DIMENSIONS = 383;
  private static final int ROWS = 3_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Model model = new Model();

  @ParameterizedTest
  @CsvSource({", 1600, 1700", "INT8, 350, 450"})
  void aScanIsExactAndAGraphNearlySo(Field.Quantization quantize, long leastBytes, long mostBytes)
      throws IOException {
    var field = new Field("look", FieldType.VECTOR, DIMENSIONS, quantize);
    shelf.rules =
        new BuildRules(CreateRequest.of(1, 1, List.of(field)).toSpec("c"), 0, 64 << 20, 1 << 20);
    var parser = new RowParser(shelf.spec());
    List<Row> rows =
        IntStream.range(0, ROWS)
            .mapToObj(n -> parser.row("p" + n, n % 10 == 0 ? Map.of() : Map.of("look", vector())))
            .toList();
    model.apply(rows);
    Content sealed = shelf.seal(rows).getFirst().content();
    shelf.builder().verify(new Change.Seal(List.of(sealed)), _ -> Optional.empty(), shelf::read);
    Slice scanned = shelf.slice();
    shelf.compact(_ -> true, shelf.spec().allShards(), true);
    Slice walked = shelf.slice();

    long found = 0;
    for (int n = 0; n < 10; n++) {
      float[] target = vector();
      List<Hit> all = model.search(nearest((float[]) Values.of(field, target))).all();
      assertThat(shelf.search(scanned, nearest(target)).hits()).isEqualTo(all.subList(0, 10));
      List<Hit> hits = shelf.search(walked, nearest(target)).hits();
      assertThat(hits).hasSize(10).isSubsetOf(all);
      found += hits.stream().filter(all.subList(0, 10)::contains).count();
    }
    assertThat(found).isGreaterThanOrEqualTo(95);
    assertThat(shelf.pieces.getFirst().content().charge() / ROWS).isBetween(leastBytes, mostBytes);
  }

  @Test
  void aClusterThatSketchesBlurCostsNoRecall() throws IOException {
    var field = new Field("look", FieldType.VECTOR, 128);
    shelf.rules =
        new BuildRules(CreateRequest.of(1, 1, List.of(field)).toSpec("c"), 0, 64 << 20, 1 << 20);
    var parser = new RowParser(shelf.spec());
    shelf.seal(
        IntStream.range(0, 6_500)
            .mapToObj(n -> parser.row("p" + n, Map.of("look", inCluster(n % 20))))
            .toList());
    Slice scanned = shelf.slice();
    shelf.compact(_ -> true, shelf.spec().allShards(), true);
    Slice walked = shelf.slice();

    long found = 0;
    for (int cluster = 0; cluster < 20; cluster++) {
      SearchRequest request = nearest(inCluster(cluster));
      List<Hit> truth = shelf.search(scanned, request).hits();
      found += shelf.search(walked, request).hits().stream().filter(truth::contains).count();
    }
    assertThat(found).isGreaterThanOrEqualTo(190);
  }

  @Test
  void promotingTheFirstHitsOfAGraphChangesNothing() throws IOException {
    var field = new Field("look", FieldType.VECTOR, DIMENSIONS);
    shelf.rules =
        new BuildRules(CreateRequest.of(1, 1, List.of(field)).toSpec("c"), 0, 64 << 20, 1 << 20);
    var parser = new RowParser(shelf.spec());
    shelf.seal(
        IntStream.range(0, ROWS)
            .mapToObj(n -> parser.row("p" + n, Map.of("look", scattered())))
            .toList());
    shelf.compact(_ -> true, shelf.spec().allShards(), true);
    Slice walked = shelf.slice();
    for (int n = 0; n < 100; n++) {
      SearchRequest plain = nearest(scattered());
      List<String> ids = shelf.search(walked, plain).hits().stream().map(Hit::id).toList();
      var promoting = shelf.search(walked, plain.toBuilder().promote(ids.subList(0, 3)).build());
      assertThat(promoting.hits()).map(Hit::id).isEqualTo(ids);
      assertThat(promoting.total()).isEqualTo(ROWS);
    }
  }

  private float[] scattered() {
    var vector = new float[DIMENSIONS];
    IntStream.range(0, DIMENSIONS).forEach(d -> vector[d] = (float) random.nextGaussian());
    return vector;
  }

  private float[] inCluster(int cluster) {
    var centre = new SplittableRandom(~cluster);
    var vector = new float[128];
    for (int d = 0; d < vector.length; d++) {
      vector[d] = (float) random.nextGaussian(centre.nextGaussian(), 0.1);
    }
    return vector;
  }

  private static SearchRequest nearest(float[] target) {
    return SearchRequest.builder().vector(new VectorQuery("look", target, 32)).build();
  }

  /** Twelve numbers over and over, at very different lengths. */
  private float[] vector() {
    var scale = (float) Math.pow(10, random.nextInt(-17, 17));
    var vector = new float[DIMENSIONS];
    for (int d = 0; d < vector.length; d++) {
      vector[d] = d < 12 ? scale * random.nextFloat(-1, 1) : vector[d - 12];
    }
    return vector;
  }
}
