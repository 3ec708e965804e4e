package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The user's and the operator's commands, against a healthy cluster. */
class CommandsTest {
  private static final String PRODUCTS =
      """
      sku;Title;brand;price
      1;Oak table;Elm;12,5
      2;Oak tables;Ash;95
      3;Pine \u001b[2Jchair;Ash;
      1;Oak table;Elm;14,5
      """;

  private final Cli cli = Cli.of(Clusters.shared());

  @TempDir Path dir;

  @Test
  void importsSearchesAndRolls() throws IOException {
    assertThat(cli.ok("import", "cli", file(PRODUCTS), "--id=sku", "--batch-rows=1"))
        .startsWith("Saved 4 rows (lines 2 to 5)");
    assertThat(
            cli.ok(
                "search", "cli", "oak", "--filter=price<=95", "--sort=price:desc", "--facet=brand"))
        .containsSubsequence("2 found", "Oak tables", "14.5", "Ash    1", "Elm    1");
    assertThat(cli.ok("search", "cli", "--id=3")).contains("Pine ?[2Jchair");
    assertThat(cli.ok("search", "cli", "--all", "--limit=2", "--json").lines()).hasSize(2);

    assertThat(cli.ok("compact", "cli", "--wait")).startsWith("cli is settled");
    cli.ok("index", "cli", "Title", "--analyzer=english", "--wait");
    assertThat(cli.json("search", "cli", "table").path("total").asLong()).isEqualTo(2);
    assertThat(cli.ok("explain", "cli")).contains("Nothing holds it up");
    assertThat(cli.ok("status")).containsSubsequence("leads", "n1", "n3", "cli");
    assertThat(cli.ok("status", "cli"))
        .contains("Title:text,brand:keyword,price:double", "in sync");
  }

  @Test
  void laterFilesAddTheFieldsThatWereEmpty() throws IOException {
    String header = "id,stock,rebate,width\n";
    cli.ok("import", "cli-later", file(header + "1,4,,\n2,5,,\n"));
    cli.ok("import", "cli-later", file(header + "1,4,10,\n2,5,9.5,\n"));
    cli.ok("import", "cli-later", file(header + "1,4,10,8\n2,5,9.5,70\n"), "--replace");
    cli.ok("import", "cli-later", file(header + "1,4.5,10,8\n2,5,9.5,70\n"), "--replace");
    assertThat(cli.ok("status", "cli-later")).contains("stock:double,rebate:double,width:double");
    assertThat(cli.ok("search", "cli-later", "--filter=rebate<10", "--filter=width>9"))
        .startsWith("1 found");

    cli.ok("draft", "cli-later/copy", "--follow");
    assertThat(cli.fails("field", "cli-later/copy", "colour:keyword")).contains("began empty");
  }

  @Test
  void aFileWithABadLineSavesAndCreatesNothing() throws IOException {
    Cli.Result result =
        cli.run("import", "cli-bad", file(PRODUCTS + "4;Lamp;Elm;cheap\n"), "--id=sku");
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.err()).contains("line 6", "\"cheap\"");
    assertThat(result.out()).contains("No rows were saved");
    assertThat(cli.fails("status", "cli-bad")).contains("cli-bad");
  }

  @Test
  void aStreamIsSavedUpToItsBadLine() throws Exception {
    String good =
        IntStream.range(0, 12_000).mapToObj(n -> n + "," + n + "\n").collect(Collectors.joining());
    Path log = dir.resolve("log");
    Process run =
        Cli.process(log, "import", "cli-stream", "-", "--url=" + Clusters.shared().url())
            .redirectInput(file("id,n\n" + good + "x,y\nz,1\n").toFile())
            .start();
    assertThat(run.waitFor()).isEqualTo(1);
    assertThat(log).content().contains("line 12002: ", "Saved 12,000 rows (lines 2 to 12001)");
    Eventually.holds(() -> assertThat(cli.ok("search", "cli-stream")).startsWith("12,000 found"));
  }

  @Test
  void aPipelineBuildsAndSubmitsItsOwnSegments() throws IOException {
    cli.ok("create", "cli-own", "--field=title:text,brand:keyword,price:double", "--shards=4");
    Path store = Clusters.shared().dir().resolve("store");
    Path seal =
        file(cli.ok("segment", "build", "cli-own", file(PRODUCTS), "--id=sku", "--store=" + store));
    assertThat(cli.ok("search", "cli-own")).startsWith("0 found");

    JsonNode change = cli.json("segment", "submit", "cli-own", seal).path("change");
    assertThat(cli.json("segment", "submit", "cli-own", seal).path("change")).isEqualTo(change);
    assertThat(cli.ok("search", "cli-own", "--min-change=" + change))
        .startsWith("3 found")
        .contains("14.5");
  }

  @Test
  void saysWhatIsWrongWithACommand() throws IOException {
    assertThat(cli.fails("import", "cli-none", dir.resolve("absent.csv"))).contains("absent.csv");
    assertThat(cli.fails("import", "cli-none", file(PRODUCTS))).contains("--id", "\"sku\"");
    assertThat(cli.fails("create", "cli-none", "--field=title:blob")).contains("NAME:TYPE");
    assertThat(cli.fails("drain", "n9")).contains("n9");
    assertThat(Cli.OFFLINE.fails("serach")).contains("search");
    assertThat(Cli.OFFLINE.fails("up", "--memory=lots")).contains("256m");
    assertThat(Cli.OFFLINE.fails("up", "--port=0", "--dir=" + Clusters.shared().dir()))
        .contains("another process");
    assertThat(
            Cli.OFFLINE.fails("up", "--dir=" + dir, "--port=" + Clusters.shared().url().getPort()))
        .contains("is in use");
  }

  private Path file(String text) throws IOException {
    return Files.writeString(Files.createTempFile(dir, "rows", ""), text);
  }
}
