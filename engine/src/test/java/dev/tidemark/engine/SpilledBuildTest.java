package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.Edit;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.engine.merge.RowBuffer;
import dev.tidemark.engine.merge.RowMerge;
import dev.tidemark.model.Piece;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What is merged on the disk is what would be built from parsed rows on the heap. */
class SpilledBuildTest extends ShelfTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final AtomicInteger files = new AtomicInteger();
  @TempDir Path disk;

  @Test
  void itHasTheSameBytesAndLeavesNoFile() throws IOException {
    sealOverlapping(RowBuffer.UNPACKED_ROWS / 2);
    try (var scratch = scratchOf(Integer.MAX_VALUE)) {
      BuiltSegment built = compactIn(scratch).getFirst();
      assertThat(built.rowCount()).isGreaterThan(RowBuffer.UNPACKED_ROWS);
      assertThat(built.rows().isDirect()).isTrue();
      assertThat(disk).isEmptyDirectory();

      var parser = new RowParser(shelf.spec());
      var parsed = new ArrayList<SealedRow>();
      new RowMerge(shelf.engine, shelf.rules, shelf::read)
          .survivors(
              shelf.pieces,
              List.of(),
              (row, _) ->
                  parsed.add(
                      new SealedRow(
                          row.shard(),
                          row.id(),
                          row.seal(),
                          row.isDelete() ? null : parser.stored(row.json()),
                          row.mark(),
                          row.steps())));
      assertThat(built.buffers()).isEqualTo(shelf.builder().build(parsed, false).buffers());
    }
  }

  @Test
  void packedRowsComeBackAfterEarlierOnesAreDropped() throws IOException {
    sealOverlapping(1_000);
    List<SealedRow> some =
        new RowMerge(shelf.engine, shelf.rules, shelf::read).all(shelf.pieces.getFirst().content());
    var buffer = new RowBuffer(shelf.spec());
    var expected = new ArrayList<SealedRow>();
    for (int kept : new int[] {70_000, 9_000, 1, 0, 5}) {
      while (expected.size() < RowBuffer.UNPACKED_ROWS + 20_000) {
        expected.add(some.get(random.nextInt(some.size())));
        buffer.add(expected.getLast());
      }
      buffer.dropFirst(buffer.size() - kept);
      expected.subList(0, expected.size() - kept).clear();
      assertThat(texts(buffer)).isEqualTo(texts(expected));
    }
  }

  @Test
  void aDiskThatFillsAtAnyFileFailsTheBuild() throws IOException {
    sealOverlapping(2_000);
    try (var scratch = scratchOf(Integer.MAX_VALUE)) {
      compactIn(scratch);
    }
    assertThat(files).hasValueGreaterThan(3);
    for (int most = files.get() - 1; most >= 0; most--) {
      try (var scratch = scratchOf(most)) {
        assertThatThrownBy(() -> compactIn(scratch)).isInstanceOf(UncheckedIOException.class);
      }
    }
  }

  private static List<String> texts(List<SealedRow> rows) {
    return rows.stream()
        .map(
            row ->
                row.idText()
                    + " "
                    + row.seal()
                    + row.mark()
                    + ByteBuffer.wrap(row.json()).hashCode())
        .toList();
  }

  private Scratch scratchOf(int mostFiles) {
    files.set(0);
    return new Scratch(
        () -> {
          int file = files.incrementAndGet();
          if (file > mostFiles) {
            throw new IOException("No space left on device");
          }
          return disk.resolve("file" + file);
        },
        1 << 10);
  }

  private List<BuiltSegment> compactIn(Scratch scratch) throws IOException {
    List<Piece> inputs = shelf.pieces;
    return new SegmentBuilder(shelf.engine, shelf.rules, scratch)
        .compact(inputs, List.of(), shelf::read);
  }

  /** The last is too small for its index to be copied. */
  private void sealOverlapping(int each) {
    shelf.rules = Samples.rules(1);
    var parser = new RowParser(shelf.spec());
    for (int count : new int[] {each, each, each, 100}) {
      shelf.seal(random.ints(count, 0, 8 * each).mapToObj(n -> row(parser, "r" + n)).toList());
    }
  }

  private Row row(RowParser parser, String id) {
    String title =
        random
            .ints(random.nextInt(6), 1, 3_000)
            .mapToObj(most -> "walnut" + random.nextInt(most))
            .collect(Collectors.joining(" "));
    List<String> brands =
        random.ints(1 + random.nextInt(3), 0, 500).mapToObj(n -> "b" + n).toList();
    Row row =
        random.nextInt(10) == 0
            ? Row.deleteOf(id)
            : parser.row(
                id, Map.of("title", title, "brand", brands, "rev", random.nextLong(50_000)));
    return random.nextInt(4) == 0
        ? row.with(new Edit(false, List.of(), random.nextLong(9), List.of()))
        : row;
  }
}
