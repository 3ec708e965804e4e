package dev.tidemark.cli;

import dev.tidemark.client.Admin;
import dev.tidemark.model.Residency;
import dev.tidemark.model.status.CollectionStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "residency", description = "Let a collection sleep, or keep it in memory.")
final class ResidencyCommand extends RollCommand {
  @Parameters(index = "1", paramLabel = "RESIDENCY", description = "memory or on_demand.")
  Residency residency;

  @Override
  CollectionStatus start(Admin admin) {
    return admin.setResidency(collection, residency);
  }
}
