package dev.tidemark.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** An import erases no field that its input leaves out, unless it is told to. */
class ImportErasureTest {
  private static final AtomicInteger NAMES = new AtomicInteger();
  private static final String TITLES = "id,title\nbare,Ash\nstocked,Elm\n";

  private final Cli cli = Cli.of(Clusters.shared());
  private final String shop = "erasure-" + NAMES.incrementAndGet();

  @TempDir Path dir;

  @BeforeEach
  void fill() throws IOException {
    cli.ok("create", shop, "--field=title:text,stock:long,body:text,look:vector:2", "--shards=1");
    cli.ok("import", shop, file("id,title,stock\nbare,Oak,\nstocked,Oak,0\n"));
  }

  @Test
  void everyWayOfReplacingTheRowIsRefusedBeforeAnythingIsSaved() throws IOException {
    String draft = shop + "/nightly";
    cli.ok("draft", draft, "--empty");
    Path titles = file(TITLES);
    Object[][] commands = {
      {"import", shop, titles},
      {"import", shop, titles, "--replace"},
      {"import", shop, titles, "--dry-run"},
      {"import", shop, titles, "--clear=body"},
      {"import", draft, titles},
      {"import", shop, file("id,title,stock\nstocked,Elm,4\n"), "--ignore=stock"},
      {"import", shop, file("{\"id\":\"bare\",\"_patch\":true,\"stock\":1}{\"id\":\"stocked\"}")},
      {"import", shop, file("<a><b><id>bare</id></b><b><id>stocked</id></b></a>"), "--clear=title"}
    };

    for (Object[] command : commands) {
      assertThat(cli.fails(command)).containsPattern("--patch.*--clear stock");
    }
    assertThat(row("bare")).hasToString("{\"title\":\"Oak\"}");
    assertThat(row("stocked")).hasToString("{\"title\":\"Oak\",\"stock\":0}");
  }

  @Test
  void bothWaysOnDoWhatTheRefusalSays() throws IOException {
    cli.ok("import", shop, file(TITLES), "--patch");
    assertThat(row("stocked")).hasToString("{\"title\":\"Elm\",\"stock\":0}");

    cli.ok("import", shop, file(TITLES), "--replace", "--clear=stock");
    assertThat(row("stocked")).hasToString("{\"title\":\"Elm\"}");
  }

  @Test
  void whatErasesNothingOrIsMeantNeedsNoFlag() throws IOException {
    cli.ok("import", shop, file("id,title\nbare,Ash\nnew,Elm\n"));
    cli.ok("import", shop, file("id,title,_patch\nstocked,Elm,true\nnew,Fir,\n"));
    assertThat(row("stocked").has("stock")).isTrue();

    cli.ok("import", shop, file("id,title,stock\nstocked,Elm,\n"));
    assertThat(row("stocked").has("stock")).isFalse();
    cli.ok("import", shop, file("id,_delete\nstocked,true\n"));
    assertThat(row("stocked").isMissingNode()).isTrue();
  }

  @Test
  void vectorsAndMoreTextThanAPageHoldsAreSeenToo() throws IOException {
    String row = "{\"id\":\"p%d\",\"look\":[1,2],\"body\":\"" + "oak ".repeat(230_000) + "\"}\n";
    cli.ok("import", shop, file(lines(10, row)));

    assertThat(cli.fails("import", shop, file("id\n" + lines(10, "p%d\n"))))
        .contains("line 2: ", "\"p0\"", "--clear body,look");
    cli.ok("drop", shop, "--yes");
  }

