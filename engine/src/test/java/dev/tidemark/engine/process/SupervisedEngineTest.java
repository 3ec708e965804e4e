package dev.tidemark.engine.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.management.ThreadMXBean;
import dev.tidemark.api.RawJson;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An engine is a few lines of the shell. It answers 6, but never a call with "slow" in it. */
@Timeout(value = 40, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SupervisedEngineTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final RawJson EMPTY = new RawJson("{}".getBytes(UTF_8));
  private static final EngineCall.Merge MERGE = new EngineCall.Merge(EMPTY, EMPTY, List.of());

  private final BlockingQueue<String> log = new LinkedBlockingQueue<>();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'level':'info','id':$id}",
        "{'id':$id,'result':'ok'}",
        "{'id':$id,'error':{'code':1,'message':'a cache miss'}}",
        "{'jsonrpc':'2.0','id':$id,'level':'info'}",
        "{'jsonrpc':'2.0','id':$id,'method':'merge','params':{}}"
      })
  void aLogLineThatNamesACallIsNotItsReply(String line) throws Exception {
    try (var engine = start("", "echo \"" + line.replace("'", "\\\"") + "\"", log::add)) {
      assertThat(engine.merge(MERGE).get()).hasToString("6");
      await().until(() -> log.contains(line.replace('\'', '"').replace("$id", "1")));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'jsonrpc':'2.0','id':$id,'result':['#']}",
        "{'result':{'#':1},'id':$id,'jsonrpc':'2.0'}",
        "{'result':'#','id':$id,'jsonrpc':'2.0'}"
      })
  void aReplyPastTheLimitFailsOnlyItsCall(String reply) throws Exception {
    String[] around = reply.replace("'", "\\\"").split("#", 2);
    String print =
        "if [ $id = 1 ]; then printf \"%s\"; head -c %d /dev/zero | tr -c x x; echo \"%s\"; continue; fi"
            .formatted(around[0], 48 << 20, around[1]);
    Set<Thread> before = Thread.getAllStackTraces().keySet();
    try (var engine = start("", print, log::add)) {
      assertThat(engine.merge(MERGE))
          .failsWithin(PATIENCE)
          .withThrowableThat()
          .withMessageContaining("more than 48 MiB");
      assertThat(engine.merge(MERGE).get()).hasToString("6");
      assertThat(allocatedByReader(before) >> 20).as("MiB allocated").isBetween(48L, 3 * 48L);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"'#'", "['#']", "{'a':'#'}"})
  void aLargeResultIsCopiedButNotDecoded(String result) throws Exception {
    String[] around =
        ("{'jsonrpc':'2.0','id':$id,'result':" + result + "}").replace("'", "\\\"").split("#", 2);
    String print =
        "printf \"%s\"; head -c %d /dev/zero | tr -c x x; echo \"%s\"; continue"
            .formatted(around[0], 30 << 20, around[1]);
    Set<Thread> before = Thread.getAllStackTraces().keySet();
    try (var engine = start("", print, log::add)) {
      assertThat(engine.merge(MERGE).get().bytes().length)
          .isEqualTo((30 << 20) + result.length() - 1);
      assertThat(allocatedByReader(before) >> 20).as("MiB allocated").isBetween(30L, 4 * 30L);
    }
  }

  private static long allocatedByReader(Set<Thread> others) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().equals("engine-replies") && !others.contains(thread))
        .mapToLong(thread -> threads.getThreadAllocatedBytes(thread.threadId()))
        .sum();
  }

  @Test
  void aResultMayBeAnyJson() throws Exception {
    String result =
        "{\"%s\":%s%s%s}"
            .formatted("k".repeat(60_000), "[".repeat(600), "7".repeat(1_200), "]".repeat(600));
    String reply = "echo '{\"jsonrpc\":\"2.0\",\"id\":'$id',\"result\":" + result + "}'; continue";
    try (var engine = start("", reply, log::add, Duration.ofSeconds(10))) {
      assertThat(engine.merge(MERGE).get()).hasToString(result);
    }
  }

  @Test
  void anEngineWhoseChildHoldsItsOutputIsStartedAgainWithoutIt() throws Exception {
    try (var engine = start("sleep 100 & echo child $! >&2", "", log::add)) {
      ProcessHandle child = named("child");
      try {
        ProcessHandle first = child.parent().orElseThrow();
        Thread.sleep(1_000);
        first.destroyForcibly();
        awaitAnswer(engine, first);
        await().atMost(PATIENCE).until(() -> child.info().command().isEmpty());
      } finally {
        child.destroyForcibly();
      }
    }
  }

  @Test
  void aCallWhileACrashIsHandledDisturbsNoOther() throws Exception {
    try (var engine = start("echo engine $$ >&2", "", log::add)) {
      ProcessHandle first = named("engine");
      load(engine, "a").get();
      var failing = new CountDownLatch(1);
      var resume = new CompletableFuture<Boolean>();
      var _ =
          open(engine, "slow1")
              .whenComplete(
                  (_, _) -> {
                    failing.countDown();
                    resume.join();
                  });
      CompletableFuture<?> second = open(engine, "slow2");
      first.destroyForcibly();
      failing.await();
      try {
        assertThat(open(engine, "third")).failsWithin(PATIENCE);
      } finally {
        resume.complete(true);
      }
      assertThat(second).failsWithin(PATIENCE);
      engine.free("a").get();
      awaitAnswer(engine, first);
    }
  }

  @Test
  void supervisionOutlivesAnException() throws Exception {
    var thrown = new AtomicBoolean();
    Consumer<String> failsOnce =
        line -> {
          if (line.contains("started again") && !thrown.getAndSet(true)) {
            throw new IllegalStateException("a bug");
          }
          log.add(line);
        };
    try (var engine = start("echo engine $$ >&2", "", failsOnce)) {
      ProcessHandle first = named("engine");
      first.destroyForcibly();
      awaitAnswer(engine, first);
      assertThat(log).anyMatch(line -> line.contains("a bug"));
    }
  }

  @Test
  void aCallThatHangsIsNoticedWhileLaterLoadsAreAnswered() throws Exception {
    try (var engine = start("", "", log::add, Duration.ofSeconds(2))) {
      CompletableFuture<?> hung = load(engine, "slow");
      var loads = new AtomicInteger();
      await()
          .atMost(Duration.ofSeconds(20))
          .until(
              () -> {
                var _ = load(engine, "a" + loads.incrementAndGet());
                return hung.isDone();
              });
      assertThat(hung).isCompletedExceptionally();
    }
  }

  /** Each second, 16 loads run side by side for up to 0.45 s, and the last is answered first. */
  @Test
  void loadsThatRunSideBySideDoNotEachExcuseACallThatHangs() throws Exception {
    String inParallel =
        """
        case $call in *slow*) ;; *)
          (sleep 0.$((45 - (id - 2) % 16 * 2)); echo '{"jsonrpc":"2.0","id":'$id',"result":6}') &
          continue;;
        esac\
        """;
    try (var engine = start("", inParallel, log::add, Duration.ofSeconds(3))) {
      CompletableFuture<?> hung = load(engine, "slow");
      for (int second = 0; second < 20 && !hung.isDone(); second++) {
        for (int n = 0; n < 16; n++) {
          String object = "a" + second + "-" + n;
          var _ = engine.load(new EngineCall.Load(object, object, 2 << 20, EMPTY), () -> {});
        }
        Thread.sleep(1_000);
      }
      assertThat(hung).isCompletedExceptionally();
    }
  }

  @Test
  void aCallMayWaitBehindEarlierLoadsForAsLongAsTheyAreAnswered() throws Exception {
    try (var engine = start("", "sleep 0.2", log::add, Duration.ofSeconds(4))) {
      for (int n = 0; n < 30; n++) {
        var _ = load(engine, "a" + n);
      }
      assertThat(engine.merge(MERGE).get()).hasToString("6");
    }
  }

  @Test
  void aFileThatCannotBeMendedYetHoldsUpOnlyItsOwnViews() throws Exception {
    var storeIsUp = new AtomicBoolean();
    SupervisedEngine.Mender mender =
        () -> {
          if (!storeIsUp.get()) {
            throw new IOException("the store is down");
          }
        };
    try (var engine = start("echo engine $$ >&2", "", log::add)) {
      engine.load(new EngineCall.Load("a", "a", 1, EMPTY), mender).get();
      open(engine, "damaged").get();
      engine.open(new EngineCall.Open("other", EMPTY, List.of())).get();
      ProcessHandle first = named("engine");
      first.destroyForcibly();
      await().atMost(PATIENCE).until(() -> log.toString().contains("the store is down"));
      await()
          .atMost(PATIENCE)
          .ignoreExceptions()
          .until(() -> search(engine, "other").get() != null);
      assertThat(search(engine, "damaged")).isCompletedExceptionally();

      storeIsUp.set(true);
      awaitAnswer(engine, first);
      assertThat(search(engine, "damaged").get()).hasToString("6");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"'\"path\":\"a\"'", "'\"view\":\"old\"'"})
  void whatItRefusesAfterARestartHoldsUpNothingElse(String refused, @TempDir Path dir)
      throws Exception {
    Path broken = dir.resolve("broken");
    String refusal =
        """
        case $call in *%s*) if [ -e %s ]; then
          echo '{"jsonrpc":"2.0","id":'$id',"error":{"code":1,"message":"no such format"}}'; continue
        fi;; esac\
        """
            .formatted(refused, broken);
    try (var engine = start("echo engine $$ >&2", refusal, log::add)) {
      load(engine, "a").get();
      load(engine, "b").get();
      open(engine, "old").get();
      engine.open(new EngineCall.Open("other", EMPTY, List.of())).get();
      ProcessHandle first = named("engine");
      Files.createFile(broken);
      first.destroyForcibly();
      await().atMost(PATIENCE).until(() -> engine.trouble().toString().contains("no such format"));
      await()
          .atMost(PATIENCE)
          .ignoreExceptions()
          .until(() -> search(engine, "other").get() != null);
      assertThat(log.stream().filter(line -> line.startsWith("engine "))).as("restarts").hasSize(1);

      assertThat(open(engine, "new").handle((_, _) -> "ended")).succeedsWithin(PATIENCE);
      var _ = open(engine, "brief");
      engine.close("brief");
      assertThat(engine.free("b")).as("a free after that close").succeedsWithin(PATIENCE);

      Files.delete(broken);
      awaitAnswer(engine, first);
      assertThat(search(engine, "old").get()).hasToString("6");
    }
  }

  private static CompletableFuture<RawJson> search(SupervisedEngine engine, String view) {
    return engine.search(new EngineCall.Search(view, List.of(0), EMPTY, 1_000));
  }

  private static CompletableFuture<?> load(SupervisedEngine engine, String object) {
    return engine.load(new EngineCall.Load(object, object, 1, EMPTY), () -> {});
  }

  private static SupervisedEngine start(String first, String beforeReply, Consumer<String> log)
      throws IOException {
    return start(first, beforeReply, log, PATIENCE);
  }

  private static SupervisedEngine start(
      String first, String beforeReply, Consumer<String> log, Duration patience)
      throws IOException {
    String script =
        """
        %s
        while read -r call; do
          id=${call#*'"id":'}; id=${id%%%%,*}
          %s
          case $call in *slow*) ;; *) echo '{"jsonrpc":"2.0","id":'$id',"result":6}';; esac
        done
        """
            .formatted(first, beforeReply);
    return new SupervisedEngine(
        new SupervisedEngine.Settings("six", List.of("/bin/sh", "-c", script), 1 << 30, patience),
        log);
  }

  private ProcessHandle named(String what) throws InterruptedException {
    return ProcessHandle.of(Long.parseLong(log.take().substring(what.length() + 1))).orElseThrow();
  }

  private static CompletableFuture<?> open(SupervisedEngine engine, String view) {
    var segment = new EngineCall.Segment("a", 0, 1, List.of(), null);
    return engine.open(new EngineCall.Open(view, EMPTY, List.of(segment)));
  }

  private static void awaitAnswer(SupervisedEngine engine, ProcessHandle killed) {
    await().atMost(PATIENCE).until(() -> !killed.isAlive());
    await()
        .atMost(Duration.ofSeconds(15))
        .ignoreExceptions()
        .until(
            () -> engine.merge(MERGE).get().toString().equals("6") && engine.trouble().isEmpty());
  }
}
