package dev.tidemark.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.Sort;
import dev.tidemark.known.KnownBug;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files that a running node has loaded go bad. */
@Timeout(120)
class DamagedFilesTest {
  private static final int ROWS = 100;

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyAreLoadedAgain(boolean cutShort) throws Exception {
    try (var rig = new Rig(dir)) {
      rig.start("n1");
      StoredObject rows = rig.sealLarge(0, ROWS).pieces().getFirst().content().rows();
      rig.serve(List.of(new Copy("n1", ShardSet.all(2))));
      var search = SearchRequest.builder().sort(List.of(Sort.desc("price"))).limit(1);
      byte[] right = rig.post("n1", search).get().body();
      Path file = fileOf(rows);

      try (var bytes = new RandomAccessFile(file.toFile(), "rw")) {
        if (cutShort) {
          bytes.setLength(0);
        } else {
          bytes.seek(rows.length() / 2);
          bytes.writeLong(-1);
        }
      }
      Path events = dir.resolve("n1.events");
      rig.await(() -> loads(events) > 2);
      rig.awaitHolding("n1", held -> !held.ready().isEmpty());

      assertThat(file).hasBinaryContent(rig.store.read(rows));
      HttpResponse<byte[]> reply;
      do {
        reply = rig.post("n1", search).get();
      } while (reply.statusCode() != 200);
      assertThat(reply.body()).isEqualTo(right);
    }
  }

  @Test
  void aSearchThatAWriteIsMadeOfTakesNothingFromThem() throws Exception {
    try (var rig = new Rig(dir)) {
      serveWithADamagedId(rig);

      assertThat(rig.searchVerified("n1", ids()).get().json())
          .asString(UTF_8)
          .contains("r042")
          .doesNotContain("r04!");
    }
  }

  @Test
  @KnownBug(id = "DISK-2", fails = "the ids", race = true)
  void noOtherSearchAnswersFromThem() throws Exception {
    try (var rig = new Rig(dir)) {
      serveWithADamagedId(rig);

      assertThat(new String(rig.post("n1", ids()).get().body(), UTF_8))
          .as("the ids")
          .doesNotContain("r04!");
    }
  }

  private static SearchRequest.Builder ids() {
    return SearchRequest.builder().select(List.of()).limit(ROWS).timeoutMs(30_000);
  }

  /** Only n1's file is damaged. */
  private void serveWithADamagedId(Rig rig) throws IOException {
    rig.start("n1", "n2");
    StoredObject rows = rig.sealLarge(0, ROWS).pieces().getFirst().content().rows();
    rig.serve(List.of(new Copy("n1", ShardSet.all(2)), new Copy("n2", ShardSet.all(2))));
    int at = new String(rig.store.read(rows), ISO_8859_1).indexOf("r042");
    assertThat(at).isPositive();
    try (var bytes = new RandomAccessFile(fileOf(rows).toFile(), "rw")) {
      bytes.seek(at);
      bytes.writeBytes("r04!");
    }
  }

  private static long loads(Path events) {
    try (Stream<String> lines = Files.lines(events)) {
      return lines.filter(line -> line.contains("LOADED")).count();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private Path fileOf(StoredObject object) throws IOException {
    try (Stream<Path> files = Files.list(dir.resolve("n1/cache"))) {
      return files
          .filter(it -> it.toString().endsWith("." + object.length()))
          .findAny()
          .orElseThrow();
    }
  }
}
