package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.e2e.SumEngine.Flaw;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Execution(ExecutionMode.CONCURRENT)
class EngineCheckTest {
  private static final Path SMALLEST = Path.of("../../examples/smallest-engine/engine.py");

  @Test
  void passesARightEngine() {
    Cli.Result result = check(SumEngine.command(Flaw.NONE));
    assertThat(result.out()).contains("13 passed, 0 failed");
    assertThat(result.exitCode()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "FREES_ON_CLOSE,     no-early-free",
    "FREES_IN_USE,       free-in-use",
    "READS_NEWEST_VIEW,  right-view",
    "READS_EVERY_SHARD,  shards",
    "HIDES_FAILED_FREE,  free-in-use",
    "CLAIMS_TO_HIDE,     order",
    "KEEPS_FILE_OPEN,    free-is-done",
    "KEEPS_FREED_OBJECT, free-is-done"
  })
  void namesTheRuleThatAnEngineBreaks(Flaw flaw, String rule) {
    Cli.Result result = check(SumEngine.command(flaw));
    assertThat(result.out()).contains("BROKEN " + rule, "ok     whole-view");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  @Test
  void anEngineMayNotTakeTheListsOrderForThatOfTheRows(@TempDir Path dir) throws IOException {
    String right = Files.readString(SMALLEST);
    Path wrong = Files.writeString(dir.resolve("engine.py"), right.replace("it[\"change\"]", "0"));
    assertThat(check(List.of("python3", wrong.toString())).out())
        .contains("BROKEN order", "12 passed, 1 failed");
  }

  @Test
  void givesASamplesMetadataBackInEachOpen(@TempDir Path dir) throws IOException {
    String needsIt =
        Files.readString(SMALLEST)
            .replace("\"hides\": True", "\"hides\": True, \"metadata\": {\"order\": \"change\"}")
            .replace("it[\"change\"]", "it[it[\"metadata\"][\"order\"]]");
    Path engine = Files.writeString(dir.resolve("engine.py"), needsIt);

    assertThat(check(List.of("python3", engine.toString())).out()).contains("13 passed, 0 failed");
  }

  @Test
  void saysThatACommandIsNoEngine() {
    assertThat(check(List.of("false")).out()).contains("BROKEN sample", "exited with status 1");
    assertThat(check(List.of("no-such-engine")).err()).contains("no-such-engine");
  }

  private static Cli.Result check(List<String> command) {
    return Cli.OFFLINE.run(
        Stream.concat(Stream.of("engine-check", "--"), command.stream()).toArray());
  }
}
