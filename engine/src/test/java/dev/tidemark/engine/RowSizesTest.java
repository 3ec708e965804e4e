package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Row;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.LargeRows;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows that a segment lists as large take about what it says when they are built again. */
class RowSizesTest extends ShelfTest {
  private final SplittableRandom random = new SplittableRandom(1);

  /** The other rows are as long: they have a keyword, or a text of one word over and over. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowsWithMoreIndexThanTheirNeighboursAreListed(boolean othersHaveText) {
    shelf.want("title", IndexSettings.Text.named("folded@2"));
    List<Row> all =
        rows(
            IntStream.range(0, 500)
                .mapToObj(n -> n % 10 == 0 ? wordy(n) : plain(n, othersHaveText))
                .toArray(String[]::new));
    List<Row> wordy = IntStream.range(0, 50).mapToObj(n -> all.get(10 * n)).toList();
    long alone = shelf.builder().seal(wordy).stream().mapToLong(BuiltSegment::length).sum();

    List<LargeRows> listed =
        shelf.builder().seal(all).stream().flatMap(each -> each.largeRows().stream()).toList();
    assertThat(listed.stream().mapToLong(LargeRows::rows).sum()).isEqualTo(50);
    assertThat(listed.stream().mapToLong(LargeRows::bytes).sum())
        .isBetween(alone * 8 / 10, alone * 12 / 10);
  }

  private String wordy(int n) {
    String codes =
        Stream.generate(
                () -> "KX%d-T%db".formatted(random.nextInt(100_000), random.nextInt(100_000)))
            .limit(60)
            .collect(Collectors.joining(" "));
    return "{'id':'%d','title':'%s'}".formatted(n, codes);
  }

  private String plain(int n, boolean text) {
    var bytes = new byte[450];
    random.nextBytes(bytes);
    return text
        ? "{'id':'%d','title':'%s'}".formatted(n, "oak ".repeat(225))
        : "{'id':'%d','brand':'%s'}".formatted(n, HexFormat.of().formatHex(bytes));
  }
}
