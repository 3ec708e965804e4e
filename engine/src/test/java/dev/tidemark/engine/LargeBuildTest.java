package dev.tidemark.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.RowParser;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Compacts seals into one segment and rebuilds its index, in a process with six times that segment
 * as heap. Its {@code main} takes any size.
 */
class LargeBuildTest {
  private static final int SEGMENT_MIB = 20;
  private static final int BASE_HEAP_MIB = 32;
  private static final SplittableRandom RANDOM = new SplittableRandom(1);

  /** Each but the first is the hardest on some part of a build. */
  enum Rows {
    PRODUCTS,
    TINY,
    UNIQUE_NUMBERS,
    UNIQUE_WORDS,
    MANY_KEYWORDS;

    String next() {
      return switch (this) {
        case PRODUCTS ->
            "'text':'%s','tags':'https://example.com/%s.jpg','number':%d"
                .formatted(
                    several(16, " ", () -> word((long) Math.pow(10_000, RANDOM.nextDouble()))),
                    new UUID(RANDOM.nextLong(), RANDOM.nextLong()),
                    RANDOM.nextInt(100_000));
        case TINY -> "'number':1";
        case UNIQUE_NUMBERS -> "'number':" + RANDOM.nextLong(1L << 50);
        case UNIQUE_WORDS ->
            "'text':'" + several(50, " ", () -> word(RANDOM.nextLong(1L << 30))) + "'";
        case MANY_KEYWORDS ->
            "'tags':['" + several(100, "','", () -> word(RANDOM.nextInt(100))) + "']";
      };
    }

    private static String several(int count, String between, Supplier<String> each) {
      return Stream.generate(each).limit(count).collect(Collectors.joining(between));
    }

    private static String word(long number) {
      var word = new StringBuilder("wor");
      for (long left = number; left > 0; left /= 26) {
        word.append((char) ('a' + left % 26));
      }
      return word.toString();
    }
  }

  @ParameterizedTest
  @EnumSource
  void sixTimesTheSegmentIsEnough(Rows rows, @TempDir Path folder) throws Exception {
    SmallHeapTest.runIn(
        BASE_HEAP_MIB + 6 * SEGMENT_MIB,
        LargeBuildTest.class,
        rows.name(),
        Integer.toString(SEGMENT_MIB),
        folder.toString());
  }

  static void main(String[] args) throws IOException {
    Path folder = Path.of(args[2]);
    var fields =
        List.of(
            Field.of("text", FieldType.TEXT),
            Field.of("tags", FieldType.KEYWORD),
            Field.of("number", FieldType.LONG));
    Map<String, IndexSettings> indexes = Map.of("text", new IndexSettings.Text("folded", 2));
    var rules = new BuildRules(new CollectionSpec("c", 1, 1, 1, fields, indexes), 0, 1 << 30, 0);
    try (var scratch = new Scratch(() -> folder.resolve(UUID.randomUUID().toString()), 1 << 20)) {
      var builder = new SegmentBuilder(Engine.configured(), rules, scratch);
      var inputs = new ArrayList<Piece>();
      int count = 0;
      for (long left = Long.parseLong(args[1]) << 20; left > 0; ) {
        var lines = new StringBuilder();
        while (lines.length() < Math.min(4 << 20, Runtime.getRuntime().maxMemory() / 512)) {
          lines.append("{'id':'" + count++ + "'," + Rows.valueOf(args[0]).next() + "}\n");
        }
        byte[] body = lines.toString().replace('\'', '"').getBytes(UTF_8);
        for (BuiltSegment seal : builder.seal(new RowParser(rules.spec()).parseLines(body))) {
          int id = inputs.size() + 1;
          inputs.add(Piece.whole(new Segment(id, id, Segment.Origin.SEAL, save(seal, folder))));
          left -= seal.length();
        }
      }
      List<BuiltSegment> outputs = builder.compact(inputs, List.of(), LargeBuildTest::map);
      assertThat(outputs).extracting(BuiltSegment::rowCount).containsExactly(count);
      BuiltSegment whole = outputs.getFirst();
      assertThat(builder.rebuild(save(whole, folder), "text", LargeBuildTest::map))
          .isEqualTo(whole.indexes().getFirst());
    }
  }

  private static Content save(BuiltSegment segment, Path folder) throws IOException {
    Path path = Files.createTempFile(folder, "segment", "");
    try (var file = FileChannel.open(path, StandardOpenOption.WRITE)) {
      for (ByteBuffer object : segment.buffers()) {
        assertThat(file.write(object.duplicate())).isEqualTo(object.remaining());
      }
    }
    return segment.at(path.toString(), 0);
  }

  private static ByteBuffer map(StoredObject object) throws IOException {
    try (var file = FileChannel.open(Path.of(object.file()))) {
      return file.map(FileChannel.MapMode.READ_ONLY, object.offset(), object.length());
    }
  }
}
