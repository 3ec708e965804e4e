package dev.tidemark.cli;

import dev.tidemark.local.ClusterOptions;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.local.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "up",
    description = "Run a whole cluster, or this machine's share of one, until it is stopped.")
final class UpCommand implements Callable<Integer> {
  private static final Duration WATCH = Duration.ofSeconds(1);

  @Spec CommandSpec spec;

  @Option(names = "--dir", description = "Where it keeps its data. Default: ./data.")
  Path dir = Path.of("data");

  @Option(
      names = "--port",
      defaultValue = ConnectionOptions.DEFAULT_PORT,
      description =
          "The first query node's HTTP port, or 0 for any. New processes take the free ones just above it. Default: ${DEFAULT-VALUE}, and any for the others.")
  int port;

  @Option(
      names = "--cells",
      paramLabel = "N",
      description = "Each has its own coordinators, --workers and --nodes. Default: 1.")
  int cells = 1;

  @Option(names = "--nodes", paramLabel = "N", description = "Query nodes. Default: 3.")
  int nodes = 3;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description = "Each node's budget for segments and indexes. Default: 256m.")
  long memory = 256L << 20;

  @Option(names = "--workers", paramLabel = "N", description = "Default: 1.")
  int workers = 1;

  @Option(names = "--coordinators", paramLabel = "N", description = "3 or 5. Default: 3.")
  int coordinators = 3;

  @Option(
      names = "--store",
      paramLabel = "LOCATION",
      description = "A directory or s3://bucket/prefix. Default: store, in --dir.")
  @Nullable String store;

  @Option(names = "--fault-hooks", description = "Let each process obey faults/ID.json, in --dir.")
  boolean faultHooks;

  @Mixin EngineOptions engines;
  @Mixin HistoryOption history;

  @ArgGroup(exclusive = false)
  @Nullable TopologyOptions topology;

  @Override
  public Integer call() throws InterruptedException {
    ClusterOptions options =
        LocalCluster.in(dir)
            .faultHooks(faultHooks)
            .arguments(Role.NODE, engines.arguments())
            .arguments(Role.COORDINATOR, history.arguments());
    if (topology != null) {
      options.share(
          topology.share(
              spec,
              "--port",
              "--cells",
              "--nodes",
              "--memory",
              "--workers",
              "--coordinators",
              "--store"));
    } else {
      options.port(port).cells(cells).nodes(nodes).memory(memory);
      options.portsFollow(spec.commandLine().getParseResult().hasMatchedOption("--port"));
      options.workers(workers).coordinators(coordinators);
    }
    if (store != null) {
      options.store(store.contains("://") ? store : Path.of(store).toAbsolutePath().toString());
    }
    try (LocalCluster cluster = options.start()) {
      var table = new Table("PROCESS", "PID", "URL");
      cluster.processes().forEach(process -> table.add(process, process.pid(), process.url()));
      say(table.toString());
      say("Data and logs are in " + cluster.dir() + ". Ctrl-C stops it.");
      say("Tidemark is ready at " + cluster.url());
      watch(cluster);
    }
    return 0;
  }

  /** Reports deaths and restarts, until a signal has the cluster stopped. */
  private void watch(LocalCluster cluster) throws InterruptedException {
    var down = new HashSet<LocalProcess>();
    boolean toldOfStandIn = false;
    while (!cluster.isStopped()) {
      if (!toldOfStandIn && cluster.hasLostStandIn()) {
        toldOfStandIn = true;
        say("The stand-in for S3 has stopped: see logs/store.log, and run 'up' again.");
      }
      for (LocalProcess process : cluster.processes()) {
        if (restartRequest(dir, process.id()).toFile().delete()) {
          down.add(process);
          cluster.stopAndStart(process);
        }
        if (process.isAlive()) {
          if (down.remove(process)) {
            say(process + " runs again, as process " + process.pid() + ".");
          }
        } else if (!cluster.isStopped() && down.add(process)) {
          say(process + " has stopped, and stays so. Its command is in cluster.json.");
        }
      }
      cluster.publish();
      Thread.sleep(WATCH);
    }
  }

  /** The file by which 'tidemark restart' asks for a process to be stopped and started. */
  static Path restartRequest(Path dir, String id) {
    return dir.resolve(id + ".restart");
  }

  private void say(String line) {
    spec.commandLine().getOut().println(line);
  }
}
