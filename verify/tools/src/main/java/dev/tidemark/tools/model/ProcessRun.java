package dev.tidemark.tools.model;

import dev.tidemark.local.Trees;
import dev.tidemark.sim.reference.Feature;
import dev.tidemark.sim.reference.Trial;
import dev.tidemark.sim.reference.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Runs some trials side by side on real processes. They have some rounds on a new cluster, with
 * nights between them and a backup during the last, and a shorter one on the cluster that the
 * backup is restored into.
 *
 * @param launcher the command that runs {@code tidemark}
 * @param dir where a run that fails leaves its clusters, and each failed trial's requests
 * @param patience how long a call may go without a final reply
 */
public record ProcessRun(
    List<String> launcher, Path dir, Set<Feature> features, Duration patience) {
  private static final String JAVA =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();

  /** The first may end a revision's day, and the second let a compaction mark it as expired. */
  private static final int NIGHTS = 2;

  /** The launcher of this very build. */
  public static List<String> ownLauncher() {
    return List.of(JAVA, "-cp", System.getProperty("java.class.path"), "dev.tidemark.cli.Main");
  }

  public List<Verdict> run(long firstSeed, int trials)
      throws IOException, InterruptedException, ExecutionException {
    Path home = dir.resolve("seed-" + firstSeed).toAbsolutePath();
    Trees.delete(home);
    Files.createDirectories(home);
    List<HttpDriver> drivers =
        LongStream.range(firstSeed, firstSeed + trials)
            .mapToObj(seed -> new HttpDriver(new Trial(seed, features), patience))
            .toList();
    var rounds = new Rounds(drivers, new SplittableRandom(firstSeed), home.resolve("backup"));
    String engine = engineIn(home);
    try (var first = new LaunchedCluster(launcher, home.resolve("first"), engine);
        var second = new LaunchedCluster(launcher, home.resolve("second"), engine)) {
      first.awaitReady();
      int nights = features.contains(Feature.NIGHTS) ? NIGHTS : 0;
      for (int night = 0; night < nights; night++) {
        rounds.run(first, trial -> trial.beginRoundBeforeNight(1), false);
        first.passNight();
        drivers.forEach(driver -> driver.trial.nightPassed());
      }
      rounds.run(first, trial -> trial.beginRound(Trial.FIRST_BURSTS - nights / 2), true);
      first.close();
      second.awaitReady();
      second.transfer("restore", rounds.backup);
      drivers.forEach(driver -> driver.trial.restored());
      rounds.run(second, trial -> trial.beginRound(Trial.LATER_BURSTS), false);
    }
    var verdicts = new ArrayList<Verdict>();
    for (HttpDriver driver : drivers) {
      verdicts.add(driver.trial.check((_, row) -> row.values()));
      if (verdicts.getLast().failure() != null) {
        Files.write(
            home.resolve(driver.trial.collection() + ".log"),
            Stream.concat(driver.record().stream(), rounds.troubles.stream()).sorted().toList());
      }
    }
    if (verdicts.stream().allMatch(verdict -> verdict.failure() == null)) {
      Trees.delete(home);
    }
    return verdicts;
  }

  private static String engineIn(Path home) throws IOException {
    String arguments =
        "-Xmx64m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -cp \"%s\" %s"
            .formatted(System.getProperty("java.class.path"), ListEngine.class.getName());
    Path file = Files.writeString(home.resolve("engine.args"), arguments);
    return "%s='%s' '@%s'".formatted(ListEngine.NAME, JAVA, file);
  }

  private static final class Rounds {
    final List<HttpDriver> drivers;
    final SplittableRandom random;
    final Path backup;
    final Queue<String> troubles = new ConcurrentLinkedQueue<>();

    Rounds(List<HttpDriver> drivers, SplittableRandom random, Path backup) {
      this.drivers = drivers;
      this.random = random;
      this.backup = backup;
    }

    void run(LaunchedCluster cluster, Consumer<Trial> begin, boolean backsUp)
        throws InterruptedException, ExecutionException {
      var tasks = new ArrayList<Callable<Boolean>>();
      for (HttpDriver driver : drivers) {
        begin.accept(driver.trial);
        for (int each = 0; each < Trial.USERS; each++) {
          int user = each;
          tasks.add(task(() -> driver.act(user, cluster)));
        }
      }
      // The last few trials go on in peace, so that one that is stuck cannot blame the faults.
      BooleanSupplier mostlyOver =
          () ->
              4 * drivers.stream().filter(d -> d.trial.isRoundOver()).count()
                  >= 3L * drivers.size();
      var trouble =
          new Troubles(
              cluster,
              random.split(),
              line -> troubles.add(LocalTime.now(ZoneOffset.UTC) + " " + line));
      tasks.add(task(() -> trouble.causeUntil(mostlyOver)));
      if (backsUp) {
        int callsBefore = calls() + drivers.size() * random.nextInt(10, 30);
        tasks.add(task(() -> backUp(cluster, callsBefore)));
      }
      try (ExecutorService threads = Executors.newCachedThreadPool()) {
        for (Future<Boolean> ended : threads.invokeAll(tasks)) {
          ended.get();
        }
      }
    }

    private int calls() {
      return drivers.stream().mapToInt(driver -> driver.trial.calls()).sum();
    }

    private void backUp(LaunchedCluster cluster, int callsBefore)
        throws IOException, InterruptedException {
      while (calls() < callsBefore
          && !drivers.stream().allMatch(driver -> driver.trial.isRoundOver())) {
        Thread.sleep(10);
      }
      List<Runnable> ends = drivers.stream().map(driver -> driver.trial.beginBackup()).toList();
      cluster.transfer("backup", backup);
      ends.forEach(Runnable::run);
    }

    private interface Task {
      void run() throws IOException, InterruptedException;
    }

    private static Callable<Boolean> task(Task task) {
      return () -> {
        task.run();
        return true;
      };
    }
  }
}
