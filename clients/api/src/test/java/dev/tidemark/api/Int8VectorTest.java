package dev.tidemark.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class Int8VectorTest {
  @ParameterizedTest
  @ValueSource(floats = {1e-18f, 1e-3f, 1, 127, 1e18f})
  void aValueIsRoundedByHalfAStepAtMostAndOnlyOnce(float scale) {
    var field = new Field("v", FieldType.VECTOR, 9, Field.Quantization.INT8);
    var parser = new RowParser(CreateRequest.of(1, 1, List.of(field)).toSpec("c"));
    var random = new SplittableRandom(1);
    for (int n = 0; n < 2_000; n++) {
      var given = new float[field.dimensions()];
      for (int i = 0; i < given.length; i++) {
        given[i] = scale * (float) random.nextGaussian();
      }
      Row row = parser.row("a", Map.of("v", given));
      var rounded = (float[]) row.values().get("v");

      assertThat(rounded).containsExactly(given, within(0.501f * Int8Vector.of(given).step()));
      assertThat(Int8Vector.of(rounded).floats(new float[given.length])).isEqualTo(rounded);
      assertThat(parser.storedLine(row.line()).values().get("v")).isEqualTo(rounded);
    }
  }
}
