package dev.tidemark.cli;

import dev.tidemark.client.TailFlush;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.status.UpgradeStatus;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "upgrade",
    description = "Prepare a rolling upgrade, follow it, and make it final.",
    subcommands = {
      UpgradeCommand.Flush.class,
      UpgradeCommand.Status.class,
      UpgradeCommand.Finalize.class
    })
final class UpgradeCommand {
  @Command(
      name = "flush",
      description = "Put every small write into a segment, and check that the feeds are paused.")
  static final class Flush extends ClientCommand {
    @Option(
        names = "--wait",
        paramLabel = "SECONDS",
        description = "How long to wait for each collection. Default: 600.")
    int waitSeconds = 600;

    @Override
    void run(TidemarkClient client) throws InterruptedException {
      new TailFlush(client.admin(), Duration.ofSeconds(waitSeconds)).run();
      output.result(
          Map.of("flushed", true),
          () -> "Every small write is in a segment. Keep the feeds paused.");
    }
  }

  @Command(name = "status", description = "Show the feature level, and what each process supports.")
  static final class Status extends ClientCommand {
    @Override
    void run(TidemarkClient client) {
      UpgradeStatus status = client.admin().upgradeStatus();
      var table = new Table("PROCESS", "RELEASE", "SUPPORTS");
      for (UpgradeStatus.Member each : status.processes()) {
        table.add(
            each.id(),
            Objects.toString(each.release(), "absent"),
            Objects.toString(each.levels(), ""));
      }
      output.result(status, () -> table + "\n" + summary(status));
    }
  }

  @Command(
      name = "finalize",
      description = "Raise the feature level. After that, the old release cannot come back.")
  static final class Finalize extends ClientCommand {
    @Override
    void run(TidemarkClient client) {
      UpgradeStatus status = client.admin().finalizeUpgrade();
      output.result(status, () -> summary(status));
    }
  }

  private static String summary(UpgradeStatus status) {
    String now = "The cluster is at feature level " + status.level();
    if (status.newestLevel() == status.level()) {
      return now + ", the newest that its processes support.";
    }
    return status.waitingFor().isEmpty()
        ? "%s. Every process supports %d: run 'tidemark upgrade finalize' once you will not go back. Small writes wait for that."
            .formatted(now, status.newestLevel())
        : "%s. Level %d waits for %s."
            .formatted(now, status.newestLevel(), String.join(", ", status.waitingFor()));
  }
}
