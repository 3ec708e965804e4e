package dev.tidemark.node.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.RowParser;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.InvalidObjectException;
import dev.tidemark.engine.SegmentBuilder;
import dev.tidemark.engine.SegmentFile;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.StoredObject;
import dev.tidemark.node.load.ObjectMemory.Held;
import dev.tidemark.node.load.ObjectMemory.Home;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectMemoryTest {
  private static final CollectionSpec SPEC =
      new CollectionSpec("shop", 1, 1, 1, List.of(), Map.of());

  private final Engine engine = Engine.configured();
  private final SegmentFile small = segmentOf(1);
  private final StoredObject object = small.contents().getFirst().rows();
  private final byte[] bytes = small.bytes();
  private final ObjectMemory memory = new ObjectMemory(engine, bytes.length, 1);

  @TempDir Path dir;

  private SegmentFile segmentOf(int rows) {
    var random = new Random(1);
    String lines =
        Stream.generate(() -> "{\"id\":\"%s\"}".formatted(new BigInteger(500, random)))
            .limit(rows)
            .collect(joining("\n"));
    return SegmentFile.of(
        "1/1-a",
        new SegmentBuilder(engine, new BuildRules(SPEC, 1, 64 << 20, 64 << 20))
            .seal(new RowParser(SPEC).parseLines(lines.getBytes(UTF_8))));
  }

  /** Its pages are huge from the second size on. */
  @ParameterizedTest
  @ValueSource(ints = {2_000, 40_000})
  @EnabledOnOs(OS.LINUX)
  void theSystemHasTheMemoryOfAFreeOrAFailedOpenBackAtOnce(int rows) throws IOException {
    SegmentFile file = segmentOf(rows);
    StoredObject large = file.contents().getFirst().rows();
    long before = readOnlyAnonymousBytes();
    for (int length : List.of(file.bytes().length, 100)) {
      Path bad = Files.write(dir.resolve("bad"), new byte[length]);
      assertThatThrownBy(() -> memory.open(large, bad)).hasMessageMatching(".*(checksum|short).*");
    }

    Held held = memory.open(large, Files.write(dir.resolve("object"), file.bytes()));
    assertThat(readOnlyAnonymousBytes() - before)
        .isBetween(large.length(), large.length() + 65_536);
    memory.free(large, held);
    assertThat(readOnlyAnonymousBytes()).isEqualTo(before);
  }

  private static long readOnlyAnonymousBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/maps")).stream()
        .filter(line -> line.matches("\\S+ r--p 0+ 00:00 0 *"))
        .map(line -> line.split("[- ]"))
        .mapToLong(range -> Long.parseLong(range[1], 16) - Long.parseLong(range[0], 16))
        .filter(length -> length > StoredObject.SMALL_BYTES)
        .sum();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void pastItsMappingsANodeCopiesToNativeMemory() throws IOException {
    SegmentFile file = segmentOf(2_000);
    StoredObject object = file.contents().getFirst().rows();
    Path path = Files.write(dir.resolve("object"), file.bytes());
    Held mapped = memory.open(object, path);
    Held copied = memory.open(object, path);
    assertThat(List.of(mapped.home(), copied.home())).containsExactly(Home.PAGES, Home.NATIVE);

    memory.free(object, mapped);
    var piece = Piece.whole(new Segment(1, 1, Segment.Origin.SEAL, file.contents().getFirst()));
    assertThat(
            engine
                .slice(SPEC, SPEC.allShards(), List.of(piece), _ -> copied.open(), null)
                .hiddenRows(1))
        .isZero();
    memory.free(object, copied);
    assertThat(copied.arena().scope().isAlive()).isFalse();

    Held again = memory.open(object, path);
    assertThat(again.home()).isEqualTo(Home.PAGES);
    memory.free(object, again);
  }

  @Test
  void pastItsHeapItDoesTheSameAndAFailedOpenKeepsNoRoom() throws IOException {
    assertThatThrownBy(() -> memory.open(object, new byte[bytes.length]))
        .isInstanceOf(InvalidObjectException.class);
    Held first = memory.open(object, bytes);
    Held second = memory.open(object, bytes);
    assertThat(List.of(first.home(), second.home())).containsExactly(Home.HEAP, Home.NATIVE);
    memory.free(object, first);
    memory.free(object, second);
    assertThat(memory.open(object, bytes).home()).isEqualTo(Home.HEAP);
  }
}
