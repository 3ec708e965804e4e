package dev.tidemark.tools.model;

import dev.tidemark.local.ClusterFile;
import dev.tidemark.local.Role;
import dev.tidemark.sim.reference.Action;
import dev.tidemark.wire.FaultPlan;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * A cluster that a launcher's {@code up} runs. It is known only by its {@code cluster.json}, so the
 * launcher may be that of another release.
 */
final class LaunchedCluster implements AutoCloseable {
  private static final Duration START_LIMIT = Duration.ofMinutes(3);
  private static final Duration POLL = Duration.ofMillis(50);

  private static final long NIGHT_EPOCHS = 25 * 60;

  private final List<String> launcher;
  private final Path dir;
  private final Process up;
  private final Thread onExit;
  private final Map<String, Long> restarted = new ConcurrentHashMap<>();
  private List<ClusterFile.Entry> processes = List.of();

  /** Starts it, and does not wait. */
  LaunchedCluster(List<String> launcher, Path dir, String engine) throws IOException {
    this.launcher = launcher;
    this.dir = Files.createDirectories(dir);
    up =
        start(
            command(
                "up",
                "--dir=" + dir,
                "--port=0",
                "--memory=128m",
                "--fault-hooks",
                "--engine=" + engine),
            dir.resolve("up.log"));
    onExit = new Thread(up::destroy);
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  void awaitReady() throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(START_LIMIT);
    while (!Files.exists(dir.resolve("cluster.json"))) {
      if (!up.isAlive() || Instant.now().isAfter(deadline)) {
        throw new IOException("no cluster came up: " + Files.readString(dir.resolve("up.log")));
      }
      Thread.sleep(POLL);
    }
    processes = ClusterFile.read(dir).processes();
  }

  List<ClusterFile.Entry> processes(Role role) {
    return processes.stream().filter(process -> process.role() == role).toList();
  }

  List<URI> urls() {
    return processes(Role.NODE).stream().map(node -> URI.create(node.url())).toList();
  }

  String store() {
    return dir.resolve("store").toString();
  }

  /** Kills the processes, starts them again and waits until they are ready. */
  void restart(List<ClusterFile.Entry> victims, String... flags)
      throws IOException, InterruptedException {
    for (ClusterFile.Entry victim : victims) {
      ProcessHandle process =
          ProcessHandle.of(restarted.getOrDefault(victim.id(), victim.pid()))
              .orElseThrow(() -> new IOException(victim.id() + " had died by itself, in " + dir));
      process.destroyForcibly();
      while (process.isAlive()) {
        Thread.sleep(POLL);
      }
    }
    for (ClusterFile.Entry victim : victims) {
      Path log = dir.resolve("logs").resolve(victim.id() + ".log");
      List<String> command = Stream.concat(victim.command().stream(), Stream.of(flags)).toList();
      restarted.put(victim.id(), start(command, log).pid());
    }
    Instant deadline = Instant.now().plus(START_LIMIT);
    for (ClusterFile.Entry victim : victims) {
      while (!Exchanges.isUp(URI.create(victim.url()), victim.role() != Role.NODE)) {
        if (Instant.now().isAfter(deadline)) {
          throw new IOException(victim.id() + " did not come back, in " + dir);
        }
        Thread.sleep(POLL);
      }
    }
  }

  /** Has the coordinators count upload epochs of a millisecond, until over a day has passed. */
  void passNight() throws IOException, InterruptedException {
    var http = new Exchanges(urls(), START_LIMIT, _ -> {});
    String clock = "/v1/collections/clock";
    String body = Bodies.create(new Action.Create(1, false));
    http.change("PUT", clock, body, Map.of("Idempotency-Key", UUID.randomUUID().toString()));
    long dawn = epochOf(http.get(clock + "/build-rules")) + NIGHT_EPOCHS;
    restart(processes(Role.COORDINATOR), "--epoch-ms=1");
    while (epochOf(http.get(clock + "/build-rules")) < dawn) {
      Thread.sleep(POLL);
    }
    restart(processes); // None is left with the rules or tokens of the day before.
  }

  private static long epochOf(Exchanges.Response rules) throws IOException {
    if (!rules.ok()) {
      throw new IOException("the cluster does not tell its upload epoch: " + rules.message());
    }
    return rules.body().path("upload_epoch").asLong();
  }

  void setFaults(ClusterFile.Entry process, FaultPlan plan) throws IOException {
    plan.writeTo(dir.resolve("faults").resolve(process.id() + ".json"));
  }

  /** Runs {@code backup} or {@code restore}, which may fail beside faults and be run again. */
  void transfer(String verb, Path backup) throws IOException, InterruptedException {
    String group =
        processes(Role.WORKER).getFirst().command().stream()
            .filter(argument -> argument.startsWith("--coordinators="))
            .findFirst()
            .orElseThrow();
    Path log = dir.resolve(verb + ".log");
    List<String> command = command(verb, backup.toString(), group, "--store=" + store());
    for (int attempt = 1; start(command, log).waitFor() != 0; attempt++) {
      if (attempt == 5) {
        throw new IOException(verb + " keeps failing: " + Files.readString(log));
      }
    }
  }

  private List<String> command(String... arguments) {
    var command = new ArrayList<>(launcher);
    command.addAll(List.of(arguments));
    return command;
  }

  private static Process start(List<String> command, Path log) throws IOException {
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
        .start();
  }

  /** {@code up} stops its processes, those that were started again too. */
  @Override
  public void close() {
    up.destroy();
    up.onExit().join();
    Runtime.getRuntime().removeShutdownHook(onExit);
  }
}
