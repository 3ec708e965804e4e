package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.engine.build.SealRows;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A patch costs what it changes, and is measured as it could have been sent. */
class PatchWorkTest extends EditingTest {
  @Test
  void rowsThatShareLongKeywordsAreBuiltOnce() {
    write(lines(20_000, "'brand':'" + "x".repeat(1_000) + "'"));
    write(lines(20_000, "'_patch':true,'title':'oak'"));
    Slice slice = sliceBuildingAtMost(20_000, null);
    write("{'id':'7','_patch':true,'title':'elm'}");
    slice = sliceBuildingAtMost(1_000, slice);
    assertThat(shelf.search(slice, SearchRequest.builder().build()).total()).isEqualTo(20_000);
  }

  private Slice sliceBuildingAtMost(int rows, Slice previous) {
    int[] built = {0};
    PatchStore counting =
        (piece, objects) -> {
          built[0] += piece.content().rowCount();
          assertThat(built[0]).as("patched rows built").isLessThanOrEqualTo(rows);
          return PatchStore.onHeap(shelf.engine).keep(piece, objects);
        };
    List<Piece> pieces = List.copyOf(shelf.pieces);
    return shelf.engine.slice(shelf.spec(), ALL, pieces, shelf::open, previous, counting);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",'_if':[{'field':'price','gt':19998}]"})
  void manyPatchesOfALargeRowDoNotEachCopyIt(String condition) {
    String prices = Arrays.toString(IntStream.range(0, 20_000).toArray());
    write("{'id':'a','price':" + prices + ",'notes':'" + "oak ".repeat(125_000) + "'}");
    write(
        IntStream.range(0, 2_000)
            .mapToObj(n -> "{'id':'a','_patch':true,'rev':" + n + condition + "}")
            .toArray(String[]::new));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    Slice slice = shelf.slice();
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(200 << 20);
    assertThat(all(slice).getFirst()).endsWith("'rev':1999}");
  }

  /** 0.4.0 measured the row as printed, with 1.0 for each 1. */
  @ParameterizedTest
  @CsvSource({"0, elm, false", "1, oak, false", "0, elm, true", "1, oak, true"})
  void aPatchThat040SavedKeepsItsOutcome(int over, String served, boolean folded)
      throws IOException {
    String row =
        "{'id':'a','notes':'oak','price':[%s]}"
            .formatted(String.join(",", Collections.nCopies(250_000, "1")));
    int room = Limits.MAX_ROW_BYTES - rows(row).getFirst().line().length;
    var seals = new ArrayList<>(shelf.seal(rows(row)));
    String patch = "{'id':'a','_patch':true,'notes':'elm" + " ".repeat(room + over) + "'}";
    SealedRow now = SealRows.of(rows(patch), shelf.rules).getFirst();
    SealedRow old = EarlierSteps.measuredAsPrinted(now);
    List<Content> saved = shelf.upload(List.of(shelf.builder().build(List.of(old), true)));
    assertThatThrownBy(
            () ->
                shelf.builder().verify(new Change.Seal(saved), _ -> Optional.empty(), shelf::read))
        .as("a new seal of that kind")
        .hasMessageContaining("0.5.0 or later");
    seals.addAll(shelf.add(saved, Segment.Origin.SEAL));
    if (folded) {
      shelf.fold(seals);
    }
    assertThat(find(served)).containsExactly("a");
    compactAll();
    assertThat(find(served)).containsExactly("a");
  }

  /** Most of these values are printed at greater length. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          price | 1
          price | 1e6
          price | -25e-9
          price | 0.5
          rev   | 1e15
          title | '😀/é\\n'
          added | '2025-05-31'
          """)
  void aPatchThat060SavedMayFillARowToItsLimitAndNoFurther(String field, String value)
      throws IOException {
    shelf.rules = shelf.rules.withUnlimitedRows(false);
    int count = 1_000_000 / (value.getBytes(StandardCharsets.UTF_8).length + 1);
    String row =
        "{'id':'a','%s':[%s]".formatted(field, String.join(",", Collections.nCopies(count, value)));
    int room =
        Limits.MAX_ROW_BYTES - (row + ",'notes':''}").getBytes(StandardCharsets.UTF_8).length;
    write(row + "}");
    write("{'id':'a','_patch':true,'notes':'" + "elm".indent(room - 4).replace('\n', ' ') + "'}");
    write("{'id':'a','_patch':true,'notes':'" + "ash".indent(room - 3).replace('\n', ' ') + "'}");
    assertThat(find("elm")).containsExactly("a");
    compactAll();
    assertThat(find("elm")).containsExactly("a");
  }
}
