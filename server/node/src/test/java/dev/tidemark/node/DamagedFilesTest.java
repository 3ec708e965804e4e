package dev.tidemark.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.api.Hit;
import dev.tidemark.api.Json;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.Version;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The files that a running node has loaded go bad. Where the store loses them too, no reload can
 * hide a search that reads the disk: it would be wrong or refused.
 */
@Timeout(120)
class DamagedFilesTest {
  private static final int ROWS = 100;
  private static final List<String> IDS =
      IntStream.range(0, ROWS).mapToObj("r%03d"::formatted).toList();
  private static final Copy FIRST = new Copy("n1", ShardSet.all(2));

  enum Damage {
    ONE_ID,
    ZEROS,
    CUT_SHORT,
    DELETED
  }

  @TempDir Path dir;
  private Rig rig;
  private Version version;
  private StoredObject rows;

  @BeforeEach
  void seal() throws IOException {
    rig = new Rig(dir);
    rig.parkPinsAtOnce("n1");
    rig.start("n1");
    version = rig.sealLarge(0, ROWS);
    rows = version.pieces().getFirst().content().rows();
  }

  @AfterEach
  void stop() throws IOException {
    rig.close();
  }

  @ParameterizedTest
  @EnumSource
  void noAnswerChanges(Damage damage) throws Exception {
    rig.serve(List.of(FIRST));
    rig.store.delete(List.of(rows.file()));
    damageFiles(damage);

    assertThat(idsOf(search("n1", oak().limit(ROWS)))).containsExactlyInAnyOrderElementsOf(IDS);
  }

  @Test
  void norDoesOneFromRowsThatTheNodeHasPatched() throws Exception {
    rig.seal(
        IDS.stream()
            .map("{\"id\":\"%s\",\"_patch\":true,\"price\":7}"::formatted)
            .collect(joining("\n")));
    rig.serve(List.of(FIRST));
    rig.store.delete(List.of(rows.file()));
    damageFiles(Damage.ZEROS);

    assertThat(search("n1", oak().limit(ROWS).select(List.of("price"))).hits())
        .hasSize(ROWS)
        .allSatisfy(hit -> assertThat(hit.row()).hasToString("{\"price\":7}"));
  }

  @Test
  void theStoreGetsBackWhatItHasLostFromTheNodesMemory() throws Exception {
    rig.serve(List.of(FIRST));
    byte[] right = rig.store.read(rows);
    rig.store.delete(List.of(rows.file()));
    damageFiles(Damage.ONE_ID);

    rig.restore("n1", List.of(rows));
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .untilAsserted(() -> assertThat(rig.store.read(rows)).isEqualTo(right));
  }

  @ParameterizedTest
  @EnumSource
  void aPinnedPageFetchesThemAgain(Damage damage) throws Exception {
    rig.serve(List.of(FIRST));
    SearchRequest.Builder pinned = oak().pin(true).limit(40);
    SearchResponse page = search("n1", pinned);
    rig.forgetSegments();
    Version next = rig.seal(0, 2);
    rig.serve(List.of(FIRST), version);
    rig.awaitHolding("n1", held -> held.pins().isEmpty());
    rig.serve(List.of(FIRST));
    rig.await(
        () -> rig.memory("n1").residentBytes() <= next.pieces().getFirst().content().charge());
    damageFiles(damage);

    var ids = new ArrayList<>(idsOf(page));
    while (page.cursor() != null) {
      page = search("n1", pinned.cursor(page.cursor()));
      ids.addAll(idsOf(page));
    }
    assertThat(ids).containsExactlyInAnyOrderElementsOf(IDS);
  }

  private static SearchRequest.Builder oak() {
    return SearchRequest.builder().text("oak").select(List.of()).timeoutMs(30_000);
  }

  private SearchResponse search(String node, SearchRequest.Builder search) throws Exception {
    HttpResponse<byte[]> reply = rig.post(node, search).get();
    assertThat(reply.statusCode()).as(new String(reply.body(), ISO_8859_1)).isEqualTo(200);
    return Json.REPLIES.readValue(reply.body(), SearchResponse.class);
  }

  private static List<String> idsOf(SearchResponse answer) {
    return answer.hits().stream().map(Hit::id).toList();
  }

  /** Changes them in place, as a mapping would show. */
  private void damageFiles(Damage damage) throws IOException {
    List<Path> large;
    try (Stream<Path> files = Files.list(dir.resolve("n1/cache"))) {
      large = files.filter(it -> it.toFile().length() > StoredObject.SMALL_BYTES).toList();
    }
    assertThat(large).anyMatch(it -> it.toString().endsWith("." + rows.length()));
    for (Path path : large) {
      int id = Files.readString(path, ISO_8859_1).indexOf("r042");
      try (var file = new RandomAccessFile(path.toFile(), "rw")) {
        switch (damage) {
          case ONE_ID -> {
            file.seek(id < 0 ? file.length() / 2 : id);
            file.writeBytes("r04!");
          }
          case ZEROS -> file.write(new byte[(int) file.length()]);
          case CUT_SHORT -> file.setLength(0);
          case DELETED -> Files.delete(path);
        }
      }
    }
  }
}
