package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.Piece;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Waste is counted in bytes. */
class RowWeightsTest extends ShelfTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({
    "brand, 4, 0, 4, 0.8, 1",
    "title, 4, 0, 4, 0.8, 1",
    "title, 4, 4, 404, 0, 0.2",
    "brand, 0, 0, 101, 0.15, 0.35",
    "title, 0, 0, 404, 1, 1"
  })
  void theHiddenShareFollowsTheRowsSizes(
      String field, int huge, int from, int to, double least, double most) {
    IntFunction<String> row =
        id -> "{'id':'%d','%s':[%s]}".formatted(id, field, values(id < huge ? 3_000 : 1));
    shelf.seal(rows(IntStream.range(0, 404).mapToObj(row).toArray(String[]::new)));
    var written = shelf.pieces.stream().toList();
    shelf.seal(
        rows(
            IntStream.range(from, to)
                .mapToObj("{'id':'%d','_delete':true}"::formatted)
                .toArray(String[]::new)));

    Slice slice = shelf.slice();
    double hidden = written.stream().mapToLong(slice::hiddenBytes).sum();
    long all =
        written.stream().map(Piece::content).mapToLong(it -> it.lengthOf(it.rowCount())).sum();
    assertThat(hidden / all).isBetween(least, most);
  }

  private String values(int words) {
    return IntStream.range(0, Math.ceilDiv(words, 100))
        .mapToObj(
            _ ->
                random
                    .longs(Math.min(words, 100))
                    .mapToObj(Long::toHexString)
                    .collect(Collectors.joining(" ", "'", "'")))
        .collect(Collectors.joining(","));
  }
}
