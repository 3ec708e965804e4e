package dev.tidemark.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.store.LostObjectException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.StoreConditions;
import dev.tidemark.store.cache.ObjectCache;
import dev.tidemark.wire.RecentObjects;
import dev.tidemark.wire.Wire;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs beside a large segment, nearly all of which is one column that few of them need. */
class PartsOfObjectsTest {
  private static final BuildRules RULES =
      new BuildRules(
          CreateRequest.of(
                  1,
                  1,
                  List.of(Field.of("notes", FieldType.KEYWORD), Field.of("title", FieldType.TEXT)))
              .toSpec("c"),
          1,
          64 << 20,
          0);
  private static final String DELETE = "{'id':'r500','_delete':true}";
  private static final String PATCH = "{'id':'r500','_patch':true,'title':'elm'}";

  @TempDir Path storeDir;
  @TempDir Path dir;
  @AutoClose private ObjectStore store;
  @AutoClose private ChangeBuilder builder;
  private Path disk;
  private Piece large;
  private Path file;
  private byte[] bytes;
  private long lastId;

  @BeforeEach
  void build() throws IOException {
    store = ObjectStore.open(storeDir.toString());
    disk = dir.resolve("disk");
    builder =
        new ChangeBuilder(
            store,
            new FileNames(() -> Wire.NO_CLUSTER),
            new ObjectCache(disk, store),
            0,
            new RecentObjects(0),
            rules -> rules);
    store(1_500, 1);
  }

  private void store(int count, int wordsOfFirst) throws IOException {
    String rows =
        IntStream.range(0, count)
            .mapToObj(
                n ->
                    "{'id':'r%d','title':'%s%d','notes':'%d%s'}\n"
                        .formatted(
                            n, "oak ".repeat(n == 0 ? wordsOfFirst : 1), n, n, "x".repeat(4_000)))
            .collect(Collectors.joining());
    large = piece(compact(seal(rows), List.of()), Segment.Origin.COMPACT);
    file = storeDir.resolve(large.content().rows().file());
    bytes = Files.readAllBytes(file);
  }

  @Test
  void aRebuildAndALookUpOfIdsReadNoOtherField() throws IOException {
    damage(200_000, bytes.length - 200_000);
    assertRebuilds();
    assertThat(compact(seal(DELETE), List.of(large)).deleteCount()).isOne();
  }

  /** This worker's disk keeps nothing from one job to the next. */
  @ParameterizedTest
  @ValueSource(strings = {"usual", "without checksums", "short", "with a long row"})
  void onlyTheFirstJobOfAPublishReadsTheFieldsThatNoPatchTests(String object) throws IOException {
    switch (object) {
      case "without checksums" -> {
        bytes = objectAlone();
        Files.write(file, bytes);
      }
      case "short" -> store(750, 1);
      case "with a long row" -> store(1_500, 20_000);
      default -> {}
    }
    assertThat(carry(PATCH)).hasSize(1);
    assertThat(disk).isEmptyDirectory();
    damage(200_000, bytes.length - 200_000);

    assertThat(carry(PATCH.replace("500", "700"))).hasSize(1);
    assertThat(carry(PATCH.replace("500", "absent"))).isEmpty();
  }

  /** Its bound is its own length, and not that of the rows around it. */
  @Test
  void aPatchOf060ThatTakesALongRowPastTheLimitIsIgnoredByEveryJob() throws IOException {
    store(1_500, 260_000);
    String patch = "{'id':'r0','_patch':true,'notes':['%s','%s','%s']}";
    String tooLong = patch.formatted("a".repeat(4_096), "b".repeat(4_096), "c".repeat(4_096));
    BuildRules earlier = RULES.withUnlimitedRows(false);

    assertThat(carry(earlier, tooLong)).isEmpty();
    assertThat(carry(earlier, tooLong)).isEmpty();
    assertThat(carry(earlier, patch.formatted("a", "b", "c"))).hasSize(1);
    assertThat(carry(tooLong)).as("the same patch, saved today").hasSize(1);
  }

