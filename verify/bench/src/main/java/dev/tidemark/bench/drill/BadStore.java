package dev.tidemark.bench.drill;

import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.run.Drill;
import dev.tidemark.bench.run.Run;
import dev.tidemark.bench.run.Subject;
import dev.tidemark.local.Trees;
import dev.tidemark.model.status.State;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Loads that hang and objects that vanish, neither of which is ever put right from outside.
 *
 * @param hangShare the share of the nodes' requests to the store that never return
 */
record BadStore(double hangShare, int hangSeconds) implements Drill {
  /** Long enough to delete a file between its upload and its load. */
  private static final String SLOW_START = "p50_ms=3000,p99_ms=3000";

  /** Too large for the log, so that it is saved in the store. */
  private static final int SEAL_ROWS = 4_000;

  @Override
  public void perform(Run run) {
    Subject subject = run.subjects().getFirst();
    loseCompactionOutput(run, subject);
    loseSeal(run, subject);
    Steps.slowSeals(run, Steps.nodes(run), "hang=" + hangShare);
    long end = Clock.after(Duration.ofSeconds(hangSeconds));
    while (!Clock.isPast(end)) {
      Steps.rewrite(run, subject, SEAL_ROWS);
      Clock.sleep(Duration.ofSeconds(1));
    }
    var rewrite = new Rewrite(run.testbed().admin(), subject.name());
    Steps.time(
        run,
        "a compaction gets past hung loads",
        System.nanoTime(),
        Steps.CONVERGE,
        rewrite::isFreed);
    Steps.requireAllAnswered(run);
  }

  /** No node has loaded it, so it must be built again. */
  private static void loseCompactionOutput(Run run, Subject subject) {
    Steps.slowStore(run, Steps.nodes(run), SLOW_START);
    Set<Path> before = files(run, subject);
    var rewrite = new Rewrite(run.testbed().admin(), subject.name());
    Clock.sleep(Duration.ofSeconds(2));
    delete(run, "compaction outputs", subject, before);
    Clock.sleep(Duration.ofSeconds(2));
    Steps.slowStore(run, Steps.nodes(run), "");
    Steps.time(
        run, "a lost compaction is redone", System.nanoTime(), Steps.CONVERGE, rewrite::isFreed);
  }

  /** One copy has loaded it, and must put it back for the other. */
  private static void loseSeal(Run run, Subject subject) {
    String slow = Steps.status(run, subject).placement().getFirst().node();
    Steps.slowSeals(run, List.of(run.testbed().local().process(slow)), SLOW_START);
    Set<Path> before = files(run, subject);
    CompletableFuture<Boolean> seal =
        Steps.inBackground(() -> Steps.rewrite(run, subject, SEAL_ROWS));
    Clock.sleep(Duration.ofSeconds(1));
    delete(run, "seals", subject, before);
    Steps.time(
        run,
        "a lost seal reaches every copy",
        System.nanoTime(),
        Steps.CONVERGE,
        () -> seal.isDone() && Steps.status(run, subject).state() == State.SETTLED);
    boolean putBack = Files.exists(store(run).resolve("restored"));
    run.tally().require("the lost seal was put back", putBack, putBack ? "yes" : "no");
    Steps.slowStore(run, Steps.nodes(run), "");
  }

  private static void delete(Run run, String what, Subject subject, Set<Path> keep) {
    List<Path> lost = files(run, subject).stream().filter(file -> !keep.contains(file)).toList();
    lost.forEach(Trees::delete);
    run.tally().require(what + " were there to lose", !lost.isEmpty(), lost.size() + " files");
  }

  private static Path store(Run run) {
    return run.testbed().local().dir().resolve("store");
  }

  private static Set<Path> files(Run run, Subject subject) {
    try (Stream<Path> files =
        Files.list(store(run).resolve("" + Steps.status(run, subject).id()))) {
      return files.collect(Collectors.toSet());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
