package dev.tidemark.cli;

import dev.tidemark.api.CellAbsence;
import dev.tidemark.api.CellList;
import dev.tidemark.api.ForgetCellRequest;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "forget-cell",
    description = "Remove a cell that is stopped for good, and free its names.")
final class ForgetCellCommand extends ClientCommand {
  @Parameters(paramLabel = "CELL")
  String cell;

  @Mixin OldCluster old;

  @Override
  void run(TidemarkClient client) {
    boolean isStopped = old.assumeStopped;
    try (ObjectStore store = old.openStore()) {
      if (store != null) {
        evict(client.admin().cellAbsence(cell), store);
        isStopped = true;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    output.result(
        new CellList(client.admin().forgetCell(cell, new ForgetCellRequest(isStopped))),
        () -> "Cell " + cell + " is forgotten.");
  }

  private void evict(CellAbsence absence, ObjectStore store) throws IOException {
    String cluster = absence.cluster();
    if (cluster == null) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "cell %s has not been in touch with this first cell, so its store cannot be told from another's. Stop it for good, and give --assume-stopped in place of --old-store"
              .formatted(cell));
    }
    long group = Long.parseUnsignedLong(cluster, 16);
    if (!store.tenancy().marked().contains(group) && !store.tenancy().isEvicted(group)) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "that is not the store of cell %s, which has a mark of cluster %s in stores/"
              .formatted(cell, cluster));
    }
    old.evictor(output).evictWithHeirs(store, group);
  }
}
