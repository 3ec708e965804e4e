package dev.tidemark.cli.imports;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatsTest extends FilesTest {
  @ParameterizedTest
  @ValueSource(ints = {7, 100, 499, 500})
  void aFileWithMoreIdsThanAreSortedAtOnceForgetsNoRepeatedOne(int atOnce) throws IOException {
    List<String> ids = new Random(atOnce).ints(500, 0, 900).mapToObj(n -> "r" + n).toList();
    try (RowSource source = open("id,tag\n" + String.join(",new\n", ids) + ",new\n")) {
      source.sortedIds = atOnce;
      source.check(specOf(source));

      assertThat(ids).allMatch(id -> source.mayRepeat(id) == (Collections.frequency(ids, id) > 1));
    }
  }
}
