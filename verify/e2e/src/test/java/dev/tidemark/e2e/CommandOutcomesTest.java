package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A command does all that it was told and nothing else, and says truly how far it came. */
class CommandOutcomesTest {
  private final Cli cli = Cli.of(Clusters.shared());
  @TempDir Path dir;

  @Test
  void segmentBuildKeepsEveryLineOfAnId() throws IOException {
    Path feed =
        file(
            """
            {"id": "new", "price": 5}
            {"id": "new", "_patch": true, "stock": 3}
            {"id": "gone", "_delete": true}
            {"id": "gone", "_patch": true, "price": 7}
            {"id": "rev", "_revision": 9, "price": 9}
            {"id": "rev", "_revision": 3, "price": 3}
            """);
    cli.ok("create", "outcome-built", "--field=price:long,stock:long", "--shards=2");
    cli.ok("import", "outcome-built", file("id,price\ngone,1\n"));
    Path store = Clusters.shared().dir().resolve("store");
    Path seal = file(cli.ok("segment", "build", "outcome-built", feed, "--store=" + store));
    JsonNode change = cli.json("segment", "submit", "outcome-built", seal).path("change");

    var rows = new TreeMap<String, String>();
    for (JsonNode hit :
        cli.json("search", "outcome-built", "--min-change=" + change).path("hits")) {
      rows.put(hit.path("id").asString(), hit.path("row").toString());
    }
    assertThat(rows).hasToString("{new={\"price\":5,\"stock\":3}, rev={\"price\":9}}");
    cli.ok("drop", "outcome-built");
  }

  @ParameterizedTest
  @ValueSource(strings = {"import-20250531", "import-0123456789abcdef-20250531"})
  void aReplacementLeavesAUsersDraftAlone(String name) throws IOException {
    Path rows = file("id,price\na,1\n");
    cli.ok("import", "outcome-dated", rows, "--shards=1");
    cli.ok("draft", "outcome-dated/" + name, "--empty");

    cli.ok("import", "outcome-dated", rows, "--replace");

    assertThat(cli.run("status", "outcome-dated/" + name).exitCode()).isZero();
    cli.ok("drop", "outcome-dated");
  }

  @Test
  void aReplacementKeepsWhatIsWrittenWhileItAwaitsAStreamsFirstRow() throws Exception {
    cli.ok("import", "outcome-slow", file("id,price\na,1\n"), "--shards=1");
    Process run =
        start(dir.resolve("log"), "import", "outcome-slow", "-", "--replace", "--assume-complete");
    try (Writer in = run.outputWriter();
        TidemarkClient client = Clusters.client(Clusters.shared())) {
      Eventually.holds(() -> assertThat(client.admin().drafts("outcome-slow")).hasSize(1));
      cli.ok("import", "outcome-slow", file("id,price\na,777\n"));
      in.append("id,price\na,1\n");
    }
    assertThat(run.waitFor()).isZero();
    assertThat(cli.ok("search", "outcome-slow")).contains("777");
    cli.ok("drop", "outcome-slow");
  }

  @Test
  void anArgumentThatWasNotDecodedIsRefused() {
    assertThat(cli.fails("delete", "outcome-none", "--filter=brand=M\uFFFD\uFFFDller"))
        .contains("locale");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void outputThatCannotBeWrittenIsAFailure() throws Exception {
    Process run = Cli.process(Path.of("/dev/full"), "--version").start();
    assertThat(run.waitFor()).isEqualTo(1);
  }

  @Test
  void aStreamThatFailsBetweenBatchesSaysWhatItSaved() throws Exception {
    cli.ok("create", "outcome-feed", "--field=price:long", "--shards=1");
    Path log = dir.resolve("log");
    Process run = start(log, "import", "outcome-feed", "-");
    try (Writer in = run.outputWriter()) {
      in.append("{\"id\": \"a\", \"price\": 1}\n").flush();
      Eventually.holds(() -> assertThat(cli.ok("search", "outcome-feed")).startsWith("1 found"));
      cli.ok("drop", "outcome-feed");
      in.append("{\"id\": \"b\", \"price\": 1, \"colour\": \"red\"}\n");
    }
    assertThat(run.waitFor()).isEqualTo(1);
    assertThat(log).content().contains("Saved 1 row");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "brand<>Elm",
        "brand!=Elm",
        "brand==Elm",
        "brand=>Elm",
        "brand=<Elm",
        "brand>>Elm"
      })
  void anOperatorThatFiltersLackIsNotTakenForPartOfTheValue(String filter) throws IOException {
    cli.ok(
        "import",
        "outcome-filter",
        file("id,brand\na,3M\n"),
        "--field=brand:keyword",
        "--shards=1");
    assertThat(cli.fails("delete", "outcome-filter", "--filter=" + filter))
        .contains("is not a filter");
    cli.ok("drop", "outcome-filter");
  }

  @Test
  void synonymsCommandsThatOverlapKeepEachOthersGroups() {
    cli.ok("create", "outcome-synonyms", "--field=title:text", "--shards=1");
    try (TidemarkClient client = Clusters.client(Clusters.shared())) {
      var commands = new ArrayList<CompletableFuture<String>>();
      for (int group = 0; group < 8; group++) {
        String words = "oak%d,elm%d".formatted(group, group);
        commands.add(
            CompletableFuture.supplyAsync(
                () -> cli.ok("synonyms", "outcome-synonyms", words), Thread::startVirtualThread));
      }
      commands.forEach(CompletableFuture::join);
      assertThat(client.admin().synonyms("outcome-synonyms"))
          .as("groups that were added")
          .hasSize(8);
    } finally {
      cli.ok("drop", "outcome-synonyms");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "draft outcome-raced/next --field=size:long",
        "import outcome-raced FILE --replace --field=size:long"
      })
  void aCommandThatNamesFieldsDoesNotRemoveOneThatIsAddedMeanwhile(String command)
      throws IOException {
    Path rows = file("id,price\na,1\n");
    cli.ok("import", "outcome-raced", rows, "--shards=1");
    var added = new AtomicBoolean();
    BiPredicate<String, Http.Reply> passes =
        (_, _) -> {
          if (!added.getAndSet(true)) {
            cli.ok("field", "outcome-raced", "colour:keyword");
          }
          return true;
        };
    try (var gateway = new Gateway(new Http(Clusters.shared().url()), passes)) {
      String[] words = command.replace("FILE", rows.toString()).split(" ", -1);
      assertThat(new Cli(List.of("--url=" + gateway.url())).fails((Object[]) words))
          .contains("have changed since they were read");
    } finally {
      cli.ok("drop", "outcome-raced");
    }
  }

  @Test
  void anImportWhosePatchesAllMissSaysWhatElseItSaved() throws IOException {
    cli.ok("import", "outcome-missed", file("id,price\na,1\n"), "--shards=1");

    Cli.Result run =
        cli.run("import", "outcome-missed", file("id,price,_delete\na,,true\nb,2,\n"), "--patch");

    cli.ok("drop", "outcome-missed");
    assertThat(run.out()).contains("saved 1 rows or deletes", "1 were ignored");
    assertThat(run.exitCode()).isEqualTo(1);
  }

  private static Process start(Path log, String... words) throws IOException {
    ProcessBuilder command = Cli.process(log, (Object[]) words);
    command.command().add("--url=" + Clusters.shared().url());
    return command.start();
  }

  private Path file(String text) throws IOException {
    return Files.writeString(Files.createTempFile(dir, "rows", ""), text);
  }
}
