package dev.tidemark.node.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.tidemark.api.Json;
import dev.tidemark.api.RawJson;
import dev.tidemark.engine.process.SupervisedEngine;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProcessEngineTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final byte[] ONE_BYTE = {1};
  private static final CollectionSpec SPEC =
      new CollectionSpec("shop", 1, 1, 1, List.of(), Map.of()).withEngine("e").withSettings(1);

  /**
   * The query "boom" ends it. A load, and the query "slow", last until the file "go" exists, and
   * end it if "crash" does. It refuses to open a "bad" file, a "fatal" one ends it, and a "once"
   * one ends only the first process.
   */
  private static final String ENGINE =
      """
      cd "$0"
      reply() { echo "{\\"jsonrpc\\":\\"2.0\\",\\"id\\":$1,\\"result\\":6}"; }
      while read -r line; do
        id=${line#*'"id":'}; id=${id%%,*}
        case $line in
          *'"boom"'*) exit 5 ;;
          *'"open"'*fatal*) echo >> crashes; exit 5 ;;
          *'"open"'*once*) [ -e crashes ] || { echo >> crashes; exit 5; }; reply $id ;;
          *'"open"'*bad*) echo '{"jsonrpc":"2.0","id":'$id',"error":{"code":1,"message":"no"}}' ;;
          *'"load"'* | *'"slow"'*) path=${line#*'"path":"'}; printf %s "${path%%'"'*}" > path
            touch loading
            (while kill -0 $$ && ! [ -e go ]; do [ -e crash ] && kill -USR1 $$; sleep 0.05; done
              kill -0 $$ && reply $id) & ;;
          *) reply $id ;;
        esac
      done
      """;

  @TempDir Path dir;

  @Test
  void aSoundFileIsNotRefusedForTheCrashesOfAQuery() throws Exception {
    try (ProcessEngine engine = start()) {
      FutureTask<?> first = load(engine, "f");
      assertThat(ask(engine, "boom")).failsWithin(PATIENCE);
      assertThat(first).failsWithin(PATIENCE);
      awaitRestart(engine);

      FutureTask<?> second = load(engine, "f");
      assertThat(ask(engine, "boom")).failsWithin(PATIENCE);
      Files.createFile(dir.resolve("go"));
      assertThat(second).succeedsWithin(PATIENCE);
    }
  }

  @Test
  void aSoundQueryIsNotRefusedForTheCrashOfAFile() throws Exception {
    try (ProcessEngine engine = start()) {
      suspect(engine, "slow");
      FutureTask<?> bad = load(engine, "f");
      CompletableFuture<RawJson> sound = askSlowly(engine);
      Files.createFile(dir.resolve("crash"));
      assertThat(bad).failsWithin(PATIENCE);
      assertThat(sound).failsWithin(PATIENCE);
      Files.createFile(dir.resolve("go"));
      awaitRestart(engine);

      assertThat(ask(engine, "slow", PATIENCE.toMillis())).succeedsWithin(PATIENCE);
    }
  }

  @Test
  void norForThatOfAMerge() throws Exception {
    try (ProcessEngine engine = start()) {
      suspect(engine, "slow");
      CompletableFuture<RawJson> sound = askSlowly(engine);
      assertThat(ask(engine, "boom")).failsWithin(PATIENCE);
      Files.createFile(dir.resolve("go"));

      assertThat(sound).succeedsWithin(PATIENCE);
    }
  }

  @Test
  void steadyLoadsDoNotLetAQueryGoOnCrashingIt() throws Exception {
    try (ProcessEngine engine = start()) {
      suspect(engine, "boom");
      FutureTask<?> first = load(engine, "f");
      assertFails(ask(engine, "boom"), "exited with status 5");
      assertThat(first).failsWithin(PATIENCE);
      awaitRestart(engine);

      FutureTask<?> second = load(engine, "g");
      assertFails(ask(engine, "boom"), "too many searches wait");
      Files.createFile(dir.resolve("go"));
      assertThat(second).succeedsWithin(PATIENCE);
      assertFails(ask(engine, "boom", PATIENCE.toMillis()), "exited with status 5");
      assertFails(ask(engine, "boom"), "has ended the engine");
    }
  }

  @Test
  void aQueryThatHangsTwoNodesEnginesIsRefusedByAThird() throws Exception {
    Duration brief = Duration.ofMillis(200);
    try (ProcessEngine first = start(brief);
        ProcessEngine second = start(brief);
        ProcessEngine third = start(brief)) {
      first.onCrash((_, news) -> List.of(second, third).forEach(it -> it.heard(news)));
      second.onCrash((_, news) -> List.of(first, third).forEach(it -> it.heard(news)));

      assertFails(ask(first, "slow", PATIENCE.toMillis()), "did not answer");
      assertFails(ask(second, "slow", PATIENCE.toMillis()), "did not answer");
      assertFails(ask(third, "slow", PATIENCE.toMillis()), "has ended the engine");
    }
  }

  @Test
  void thePartialsOfUnansweredMergesAreBounded() throws Exception {
    String waits = "while ! [ -e \"$0/go\" ]; do sleep 0.05; done";
    List<String> command = List.of("/bin/sh", "-c", waits, dir.toString());
    var query = new RawJson(new byte[] {'1'});
    List<RawJson> partials = List.of(new RawJson(Json.write("x".repeat(25 << 20))));
    try (var engine =
        new ProcessEngine(
            new SupervisedEngine.Settings("e", command, 1L << 30, PATIENCE), files())) {
      var _ = engine.merge(SPEC, query, partials, 1);

      assertFails(engine.merge(SPEC, query, partials, 1), "too many searches wait");
    }
  }

  @Test
  void anEngineThatEndsInTheMiddleOfACallLeavesNoUncaughtException() throws Exception {
    var uncaught = new CopyOnWriteArrayList<Throwable>();
    Set<Thread> before = Thread.getAllStackTraces().keySet();
    List<String> command = List.of("/bin/sh", "-c", "head -c 100000 >/dev/null");
    List<RawJson> partials = List.of(new RawJson(Json.write("x".repeat(4 << 20))));
    List<Thread> writers;
    try (var engine =
        new ProcessEngine(
            new SupervisedEngine.Settings("e", command, 1L << 30, PATIENCE), files())) {
      writers =
          Thread.getAllStackTraces().keySet().stream()
              .filter(thread -> thread.getName().equals("engine-calls") && !before.contains(thread))
              .toList();
      writers.forEach(each -> each.setUncaughtExceptionHandler((_, e) -> uncaught.add(e)));
      assertFails(engine.merge(SPEC, json("sum"), partials, PATIENCE.toMillis()), "exited");
    }
    assertThat(writers).hasSize(1);
    writers.getFirst().join();
    assertThat(uncaught).isEmpty();
  }

  /**
   * Each segment has two indexes. {@code file} is 0 for the bad one's rows, or else its index.
   *
   * @param crashes how many it may take to find the file, however often the view is asked for
   */
  @ParameterizedTest
  @CsvSource({
    "bad, 5, 0, 0, 0",
    "bad, 5, 2, 0, 0",
    "bad, 5, 3, 0, 0",
    "bad, 5, 4, 0, 0",
    "bad, 5, 2, 1, 0",
    "bad, 5, 3, 2, 0",
    "fatal, 5, 2, 0, 4",
    "fatal, 5, 0, 1, 4",
    "fatal, 5, 3, 2, 3",
    "fatal, 66, 2, 2, 4"
  })
  void anOpenThatFailsIsBlamedOnItsBadFile(String name, int count, int bad, int file, int crashes)
      throws IOException {
    List<Piece> pieces =
        IntStream.range(0, count).mapToObj(n -> piece(n, n == bad ? file : -1, name)).toList();
    try (ProcessEngine engine = startWith(pieces)) {
      for (int retry = 0; retry < 3; retry++) {
        assertThat(catchThrowable(engine.open(SPEC, pieces)::join).getCause())
            .isInstanceOfSatisfying(
                RefusedObjectException.class,
                refused ->
                    assertThat(refused.culprit())
                        .as("the blamed file")
                        .isEqualTo(pieces.get(bad).content().objects().get(file)));
      }
    }
    Path log = dir.resolve("crashes");
    assertThat(Files.exists(log) ? Files.size(log) : 0).as("crashes").isEqualTo(crashes);
  }

  @Test
  void aSoundViewIsNotRefusedForACrashWhileItOpened() throws IOException {
    List<Piece> pieces = List.of(piece(0, -1, ""), piece(1, 0, "once"));
    try (ProcessEngine engine = startWith(pieces)) {
      assertThat(engine.open(SPEC, pieces))
          .succeedsWithin(PATIENCE)
          .as("the second open")
          .isEqualTo(new View.Named("shop#2"));
    }
  }

  private ProcessEngine startWith(List<Piece> pieces) throws IOException {
    Files.createFile(dir.resolve("go"));
    Path empty = Files.createFile(dir.resolve("rows"));
    ProcessEngine engine = start();
    for (Piece piece : pieces) {
      for (StoredObject object : piece.content().objects()) {
        engine.load(SPEC, object, empty, () -> {});
      }
    }
    return engine;
  }

  private static Piece piece(int id, int named, String name) {
    List<StoredObject> files =
        IntStream.range(0, 3)
            .mapToObj(n -> "1/%d-%s%d".formatted(id, n == named ? name : "good", n))
            .map(file -> new StoredObject(file, 0, 0, 0, null, 1))
            .toList();
    List<Index> indexes =
        IntStream.of(1, 2)
            .mapToObj(n -> new Index("i" + n, new IndexSettings.Opaque(1), files.get(n)))
            .toList();
    var content = new Content(ShardSet.of(0), 1, 0, files.getFirst(), indexes);
    return Piece.whole(new Segment(id + 1, 1, Segment.Origin.SEAL, content));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void itsFileStaysAsItIsUntilTheFreeWhateverTheDiskDoes() throws IOException {
    Path file = Files.write(dir.resolve("rows"), ONE_BYTE);
    Files.createFile(dir.resolve("go"));
    try (ProcessEngine engine = start()) {
      ObjectMemory.Held held = engine.load(SPEC, objectOf(ONE_BYTE, 1), file, () -> {});
      Files.write(file, new byte[] {2});
      assertThat(givenFile()).hasBinaryContent(ONE_BYTE);

      engine.free(objectOf(ONE_BYTE, 1), held);
      assertThat(givenFile()).doesNotExist();
      assertThatIOException()
          .isThrownBy(() -> engine.load(SPEC, objectOf(ONE_BYTE, 1), file, () -> {}))
          .withMessageContaining("checksum");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatIsDamagedOrGoneIsFetchedBeforeARestartLoadsIt(boolean gone) throws IOException {
    Path file = Files.write(dir.resolve("rows"), ONE_BYTE);
    Files.createFile(dir.resolve("go"));
    try (ProcessEngine engine = start()) {
      engine.load(SPEC, objectOf(ONE_BYTE, 1), file, () -> Files.write(file, ONE_BYTE));
      awaitCall();
      for (Path each : List.of(file, givenFile())) {
        Files.deleteIfExists(each);
        if (!gone) {
          Files.write(each, new byte[] {2});
        }
      }
      assertFails(ask(engine, "boom", PATIENCE.toMillis()), "exited with status 5");

      awaitCall();
      assertThat(givenFile()).hasBinaryContent(ONE_BYTE);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void filesThatTheirChargesLeaveOutWaitForMemoryAndEndNoEngine() throws IOException {
    byte[] bytes = new byte[70 << 20];
    Path file = Files.write(dir.resolve("rows"), bytes);
    Files.createFile(dir.resolve("go"));
    List<String> command = List.of("/bin/sh", "-c", ENGINE, dir.toString());
    var settings = new SupervisedEngine.Settings("e", command, 64 << 20, PATIENCE);
    try (var engine = new ProcessEngine(settings, files())) {
      assertThatIOException()
          .isThrownBy(() -> engine.load(SPEC, objectOf(bytes, 1), file, () -> {}))
          .withMessageContaining("raise --engine-allowance");

      engine.load(SPEC, objectOf(bytes, bytes.length), file, () -> {});
      assertThat(engine.trouble()).isEmpty();
    }
  }

  private static StoredObject objectOf(byte[] bytes, long charge) {
    int crc = StoredObject.checksum(ByteBuffer.wrap(bytes));
    return new StoredObject("1/0-f", 0, bytes.length, crc, null, charge);
  }

  private Path givenFile() throws IOException {
    return Path.of(Files.readString(dir.resolve("path")));
  }

  private EngineFiles files() throws IOException {
    return new SharedMemoryFiles(dir);
  }

  private ProcessEngine start() throws IOException {
    return start(PATIENCE);
  }

  private ProcessEngine start(Duration patience) throws IOException {
    List<String> command = List.of("/bin/sh", "-c", ENGINE, dir.toString());
    return new ProcessEngine(
        new SupervisedEngine.Settings("e", command, 1L << 30, patience), files());
  }

  private static void awaitRestart(ProcessEngine engine) {
    await().atMost(PATIENCE).ignoreExceptions().until(() -> ask(engine, "sum").get() != null);
  }

  private static void assertFails(CompletableFuture<?> reply, String why) {
    assertThat(reply).failsWithin(PATIENCE).withThrowableThat().withMessageContaining(why);
  }

  /** As when another node's engine has crashed with it. */
  private static void suspect(ProcessEngine engine, String query) {
    engine.heard(
        new CrashNews.Crash("e", new Suspects.Query(SPEC.id(), List.of(), json(query)), 0));
  }

  private CompletableFuture<RawJson> askSlowly(ProcessEngine engine) {
    CompletableFuture<RawJson> reply = ask(engine, "slow");
    awaitCall();
    return reply;
  }

  private void awaitCall() {
    await().atMost(PATIENCE).until(() -> Files.deleteIfExists(dir.resolve("loading")));
  }

  /** Returns once the engine has the call. */
  private FutureTask<?> load(ProcessEngine engine, String name) throws IOException {
    byte[] bytes = {1};
    Path file = Files.write(dir.resolve("rows"), bytes);
    int crc = StoredObject.checksum(ByteBuffer.wrap(bytes));
    var object = new StoredObject("1/0-" + name, 0, 1, crc, null, 1);
    var task = new FutureTask<>(() -> engine.load(SPEC, object, file, () -> {}));
    Thread.startVirtualThread(task);
    awaitCall();
    return task;
  }

  private static CompletableFuture<RawJson> ask(ProcessEngine engine, String query) {
    return ask(engine, query, 200);
  }

  private static CompletableFuture<RawJson> ask(
      ProcessEngine engine, String query, long timeoutMs) {
    return engine.merge(SPEC, json(query), List.of(), timeoutMs);
  }

  private static RawJson json(String query) {
    return new RawJson(('"' + query + '"').getBytes(UTF_8));
  }
}
