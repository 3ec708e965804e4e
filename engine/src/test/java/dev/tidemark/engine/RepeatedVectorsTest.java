package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.VectorQuery;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many rows may have one vector, as a product's sizes have one picture. */
class RepeatedVectorsTest extends ShelfTest {
  @ParameterizedTest
  @CsvSource({"8, 2, 7000", "8, 20, 7000", "8, 500, 7000", "8, 3500, 7000", "512, 20, 2000"})
  void aGraphFindsTheRowsThatHaveTheVeryVector(int dimensions, int kinds, int count)
      throws IOException {
    var field = new Field("look", FieldType.VECTOR, dimensions);
    shelf.rules =
        new BuildRules(
            CreateRequest.of(1, 1, List.of(field)).toSpec("twins"), 0, 64 << 20, 1 << 20);
    var random = new SplittableRandom(kinds);
    var vectors = new ArrayList<float[]>();
    for (int kind = 0; kind < kinds; kind++) {
      var vector = new float[dimensions];
      for (int i = 0; i < dimensions; i++) {
        vector[i] = kind % 2 == 0 ? (float) random.nextGaussian() : -vectors.getLast()[i];
      }
      vectors.add(vector);
    }
    var parser = new RowParser(shelf.spec());
    List<Row> rows =
        IntStream.range(0, count)
            .mapToObj(n -> parser.row("p" + n, Map.of("look", vectors.get(n % kinds))))
            .toList();
    shelf.seal(rows);
    shelf.compact(_ -> true, shelf.spec().allShards(), true);

    Slice slice = shelf.slice();
    for (float[] vector : vectors.subList(0, Math.min(kinds, 50))) {
      for (int candidates : List.of(2, 32)) {
        SearchRequest nearest =
            SearchRequest.builder()
                .vector(new VectorQuery("look", vector, candidates))
                .limit(2)
                .build();
        assertThat(shelf.search(slice, nearest).hits())
            .hasSize(2)
            .allSatisfy(hit -> assertThat(hit.score()).isGreaterThan(0.9999f));
      }
    }
  }
}
