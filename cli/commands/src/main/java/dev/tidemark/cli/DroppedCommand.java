package dev.tidemark.cli;

import dev.tidemark.coordinator.backup.RemoteCatalog;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.Wire;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "dropped",
    description = "List the checkpoints that a cell keeps of dropped collections, or discard one.")
final class DroppedCommand implements Runnable {
  record Kept(long id, String collection, long saved, long bytes, long expiresInMs) {}

  @Mixin GroupOptions group;
  @Mixin Output output;

  @Option(names = "--discard", paramLabel = "ID", description = "Delete this one, for good.")
  @Nullable Long discard;

  @Override
  public void run() {
    try (Wire wire = group.connect()) {
      var catalog = new RemoteCatalog(wire, group.coordinators);
      List<Kept> all = catalog.dropped(null).stream().map(DroppedCommand::describe).toList();
      if (discard == null) {
        output.result(all, () -> all.isEmpty() ? "This cell keeps none." : table(all));
      } else {
        Kept one = find(all, discard);
        catalog.discardDropped(one.collection(), List.of(one.id()));
        output.result(one, () -> "Discarded the checkpoint of " + one.collection() + ".");
      }
    }
  }

  private static Kept describe(Call.DroppedList.Entry entry) {
    return new Kept(
        entry.id(), entry.collection(), entry.saved(), entry.bytes(), entry.expiresInMs());
  }

  private static Kept find(List<Kept> all, long id) {
    return all.stream()
        .filter(each -> each.id() == id)
        .findAny()
        .orElseThrow(
            () ->
                new TidemarkException(
                    ErrorCode.NOT_FOUND, "this cell keeps no dropped collection with id " + id));
  }

  private static String table(List<Kept> all) {
    var table = new Table("ID", "COLLECTION", "SAVED", "STORED", "KEPT");
    for (Kept each : all) {
      table.add(
          each.id(),
          each.collection(),
          each.saved(),
          ByteSize.format(each.bytes()),
          Math.ceilDiv(each.expiresInMs(), Duration.ofHours(1).toMillis()) + " h more");
    }
    return table.toString();
  }
}
