package dev.tidemark.bench.chaos;

import dev.tidemark.api.Json;
import dev.tidemark.bench.chaos.fault.FaultKind;
import dev.tidemark.bench.chaos.fault.Nemesis;
import dev.tidemark.bench.chaos.history.Recorder;
import dev.tidemark.bench.chaos.load.Clients;
import dev.tidemark.bench.chaos.load.Front;
import dev.tidemark.bench.conformance.Samples;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.local.ClusterOptions;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run: fills a cluster, and then goes through rounds of faults, each followed by healing.
 *
 * @param onDemand whether to add collections that sleep and wake
 * @param share of the nodes' memory to fill
 * @param rate visits a second. A visit is a search, or a few pages.
 * @param faultTime how long the overlapping faults of one round last
 */
public record Chaos(
    long seed,
    int collections,
    boolean onDemand,
    double share,
    int rate,
    int rounds,
    Duration faultTime,
    Consumer<String> log) {

  /**
   * The local cluster to start, with the processes of each cell, the faults to give it, and the
   * command of any engine that is to serve every other collection.
   */
  public record Local(
      int cells,
      int coordinators,
      int nodes,
      long memoryBytes,
      Set<FaultKind> faults,
      @Nullable String engine) {}

  /**
   * Runs on a cluster of its own, and leaves the history and the processes' logs in {@code dir}.
   */
  public void run(Local local, Path dir) throws IOException {
    ClusterOptions options =
        LocalCluster.in(dir)
            .cells(local.cells())
            .coordinators(local.coordinators())
            .workers(2)
            .nodes(local.nodes())
            .memory(local.memoryBytes())
            .faultHooks(true)
            .arguments(Role.COORDINATOR, "--snapshot-every", "300");
    for (Role role : Role.values()) {
      // These processes live too briefly for the optimising compiler to pay.
      options.jvmFlags(
          role, "-ea", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2", "-Xmx1g");
    }
    // Two event loops, since one hides races.
    options.arguments(Role.NODE, "--cores=4");
    if (local.engine() != null) {
      options.arguments(Role.NODE, "--engine=" + Samples.ENGINE + "=" + local.engine());
    }
    try (LocalCluster cluster = options.start();
        Samples samples =
            local.engine() == null
                ? null
                : new Samples(
                    local.engine(),
                    cluster.store(cluster.cells().getFirst()),
                    dir.resolve("samples"));
        var recorder = new Recorder(dir);
        var front = new Front(cluster.urls().stream().map(Object::toString).toList(), recorder);
        var clients = new Clients(front, seed, collections, samples)) {
      fill(clients);
      var nemesis = new Nemesis(cluster, front, clients, recorder, local.faults(), seed, log);
      boolean settled = go(clients, () -> nemesis.round(faultTime));
      nemesis.checkAlive();
      if (settled
          && local.cells() == 1
          && local.faults().contains(FaultKind.LOST_COORDINATORS)
          && nemesis.loseCoordinators()) {
        settle(clients);
      }
      nemesis.checkAlive();
    }
  }

  /** Drives a running cluster. Whoever causes the faults must heal them in each round's time. */
  public void run(List<String> urls, Path dir) throws IOException {
    try (var recorder = new Recorder(Files.createDirectories(dir));
        var front = new Front(urls, recorder);
        var clients = new Clients(front, seed, collections, null)) {
      fill(clients);
      go(
          clients,
          () -> {
            log.accept("cause faults now, and heal them by " + Instant.now().plus(faultTime));
            Clock.sleep(faultTime);
          });
    }
  }

  private interface Faults {
    void causeAndHeal() throws IOException;
  }

  private void fill(Clients clients) {
    log.accept("seed " + seed + ": filling " + collections + " collections");
    double filled = clients.fill(share);
    log.accept("the nodes are %.0f%% full".formatted(100 * filled));
    if (onDemand) {
      clients.addSleepers(filled);
    }
  }

  /** Returns whether the cluster settled after every round. */
  private boolean go(Clients clients, Faults faults) throws IOException {
    clients.startSearching(rate);
    for (int round = 1; round <= rounds; round++) {
      clients.startRound();
      faults.causeAndHeal();
      log.accept("round " + round + " of " + rounds + " is healed");
      if (!settle(clients)) {
        return false;
      }
    }
    return true;
  }

  private boolean settle(Clients clients) {
    boolean settled = clients.finishRound();
    if (!settled) {
      log.accept("the cluster did not settle");
      clients.collections().stream()
          .flatMap(name -> clients.watcher().wholeStatus(name).stream())
          .forEach(status -> log.accept(Json.REPLIES.writeValueAsString(status)));
    }
    return settled;
  }
}
