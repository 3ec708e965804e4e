package dev.tidemark.cli;

import dev.tidemark.api.Checks;
import dev.tidemark.coordinator.CoordinatorConfig;
import dev.tidemark.coordinator.CoordinatorProcess;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.store.LeaseNote;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "coordinator", description = "Run one coordinator.")
final class CoordinatorCommand extends ServerCommand {
  private static final PlannerSettings DEFAULTS = PlannerSettings.DEFAULTS;

  @Option(
      names = "--members",
      required = true,
      split = ",",
      paramLabel = "ID=HOST:PORT",
      description = "The whole group, with this one. The same for each of them.")
  List<String> members = List.of();

  @Option(names = "--port", description = "For the cluster. Default: its own in --members.")
  @Nullable Integer port;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "For probes and metrics. Default: none.")
  @Nullable Integer httpPort;

  @Option(
      names = "--replace-after-ms",
      paramLabel = "MS",
      description =
          "How long a node is down before its copies are remade. Default: ${DEFAULT-VALUE}.")
  long replaceAfterMs = DEFAULTS.replaceAfterMs();

  @Option(
      names = "--epoch-ms",
      paramLabel = "MS",
      description =
          "Uploads last ten of these, and idempotency keys twenty. Default: ${DEFAULT-VALUE}.")
  long epochMs = DEFAULTS.epochMs();

  @Option(
      names = "--max-segment-bytes",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description = "Node budgets and worker heaps may lower it. Default: ${DEFAULT-VALUE}.")
  long maxSegmentBytes = DEFAULTS.maxSegmentBytes();

  @Option(
      names = "--snapshot-every",
      paramLabel = "N",
      description = "Log entries between snapshots. Default: ${DEFAULT-VALUE}.")
  int snapshotEvery = CoordinatorConfig.DEFAULT_SNAPSHOT_EVERY;

  @Mixin HistoryOption history;

  @Option(
      names = "--store-lease",
      paramLabel = "TIME",
      converter = HistoryOption.Length.class,
      description =
          "How long writes outlast an outage of the store, and a restore waits. Default: 30s.")
  Duration storeLease = LeaseNote.DEFAULT;

  @Option(
      names = "--acknowledge",
      paramLabel = "majority|store",
      description =
          "What must have a write before its reply. Default: majority. A lone coordinator always waits for the store.")
  Acknowledge acknowledge = Acknowledge.MAJORITY;

  enum Acknowledge {
    MAJORITY,
    STORE
  }

  @ArgGroup(exclusive = false)
  @Nullable Joining joining;

  static final class Joining {
    @Option(
        names = "--cell",
        required = true,
        paramLabel = "NAME",
        description = "Be this cell of a larger service. The first cell takes neither option.")
    String cell;

    @Option(
        names = "--join",
        required = true,
        split = ",",
        paramLabel = "HOST:PORT",
        description = "The first cell's coordinators.")
    List<String> first = List.of();
  }

  @Override
  Running start() throws IOException {
    List<Member> group = members.stream().map(Member::parse).toList();
    var coordinator =
        CoordinatorProcess.start(
            new CoordinatorConfig(
                id,
                group,
                dir,
                address(host, port != null ? port : ownPort(group)),
                httpPort == null ? null : address(host, httpPort),
                new PlannerSettings(
                    replaceAfterMs,
                    epochMs,
                    maxSegmentBytes,
                    PlannerSettings.checkpointsIn(Runtime.getRuntime().maxMemory())),
                snapshotEvery,
                wireOptions(),
                joining == null
                    ? null
                    : new CoordinatorConfig.Joining(Checks.cellName(joining.cell), joining.first),
                history.length,
                storeLease,
                acknowledge == Acknowledge.STORE));
    return new Running(coordinator::stop, coordinator.stopped());
  }

  private int ownPort(List<Member> group) {
    String address =
        group.stream()
            .filter(member -> member.id().equals(id))
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException("--members does not name " + id))
            .address();
    return Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
  }
}
