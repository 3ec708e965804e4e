package dev.tidemark.cli;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.status.UpgradeStatus;
import java.util.Objects;
import picocli.CommandLine.Command;

@Command(
    name = "upgrade",
    description = "Follow a rolling upgrade, and make it final.",
    subcommands = {UpgradeCommand.Status.class, UpgradeCommand.Finalize.class})
final class UpgradeCommand {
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
        ? "%s. Every process supports %d: run 'tidemark upgrade finalize' once you will not go back."
            .formatted(now, status.newestLevel())
        : "%s. Level %d waits for %s."
            .formatted(now, status.newestLevel(), String.join(", ", status.waitingFor()));
  }
}
