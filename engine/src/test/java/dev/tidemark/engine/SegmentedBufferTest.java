package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.engine.tail.BuiltTail;
import dev.tidemark.engine.tail.SegmentedBuffer;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The small writes of an engine that has no buffer of its own. */
class SegmentedBufferTest {
  private static final ShardSet ALL = ShardSet.all(4);
  private static final List<String> IDS = IntStream.range(0, 10).mapToObj(id -> "r" + id).toList();

  private record Length(long change, Set<String> ids) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyLengthHasItsOwnRowsInWhateverOrderTheyAreRead(long seed, @TempDir Path folder)
      throws IOException {
    var dice = new Random(seed);
    try (var shelf = new Shelf(Engine.named("key-value"), Samples.rules(4), folder)) {
      var live = new TreeSet<>(Set.of("r0"));
      shelf.add(
          shelf.upload(shelf.builder().flush(List.of(entry(shelf, "{\"id\":\"r0\"}")))),
          Segment.Origin.FOLD);
      var buffer =
          new SegmentedBuffer(
              new BuiltTail.Base(
                  shelf.engine, shelf.spec(), ALL, shelf.pieces, shelf::open, shelf.slice(), 4096));
      var lengths = new ArrayList<Length>();
      for (int step = 0; step < 80; step++) {
        String id = IDS.get(dice.nextInt(IDS.size()));
        boolean deletes = dice.nextInt(3) == 0;
        var _ = deletes ? live.remove(id) : live.add(id);
        buffer.append(entry(shelf, "{\"id\":\"%s\",\"_delete\":%s}".formatted(id, deletes)));
        lengths.add(new Length(buffer.length(), Set.copyOf(live)));

        for (Length read : List.of(lengths.get(dice.nextInt(lengths.size())), lengths.getLast())) {
          SearchRequest lookUp = SearchRequest.builder().ids(IDS).build();
          assertThat(shelf.search(buffer.at(read.change), lookUp).hits())
              .extracting(hit -> hit.id())
              .containsExactlyInAnyOrderElementsOf(read.ids);
          assertThat(buffer.liveRowsAt(read.change).stream().mapToLong(rows -> rows).sum())
              .isEqualTo(read.ids.size());
        }
      }
    }
  }

  private static TailEntry entry(Shelf shelf, String line) {
    return shelf.entry(line.getBytes(StandardCharsets.UTF_8), 0);
  }
}