  private List<Content> carry(String line) throws IOException {
    return carry(RULES, line);
  }

  private List<Content> carry(BuildRules sealedBy, String line) throws IOException {
    var carry = new Job.Carry(Job.Carry.Kind.OUTCOMES, 99, large.id(), 0, List.of(large));
    var job = new Job.Convert(RULES, RULES.spec(), seal(sealedBy, line), false, true, carry, true);
    return builder.convert(job, BuildMemory.alone()).outputs();
  }

  @Test
  void damageInAPartThatIsReadIsTheLossOfTheObjectUntilItIsPutBack() throws IOException {
    List<Piece> patch = seal(PATCH);
    int settled = compact(patch, List.of(large)).rows().crc32c();
    damage(1_000_000, 1_000_001);
    assertThatThrownBy(() -> compact(patch, List.of(large)))
        .isInstanceOfSatisfying(
            LostObjectException.class,
            lost -> assertThat(lost.object()).isEqualTo(large.content().rows()));

    store.restore(large.content().rows(), Files.write(dir.resolve("copy"), objectAlone()));
    assertThat(compact(patch, List.of(large)).rows().crc32c()).isEqualTo(settled);
  }

  @Test
  void anObjectWhoseBlocksChecksumsAreBadOrMissingIsReadWhole() throws IOException {
    damage(bytes.length - 8, bytes.length - 4);
    assertRebuilds();
    Files.write(file, objectAlone());
    assertRebuilds();
  }

  @Test
  void rangesThatAreDamagedOnTheWayAreNeverUsed() throws IOException {
    store.setConditions(StoreConditions.parse("corrupt=0.2,truncate=0.1"));
    for (int done = 0, attempt = 0; done < 10; attempt++) {
      try {
        assertRebuilds();
        done++;
      } catch (IOException e) {
        assertThat(e).isNotInstanceOf(LostObjectException.class);
        assertThat(attempt).isLessThan(100);
      }
    }
    assertThat(disk).isEmptyDirectory();
  }

  @Test
  void aDiskThatFailsCostsOnlyTheAttempt() throws IOException {
    Files.delete(disk);
    Files.createFile(disk); // A folder that is only missing would be made again.

    assertThatThrownBy(() -> compact(List.of(large), List.of()))
        .isInstanceOf(IOException.class)
        .isNotInstanceOf(LostObjectException.class);
    Files.delete(disk);
    Files.createDirectories(disk);
    assertThat(compact(List.of(large), List.of()).rows().crc32c())
        .isEqualTo(large.content().rows().crc32c());
    assertThat(disk).isEmptyDirectory();
  }

  private byte[] objectAlone() {
    return Arrays.copyOf(bytes, (int) large.content().rows().length());
  }

  private void damage(int from, int to) throws IOException {
    byte[] damaged = bytes.clone();
    for (int at = from; at < to; at++) {
      damaged[at] ^= 1;
    }
    Files.write(file, damaged);
  }

  private void assertRebuilds() throws IOException {
    assertThat(builder.index(RULES, large.content(), "title").object().crc32c())
        .isEqualTo(large.content().indexes().getFirst().object().crc32c());
  }

  private List<Piece> seal(String lines) throws IOException {
    return seal(RULES, lines);
  }

  private List<Piece> seal(BuildRules rules, String lines) throws IOException {
    return builder.seal(rules, lines.replace('\'', '"').getBytes(UTF_8)).segments().stream()
        .map(content -> piece(content, Segment.Origin.SEAL))
        .toList();
  }

  private Content compact(List<Piece> inputs, List<Piece> context) throws IOException {
    Change.Compact change =
        builder.compact(
            new Job.Compact(
                RULES, inputs, context, List.of(RULES.spec().allShards()), false, false),
            BuildMemory.alone());
    assertThat(change.outputs()).hasSize(1);
    return change.outputs().getFirst();
  }

  private Piece piece(Content content, Segment.Origin origin) {
    return Piece.whole(new Segment(++lastId, lastId, origin, content));
  }
}
