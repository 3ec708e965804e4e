package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.Row;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.model.ShardSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExampleEngineTest {
  @Test
  void anotherEngineIsFoundByNameAndSharesSealingAndCompaction(@TempDir Path folder)
      throws IOException {
    var samples = new Samples(new SplittableRandom(1), Samples.spec(4), 40);
    var model = new Model();
    try (var shelf = new Shelf(Engine.named("key-value"), Samples.rules(4), folder)) {
      Slice slice = null;
      for (int round = 0; round < 8; round++) {
        List<Row> batch = samples.batch(20);
        model.apply(batch);
        shelf.seal(batch);
        shelf.compact(piece -> piece.id() % 3 > 0, ShardSet.range(round % 4, 4), true);
        slice = shelf.slice(ShardSet.all(4), slice);
        SearchRequest lookup =
            SearchRequest.builder().ids(batch.stream().map(Row::id).toList()).build();
        assertThat(shelf.search(slice, lookup).hits())
            .isNotEmpty()
            .isEqualTo(model.search(lookup).all());
      }
    }
  }

  @Test
  void anUnknownEngineIsNamed() {
    assertThatThrownBy(() -> Engine.named("nope")).hasMessageContaining("no engine named nope");
  }
}
