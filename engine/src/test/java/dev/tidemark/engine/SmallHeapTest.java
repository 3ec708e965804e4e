package dev.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.engine.replay.CarriedRows;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Builds rows that are far larger parsed or indexed than stored, in a process of little heap. */
class SmallHeapTest {
  /** What Java gives a node of 256 MiB in a container of the manual's size. */
  private static final int HEAP_MIB = 139;

  private static final SplittableRandom RANDOM = new SplittableRandom(1);

  enum Work {
    COMPACT_PATCHES_OF_SHARED_KEYWORDS,
    RETYPE_BESIDE_SHARED_KEYWORDS,
    RETYPE_SHARED_KEYWORDS_TO_TEXT,
    REPLAY_SHARED_KEYWORDS_BETWEEN_DELETES,
    RESHARD_MANY_TINY_ROWS,
    OPEN_MANY_BATCHES_FOR_ONE_ROW,
    OPEN_PATCHES_OF_LARGE_TEXTS
  }

  @ParameterizedTest
  @EnumSource
  void theHeapIsEnough(Work work, @TempDir Path folder) throws Exception {
    runIn(HEAP_MIB, SmallHeapTest.class, work.name(), folder.toString());
  }

  static void runIn(int heapMib, Class<?> main, String... args) throws Exception {
    var command =
        new ArrayList<>(
            List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx" + heapMib + "m",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:ActiveProcessorCount=4",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName()));
    command.addAll(List.of(args));
    Process child = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = child.inputReader().readAllAsString();
    assertThat(child.waitFor()).as(output).isZero();
  }

  static void main(String[] args) throws IOException {
    Path folder = Path.of(args[1]);
    try (var shelf =
        new Shelf(Engine.configured(), rules(FieldType.KEYWORD, FieldType.LONG), folder)) {
      switch (Work.valueOf(args[0])) {
        case COMPACT_PATCHES_OF_SHARED_KEYWORDS -> {
          writeSharedKeywords(shelf);
          write(shelf, 0, 4_000, _ -> "'_patch':true,'price':2");
          shelf.compact(_ -> true, shelf.spec().allShards(), true);
          requireRows(shelf, 4_000);
        }
        case RETYPE_BESIDE_SHARED_KEYWORDS -> {
          writeSharedKeywords(shelf);
          convert(shelf, rules(FieldType.KEYWORD, FieldType.DOUBLE));
          requireRows(shelf, 4_000);
        }
        case RETYPE_SHARED_KEYWORDS_TO_TEXT -> {
          writeSharedKeywords(shelf);
          assertThat(convertedRows(shelf, rules(FieldType.TEXT, FieldType.LONG))).isEqualTo(4_000);
        }
        case REPLAY_SHARED_KEYWORDS_BETWEEN_DELETES -> replaySharedKeywords(shelf);
        case RESHARD_MANY_TINY_ROWS -> {
          for (int from = 0; from < 1_200_000; from += 20_000) {
            write(shelf, from, from + 20_000, _ -> "'price':1");
          }
          var wider =
              new CollectionSpec("parts", 1, 16, 1, shelf.spec().fields(), shelf.spec().indexes());
          assertThat(convertedRows(shelf, shelf.rules.withSpec(wider))).isEqualTo(1_200_000);
        }
        case OPEN_MANY_BATCHES_FOR_ONE_ROW -> {
          write(shelf, 0, 4, _ -> "'price':1");
          String line =
              "{\"id\":\"p0\",\"_patch\":true,\"codes\":\"" + " ".repeat(50_000) + "\"}\n";
          byte[] batch = line.repeat(100).getBytes(StandardCharsets.UTF_8);
          for (int n = 0; n < 40; n++) {
            shelf.seal(new RowParser(shelf.spec()).parseLines(batch));
            moveOffHeap(shelf);
          }
          openOffHeap(shelf);
        }
        case OPEN_PATCHES_OF_LARGE_TEXTS -> {
          shelf.rules =
              shelf.rules.withSpec(
                  shelf
                      .spec()
                      .withField(
                          Field.of("note", FieldType.TEXT), new IndexSettings.Text("standard")));
          for (int row = 0; row < 4; row++) {
            write(shelf, row, row + 1, _ -> "'codes':'" + partNumbers(1_000_000) + "'");
          }
          write(shelf, 0, 4, _ -> "'_patch':true,'note':'new'");
          moveOffHeap(shelf);
          IntStream.range(0, 2).parallel().forEach(_ -> openOffHeap(shelf));
        }
      }
    }
  }

  /** Segments are as large as a worker of this heap asks for. */
  private static BuildRules rules(FieldType fits, FieldType price) {
    var fields =
        List.of(
            Field.of("fits", fits), Field.of("price", price), Field.of("codes", FieldType.TEXT));
    Map<String, IndexSettings> indexes =
        Map.of("codes", new IndexSettings.Text("english_folded", 2));
    var spec = new CollectionSpec("parts", 1, 1, 1, fields, indexes);
    return new BuildRules(spec, 0, (HEAP_MIB << 20) / 32, 1 << 20);
  }

  /** They take 5 MiB stored, and 160 MiB as they were sent. */
  private static void writeSharedKeywords(Shelf shelf) throws IOException {
    for (int from = 0; from < 4_000; from += 100) {
      write(
          shelf,
          from,
          from + 100,
          _ ->
              RANDOM
                  .ints(200, 0, 100)
                  .mapToObj(n -> "'" + n + " Crew Cab Pickup".repeat(12) + "'")
                  .collect(Collectors.joining(",", "'price':1,'fits':[", "]")));
    }
    shelf.compact(_ -> true, shelf.spec().allShards(), true);
  }

  /** Half of the rows have a revision. None may take more room in the draft than it did. */
  private static void replaySharedKeywords(Shelf shelf) throws IOException {
    String fits = "'price':1,'fits':'" + "Crew Cab Pickup ".repeat(250) + "'";
    for (int from = 0; from < 40_000; from += 1_000) {
      write(shelf, from, from + 1_000, n -> n % 2 == 0 ? fits : fits + ",'_revision':7");
    }
    write(shelf, 0, 1, _ -> "'_delete':true,'_if':[{'field':'price','eq':2}]");
    List<Piece> sinceFork = List.copyOf(shelf.pieces);
    long filter = sinceFork.getLast().segment().change();
    var built = new ArrayList<BuiltSegment>();
    new CarriedRows(
            shelf.engine, shelf.rules, shelf.spec(), filter + 1, 0, shelf::read, Scratch.HEAP)
        .replay(sinceFork, List.of(filter), List.of(), 0, List.of(), built::add);
    assertThat(built.stream().mapToLong(BuiltSegment::charge).sum())
        .isLessThan(2 * sinceFork.stream().mapToLong(piece -> piece.content().charge()).sum());
    shelf.pieces.clear();
    shelf.add(shelf.upload(built), Segment.Origin.FOLD);
    write(shelf, 1, 2, _ -> "'_delete':true,'_revision':6");
    requireRows(shelf, 40_000);
  }

  private static String partNumbers(int length) {
    return RANDOM
        .longs(length / 13, 1L << 42, 1L << 46)
        .mapToObj(n -> "KX" + new StringBuilder(Long.toString(n, 36)).insert(4, '-'))
        .collect(Collectors.joining(" "));
  }

  private static void write(Shelf shelf, int from, int to, IntFunction<String> fields) {
    var parser = new RowParser(shelf.spec());
    var rows = new ArrayList<Row>();
    for (int n = from; n < to; n++) {
      String line = "{'id':'p" + n + "'," + fields.apply(n) + "}";
      rows.addAll(parser.parseLines(line.replace('\'', '"').getBytes(StandardCharsets.UTF_8)));
    }
    shelf.seal(rows);
  }

  private static long convertedRows(Shelf shelf, BuildRules to) throws IOException {
    long[] rows = {0};
    new SegmentBuilder(shelf.engine, to)
        .convert(shelf.spec(), shelf.pieces, true, shelf::read, it -> rows[0] += it.rowCount());
    return rows[0];
  }

  private static void convert(Shelf shelf, BuildRules to) throws IOException {
    List<Piece> inputs = List.copyOf(shelf.pieces);
    var built = new ArrayList<BuiltSegment>();
    new SegmentBuilder(shelf.engine, to)
        .convert(shelf.spec(), inputs, true, shelf::read, built::add);
    shelf.pieces.clear();
    shelf.rules = to;
    shelf.add(shelf.upload(built), Segment.Origin.FOLD);
  }

  private static void moveOffHeap(Shelf shelf) {
    shelf.pieces.forEach(piece -> piece.content().objects().forEach(shelf::open));
    shelf.pieces.forEach(piece -> shelf.put(piece.content().rows().file(), new byte[0]));
  }

  /** As a node does, which keeps what it builds outside the heap. */
  private static void openOffHeap(Shelf shelf) {
    PatchStore files =
        (piece, objects) -> {
          var open = new ArrayList<OpenObject>();
          for (byte[] bytes : objects) {
            open.add(shelf.openOffHeap(piece.content().objects().get(open.size()), bytes));
          }
          return open;
        };
    CollectionSpec spec = shelf.spec();
    Slice slice =
        shelf.engine.slice(spec, spec.allShards(), shelf.pieces, shelf::open, null, files);
    assertThat(slice.liveRows().counts(spec.allShards())).containsExactly(4L);
  }

  private static void requireRows(Shelf shelf, int count) {
    SearchRequest request = SearchRequest.builder().limit(0).build();
    assertThat(shelf.search(shelf.slice(), request).total()).isEqualTo(count);
  }
}
