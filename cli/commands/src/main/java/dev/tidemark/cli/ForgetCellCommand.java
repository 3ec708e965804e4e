package dev.tidemark.cli;

import dev.tidemark.api.CellList;
import dev.tidemark.api.ForgetCellRequest;
import dev.tidemark.client.TidemarkClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "forget-cell",
    description = "Remove a cell that is stopped for good, and free its names.")
final class ForgetCellCommand extends ClientCommand {
  @Parameters(paramLabel = "CELL")
  String cell;

  @Mixin AssumeStopped assumeStopped;

  @Override
  void run(TidemarkClient client) {
    output.result(
        new CellList(client.admin().forgetCell(cell, new ForgetCellRequest(assumeStopped.given))),
        () -> "Cell " + cell + " is forgotten.");
  }
}
