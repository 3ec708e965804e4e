package dev.tidemark.engine.flat;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SketchesTest {
  private static final int ROWS = 60;

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 129, 384, 4_096})
  void noCosineIsOverItsCeiling(int dimensions) {
    List<IntToDoubleFunction> shapes =
        List.of(
            _ -> random.nextGaussian(),
            _ -> random.nextBoolean() ? 1e17 : -1e17,
            _ -> 1 + 1e-4 * random.nextGaussian(),
            d -> d == 1 ? -100 : random.nextGaussian(),
            // All that is small is rounded away, and in the same direction.
            d -> d == 0 ? 1 : 0.033,
            d -> d == 0 ? -1 : 1e-9,
            d -> d == 0 ? 0 : 1);
    for (IntToDoubleFunction shape : shapes) {
      for (IntToDoubleFunction other : shapes) {
        // Opposite rows keep the mean from taking up their shape.
        List<float[]> rows =
            IntStream.range(0, ROWS)
                .mapToObj(
                    n -> vector(dimensions, n % 2 == 0 ? shape : d -> -other.applyAsDouble(d)))
                .toList();
        Sketches sketches = sketchesOf(rows);
        for (IntToDoubleFunction sought : shapes) {
          float[] target = vector(dimensions, sought);
          Sketches.Ceiling ceiling = sketches.ceiling(VectorIndex.unit(target));
          for (int row = 0; row < ROWS; row++) {
            assertThat(ceiling.of(row))
                .isGreaterThanOrEqualTo(VectorIndex.cosine(target, rows.get(row)));
          }
        }
      }
    }
  }

  @Test
  void itRulesOutUnrelatedRows() {
    List<float[]> rows =
        IntStream.range(0, ROWS).mapToObj(_ -> vector(384, _ -> random.nextGaussian())).toList();
    Sketches.Ceiling ceiling = sketchesOf(rows).ceiling(VectorIndex.unit(rows.getFirst()));
    assertThat(IntStream.range(0, ROWS).filter(row -> ceiling.of(row) >= 0.5f)).containsExactly(0);
  }

  private static Sketches sketchesOf(List<float[]> rows) {
    int dimensions = rows.getFirst().length;
    return new Sketches(Sketches.of(new ArrayList<>(rows), dimensions), 0, rows.size(), dimensions);
  }

  private static float[] vector(int dimensions, IntToDoubleFunction shape) {
    var vector = new float[dimensions];
    for (int d = 0; d < dimensions; d++) {
      vector[d] = (float) shape.applyAsDouble(d);
    }
    return vector;
  }
}
