package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A slice that is searched a few segments at a time answers as it did whole. */
class PartsTest extends ShelfTest {
  private final Map<StoredObject, OpenObject> patched = new HashMap<>();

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
        shelf.engine.slice(spec, spec.allShards(), shelf.pieces, shelf::open, null, this::keep);
    var pieces = new ArrayList<>(shelf.pieces);
    whole.liveRows().patched().forEach(segment -> pieces.add(segment.piece()));
    assertThat(pieces).anyMatch(PatchedSegment::is);
    Map<Long, BitSet> dead = whole.liveRows().allDead();

    for (int i = 0; i < 100; i++) {
      SearchRequest drawn = i % 2 == 0 ? shop.search() : plain.search();
      SearchRequest request = drawn.toBuilder().vector(null).explain(true).build();
      List<Searchable> parts =
          pieces.stream()
              .gather(Gatherers.windowFixed(atOnce))
              .map(
                  some ->
                      shelf.engine.part(
                          spec,
                          spec.allShards(),
                          some,
                          this::open,
                          id -> dead.getOrDefault(id, new BitSet())))
              .toList();
      assertThat(Query.compile(spec, request).answer(1, 1, round -> sum(round, parts)))
          .as("%s", request)
          .isEqualTo(shelf.search(whole, request));
    }
  }

  private static List<Partial> sum(Query query, List<Searchable> parts) {
    var queries = new Queries(query.spec(), List.of(query));
    return parts.stream()
        .map(
            part ->
                queries.search(
                    part,
                    query.shards(),
                    Shelf::noDeadline,
                    HeapAllowance.unlimited(),
                    IdleCores.NONE))
        .reduce(queries::add)
        .orElseThrow();
  }

  private List<OpenObject> keep(Piece piece, List<byte[]> objects) throws IOException {
    List<OpenObject> open = PatchStore.onHeap(shelf.engine).keep(piece, objects);
    for (int i = 0; i < open.size(); i++) {
      patched.put(piece.content().objects().get(i), open.get(i));
    }
    return open;
  }

  private OpenObject open(StoredObject object) {
    return patched.containsKey(object) ? patched.get(object) : shelf.open(object);
  }
}
