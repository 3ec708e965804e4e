package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.model.CollectionSpec;
import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A slice that is searched a few segments at a time answers as it did whole. */
class PartsTest extends ShelfTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void withPatchesAndHiddenRows(int atOnce) throws IOException {
    var random = new SplittableRandom(atOnce);
    CollectionSpec spec = shelf.spec();
    var plain = new Samples(random, spec, 300);
    var shop = new ShopSamples(random, spec);
    for (int seal = 0; seal < 10; seal++) {
      shelf.seal(seal % 2 == 0 ? shop.batch(60) : plain.edits(80));
      if (seal == 4) {
        shelf.compact(_ -> true, spec.allShards(), true);
      }
    }
    Slice whole =
        shelf.engine.slice(spec, spec.allShards(), shelf.pieces, shelf::open, null, shelf::keep);
    assertThat(whole.liveRows().patched()).isNotEmpty();
    assertThat(whole.liveRows().layers()).isNotNull();
    for (int i = 0; i < 100; i++) {
      SearchRequest drawn = i % 2 == 0 ? shop.search() : plain.search();
      SearchRequest request = drawn.toBuilder().vector(null).explain(true).build();
      assertThat(shelf.searchInParts(whole, shelf.pieces, atOnce, request))
          .as("%s", request)
          .isEqualTo(shelf.search(whole, request));
    }
  }
}
