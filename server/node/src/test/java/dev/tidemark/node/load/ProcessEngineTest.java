package dev.tidemark.node.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.api.RawJson;
import dev.tidemark.engine.process.SupervisedEngine;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessEngineTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final CollectionSpec SPEC =
      new CollectionSpec("shop", 1, 1, 1, List.of(), Map.of()).withEngine("e").withSettings(1);

  /** The query "boom" ends it, and a load lasts until the file "go" exists. */
  private static final String ENGINE =
      """
      cd "$0"
      reply() { echo "{\\"jsonrpc\\":\\"2.0\\",\\"id\\":$1,\\"result\\":6}"; }
      while read -r line; do
        id=${line#*'"id":'}; id=${id%%,*}
        case $line in
          *'"boom"'*) exit 5 ;;
          *'"load"'*) touch loading
            (while kill -0 $$ && ! [ -e go ]; do sleep 0.05; done; kill -0 $$ && reply $id) & ;;
          *) reply $id ;;
        esac
      done
      """;

  @TempDir Path dir;

  @Test
  void aSoundFileIsNotRefusedForTheCrashesOfAQuery() throws Exception {
    List<String> command = List.of("/bin/sh", "-c", ENGINE, dir.toString());
    try (var engine =
        new ProcessEngine(new SupervisedEngine.Settings("e", command, 1L << 30, PATIENCE))) {
      FutureTask<?> first = load(engine);
      assertThat(ask(engine, "boom")).failsWithin(PATIENCE);
      assertThat(first).failsWithin(PATIENCE);
      await().atMost(PATIENCE).ignoreExceptions().until(() -> ask(engine, "sum").get() != null);

      FutureTask<?> second = load(engine);
      assertThat(ask(engine, "boom")).failsWithin(PATIENCE);
      Files.createFile(dir.resolve("go"));
      assertThat(second).succeedsWithin(PATIENCE);
    }
  }

  /** Returns once the engine has the call. */
  private FutureTask<?> load(ProcessEngine engine) throws IOException {
    byte[] bytes = {1};
    Path file = Files.write(dir.resolve("rows"), bytes);
    int crc = StoredObject.checksum(ByteBuffer.wrap(bytes));
    var object = new StoredObject("1/0-f", 0, 1, crc, null, 1);
    var task = new FutureTask<>(() -> engine.load(SPEC, object, file, () -> {}));
    Thread.startVirtualThread(task);
    await().atMost(PATIENCE).until(() -> Files.deleteIfExists(dir.resolve("loading")));
    return task;
  }

  private static CompletableFuture<RawJson> ask(ProcessEngine engine, String query) {
    return engine.merge(SPEC, new RawJson(('"' + query + '"').getBytes(UTF_8)), List.of(), 200);
  }
}