  @Test
  void aStreamIsSavedUpToTheRowThatWouldErase() throws Exception {
    Path log = dir.resolve("log");
    Process run =
        Cli.process(log, "import", shop, "-", "--url=" + Clusters.shared().url())
            .redirectInput(
                file("id,title\n" + lines(10_500, "p%d,Ash\n") + "stocked,Elm\nz,Fir\n").toFile())
            .start();

    assertThat(run.waitFor()).isEqualTo(1);
    assertThat(log).content().contains("line 10502: ", "--clear stock", "Saved 10,500 rows");
    assertThat(row("stocked").has("stock")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-new"})
  void aStreamKeepsAFieldThatIsAddedWhileItRuns(String suffix) throws Exception {
    String name = shop + suffix;
    String line = "{\"id\":\"late\",\"title\":\"Yew\",\"stock\":1,\"body\":\"x\",\"look\":[1,0]}\n";
    Path log = dir.resolve("log");
    Process run = Cli.process(log, "import", name, "-", "--url=" + Clusters.shared().url()).start();
    try (var feed = run.outputWriter()) {
      feed.write(line);
      feed.flush();
      while (!cli.run("search", name, "--id=late").out().contains("Yew")) {
        assertThat(run.waitFor(Duration.ofMillis(100))).isFalse();
      }
      cli.ok("import", name, file("id,shelf\nlate,top\n"), "--patch", "--field=shelf:keyword");
      feed.write(line);
    }

    assertThat(run.waitFor()).isEqualTo(1);
    assertThat(log).content().contains("--clear shelf");
    assertThat(cli.json("search", name, "--id=late").at("/hits/0/row").has("shelf")).isTrue();
  }

  @Test
  void oneJsonRowWithTheFieldDoesNotLetAllOthersEraseIt() throws IOException {
    String titles =
        lines(50, "{\"id\":\"p%d\",\"title\":\"Ash\"}\n")
            + "{\"id\":\"stocked\",\"title\":\"Elm\"}\n";
    cli.fails("import", shop, file(titles + "{\"id\":\"new\",\"stock\":1}\n"));

    assertThat(row("stocked").has("stock")).as("the stock is kept").isTrue();
  }

  @Test
  void norDoManyNewRowsOrAFewKnownOnes() throws IOException {
    cli.ok("import", shop, file("id,stock\n" + lines(5, "p%d,3\n")));
    String titles = lines(5, "{\"id\":\"p%d\",\"title\":\"Ash\"}\n");
    String known = "{\"id\":\"stocked\",\"title\":\"Elm\",\"stock\":1}\n";
    String xml = lines(5, "<b><id>p%d</id><title>Ash</title></b>");

    for (String text :
        List.of(
            lines(1_500, "{\"id\":\"new%d\",\"stock\":1}\n") + titles,
            known + titles,
            titles + known.repeat(9),
            "<a>" + xml + "<b><id>new</id><stock>1</stock></b></a>")) {
      assertThat(cli.fails("import", shop, file(text))).contains("\"p0\"", "--clear stock");
    }
    assertThat(row("p0")).hasToString("{\"stock\":3}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--clear=stock", "--clear=*"})
  void norDoAllTheOtherRows(String flag) throws IOException {
    String others = lines(1_100, "{\"id\":\"p%d\",\"stock\":1}\n");
    cli.ok("import", shop, file(others));
    Path rows = file(others + "{\"id\":\"stocked\",\"title\":\"Elm\"}\n");

    assertThat(cli.fails("import", shop, rows)).contains("line 1101: ", "--clear stock");
    assertThat(row("stocked")).hasToString("{\"title\":\"Oak\",\"stock\":0}");
    cli.ok("import", shop, rows, flag);
    assertThat(row("stocked")).hasToString("{\"title\":\"Elm\"}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"bare", "new"})
  void aFirstValueThatArrivesAfterTheLookUpIsKept(String id) throws IOException {
    importBehind(file("id,stock\n" + id + ",7\n"), file("id,title\n" + id + ",Ash\n"));

    assertThat(row(id).path("stock").asInt(0)).isEqualTo(7);
    assertThat(row(id).path("title").asString()).isEqualTo("Ash");
  }

  @Test
  void soIsOneWhoseFieldIsAddedWhileTheBatchIsUnderWay() throws IOException {
    importBehind(
        file("id,shelf\nbare,top\n"),
        file("id,title,stock,body,look\nbare,Ash,,,\n"),
        "--field=shelf:keyword");

    assertThat(row("bare").has("shelf")).as("the new field").isTrue();
  }

  @Test
  void soIsOneInACollectionThatTheFileCreates() throws IOException {
    cli.ok("drop", shop, "--yes");
    importBehind(
        file("id,stock\nbare,7\n"),
        file("{\"id\":\"bare\",\"title\":\"Ash\"}\n{\"id\":\"other\",\"stock\":1}\n"));

    assertThat(row("bare").path("stock").asInt(0)).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(strings = {"bare", "other"})
  void soIsOneThatComesBeforeTheDraftOfAFirstReplacement(String id) throws IOException {
    cli.ok("drop", shop, "--yes");
    Path feed = file("id,stock\n%s,7\n".formatted(id));
    Consumer<String> arrives =
        request -> {
          if (request.endsWith("/drafts")) {
            cli.ok("import", shop, feed, "--upsert");
          }
        };
    try (var gateway = new Gateway(new Http(Clusters.shared().url()), arrives, (_, _) -> true)) {
      String url = "--url=" + gateway.url();
      assertThat(
              Cli.OFFLINE.fails(
                  "import",
                  shop,
                  file(TITLES),
                  "--replace",
                  "--field=stock:long",
                  "--timeout=60",
                  url))
          .contains("another feed", "--upsert");
    }

    assertThat(row(id)).hasToString("{\"stock\":7}");
  }

  @Test
  void soIsOneOfARepeatedIdWhoseFieldOnlyOtherIdsName() throws IOException {
    importBehind(
        file("id,stock\nbare,7\n"),
        file(
            "{\"id\":\"other\",\"stock\":1}\n"
                + "{\"id\":\"bare\",\"title\":\"Ash\"}\n".repeat(2)));

    assertThat(row("bare")).hasToString("{\"title\":\"Ash\",\"stock\":7}");
  }

  @Test
  void soIsOneThatAnotherFeedWritesToTheSameDraft() throws IOException {
    String draft = shop + "/nightly";
    cli.ok("draft", draft);
    importBehind(draft, file("id,stock\nbare,7\n"), file("id,title\nbare,Ash\n"));
    cli.ok("publish", draft);

    assertThat(row("bare")).hasToString("{\"title\":\"Ash\",\"stock\":7}");
  }

  @Test
  void anUpsertThatAPublishWouldMakeAWholeRowIsRefused() throws IOException {
    String draft = shop + "/nightly";
    cli.ok("draft", draft, "--empty");
    Object[][] inputs = {
      {file(TITLES), "--upsert"},
      {file("id,title,stock\nbare,Ash,1\nstocked,Elm,\n"), "--upsert"},
      {file("id,title,_upsert\nbare,Ash,true\nstocked,Elm,true\n"), "--id=id"}
    };

    for (Object[] input : inputs) {
      assertThat(cli.fails("import", shop, input[0], input[1], "--replace"))
          .contains("in place of --replace", "--clear stock");
      assertThat(cli.fails("import", draft, input[0], input[1]))
          .contains("without --empty", "--clear stock");
    }
    assertThat(row("stocked")).hasToString("{\"title\":\"Oak\",\"stock\":0}");

    cli.ok("import", shop, file(TITLES), "--replace", "--upsert", "--clear=stock");
    assertThat(row("stocked")).hasToString("{\"title\":\"Elm\"}");
  }

  @Test
  void anUpsertOfARowThatTheDraftHasKeepsItsValues() throws IOException {
    String draft = shop + "/nightly";
    cli.ok("draft", draft);
    cli.ok("import", draft, file(TITLES), "--upsert");
    cli.ok("publish", draft);

    assertThat(row("stocked")).hasToString("{\"title\":\"Elm\",\"stock\":0}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"stock\":1", "\"_delete\":true"})
  void aLineThatItsRevisionMakesVoidLetsNoOtherErase(String stale) throws IOException {
    cli.ok("import", shop, file("id,stock,_revision\nstocked,7,5\n"), "--patch");
    Path rows =
        file(
            "{\"id\":\"stocked\",\"_revision\":1,%s}\n".formatted(stale)
                + "{\"id\":\"stocked\",\"_revision\":9,\"title\":\"Elm\"}\n");

    assertThat(cli.fails("import", shop, rows, "--clear=title")).contains("--clear stock");
    assertThat(row("stocked")).hasToString("{\"title\":\"Oak\",\"stock\":7}");
  }

  @Test
  void aFileWhoseLaterRevisionsGainFieldsCanBeImportedAgain() throws IOException {
    Path rows =
        file(
            """
            {"id":"new","_revision":1}
            {"id":"new","_revision":2,"stock":5}
            {"id":"new","_revision":3,"_patch":true,"title":"Ash"}
            """);
    cli.ok("import", shop, rows);
    cli.ok("import", shop, rows);

    assertThat(row("new").path("stock").asInt(0)).isEqualTo(5);
    assertThat(row("new").path("title").asString()).isEqualTo("Ash");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void aLineThatTheFileItselfMakesVoidLetsNoOtherErase(int revision) throws IOException {
    String rows =
        """
        {"id":"stocked","_revision":1,"title":"Elm"}
        {"id":"stocked","_revision":5,"_patch":true,"title":"Ash"}
        {"id":"stocked","_revision":%d,"_patch":true,"stock":5}
        """
            .formatted(revision);

    assertThat(cli.fails("import", shop, file(rows))).contains("line 1: ", "--clear stock");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--dry-run", "--batch-rows=1"})
  void aRowThatIsTooLongAsAnUpsertIsRefusedBeforeAnyIsSaved(String flag) throws IOException {
    String body = "x".repeat(Limits.MAX_ROW_BYTES - 30);
    Path rows = file("{\"id\":\"new\"}\n{\"id\":\"b\",\"body\":\"" + body + "\"}\n");

    assertThat(cli.fails("import", shop, rows, flag)).contains("line 2: as an upsert");
    assertThat(row("new").isMissingNode()).isTrue();
  }

  @Test
  void aFileMayRepeatMoreIdsThanAStreamRemembers() throws Exception {
    Path rows =
        file(lines(50_000, "{\"id\":\"p%d\",\"stock\":5}\n") + lines(50_000, "{\"id\":\"p%d\"}\n"));
    Path log = dir.resolve("log");
    ProcessBuilder command =
        Cli.process(
            log, "import", shop, rows, "--batch-rows=2000", "--url=" + Clusters.shared().url());
    command.environment().put("JAVA_TOOL_OPTIONS", "-Xmx96m");

    assertThat(command.start().waitFor()).as(Files.readString(log)).isZero();
    assertThat(row("p0")).hasToString("{}");
    cli.ok("drop", shop, "--yes");
  }

  @Test
  void aLookUpOutlastsTheTimeoutOfOneSearch() throws IOException {
    var met = new CompletableFuture<Void>();
    var outage = met.thenRunAsync(() -> {}, CompletableFuture.delayedExecutor(7, TimeUnit.SECONDS));
    Consumer<String> arrives =
        request -> {
          if (request.endsWith("/search")) {
            met.complete(null);
          }
        };
    try (var gateway =
        new Gateway(
            new Http(Clusters.shared().url()),
            arrives,
            (_, _) -> !met.isDone() || outage.isDone())) {
      Cli.OFFLINE.ok(
          "import", shop, file("id,title\nbare,Ash\n"), "--timeout=120", "--url=" + gateway.url());
    }

    assertThat(row("bare")).hasToString("{\"title\":\"Ash\"}");
  }

  @Test
  void clearMatchesAFieldAsAColumnDoes() throws IOException {
    assertThat(cli.fails("import", shop, file(TITLES), "--clear=stok"))
        .contains("--clear stok names no");

    cli.ok("import", shop, file(TITLES), "--clear=Stock");
    assertThat(row("stocked")).hasToString("{\"title\":\"Elm\"}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"<stock/>", "<stock> </stock>", "<stock><![CDATA[]]></stock>"})
  void anEmptyElementErasesItsField(String stock) throws IOException {
    String item = "<item><id>%s</id><title>Elm</title>" + stock + "</item>";
    cli.ok(
        "import", shop, file("<a>" + item.formatted("bare") + item.formatted("stocked") + "</a>"));

    assertThat(row("stocked")).hasToString("{\"title\":\"Elm\"}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--clear=discount", "--id=id"})
  void aStreamEndsAValueWhoseFieldItAddedInTheSameBatch(String flag) throws Exception {
    cli.ok("drop", shop, "--yes");
    Path rows =
        file(
            "{\"id\":\"first\",\"note\":1}\n"
                + lines(11_200, "{\"id\":\"p%d\"}\n")
                + "{\"id\":\"sale\",\"discount\":5}\n{\"id\":\"sale\"}\n");
    Process run =
        Cli.process(
                dir.resolve("log"), "import", shop, "-", flag, "--url=" + Clusters.shared().url())
            .redirectInput(rows.toFile())
            .start();

    assertThat(run.waitFor()).isZero();
    assertThat(row("sale")).hasToString("{}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastLineOfAnIdStillReplacesTheInputsEarlierOnes(boolean piped) throws Exception {
    Path rows = file("{\"id\":\"new\",\"stock\":1}\n{\"id\":\"new\",\"title\":\"Ash\"}\n");
    Process run =
        Cli.process(
                dir.resolve("log"),
                "import",
                shop,
                piped ? "-" : rows,
                "--url=" + Clusters.shared().url())
            .redirectInput(rows.toFile())
            .start();

    assertThat(run.waitFor()).isZero();
    assertThat(row("new")).hasToString("{\"title\":\"Ash\"}");
  }

  @Test
  void aFileThatRepeatsAnIdCanBeImportedAgain() throws IOException {
    Path rows = file("{\"id\":\"new\",\"title\":\"Ash\"}\n{\"id\":\"new\",\"stock\":1}\n");
    cli.ok("import", shop, rows);
    cli.ok("import", shop, rows);

    assertThat(row("new")).hasToString("{\"stock\":1}");
    assertThat(
            cli.fails(
                "import",
                shop,
                file("{\"id\":\"new\"}\n".repeat(2) + "{\"id\":\"bare\",\"stock\":1}\n".repeat(2))))
        .contains("line 1: ", "--clear stock");
  }

  @Test
  void aRowThatTheFileDeletesCanComeBackWithFewerFields() throws IOException {
    cli.ok("import", shop, file("id,title,_delete\nstocked,,true\nstocked,Elm,\n"));

    assertThat(row("stocked")).hasToString("{\"title\":\"Elm\"}");
  }

  @Test
  void aStreamReplacesItsOwnRowLongAfterThatWasSaved() throws Exception {
    Path rows =
        file(
            "{\"id\":\"new\",\"stock\":1}\n"
                + lines(12_000, "{\"id\":\"p%d\"}\n")
                + "{\"id\":\"new\",\"title\":\"Ash\"}\n");
    Process run =
        Cli.process(
                dir.resolve("log"),
                "import",
                shop,
                "-",
                "--batch-rows=1000",
                "--url=" + Clusters.shared().url())
            .redirectInput(rows.toFile())
            .start();

    assertThat(run.waitFor()).isZero();
    assertThat(row("new")).hasToString("{\"title\":\"Ash\"}");
  }

  private void importBehind(Path feed, Path catalogue, String... flags) throws IOException {
    importBehind(shop, feed, catalogue, flags);
  }

  /** Another feed's rows overtake the catalogue's batch. */
  private void importBehind(String target, Path feed, Path catalogue, String... flags)
      throws IOException {
    Object[] overtaking =
        Stream.concat(Stream.of("import", target, feed, "--upsert"), Stream.of(flags)).toArray();
    Consumer<String> arrives =
        request -> {
          if (request.endsWith("/rows")) {
            cli.ok(overtaking);
          }
        };
    try (var gateway = new Gateway(new Http(Clusters.shared().url()), arrives, (_, _) -> true)) {
      Cli.OFFLINE.ok("import", target, catalogue, "--timeout=60", "--url=" + gateway.url());
    }
  }

  @Test
  void aNullErasesItsFieldOrAllOfItsObjectWithNoFlag() throws IOException {
    String name = shop + "-nested";
    cli.ok("import", name, file("{\"id\":\"a\",\"stock\":1,\"offer\":{\"price\":2}}"));
    cli.ok("import", name, file("{\"id\":\"a\",\"stock\":null,\"offer\":null}"));

    assertThat(cli.json("search", name, "--id=a").at("/hits/0/row")).hasToString("{}");
  }

  private JsonNode row(String id) {
    JsonNode saved = cli.json("status", shop).path("saved");
    return cli.json("search", shop, "--id=" + id, "--min-change=" + saved).at("/hits/0/row");
  }

  private static String lines(int count, String line) {
    return IntStream.range(0, count).mapToObj(line::formatted).collect(Collectors.joining());
  }

  private Path file(String text) throws IOException {
    return Files.writeString(Files.createTempFile(dir, "rows", ""), text);
  }
}
