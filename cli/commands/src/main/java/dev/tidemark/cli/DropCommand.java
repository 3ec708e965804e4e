package dev.tidemark.cli;

import dev.tidemark.api.Checks;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.status.CollectionStatus;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drop", description = "Drop a collection and all its rows.")
final class DropCommand extends ClientCommand {
  @Parameters(paramLabel = "COLLECTION")
  String collection;

  @Option(names = "--yes", description = "Don't ask first. Only a terminal is ever asked.")
  boolean confirmed;

  @Option(
      names = "--cell",
      paramLabel = "NAME",
      description = "Where two cells have the name: the one to drop it from.")
  @Nullable String cell;

  @Option(
      names = "--discard-changes",
      description = "With cells: keep no checkpoint of it for a day, and free its files now.")
  boolean discards;

  @Override
  void run(TidemarkClient client) {

    if (!confirmed && Output.isTerminal()) {
      String which =
          cell != null
              ? "in cell " + cell
              : ByteSize.format(client.admin().status(collection).bytes());
      String answer = IO.readln("Drop %s (%s)? Type its name: ".formatted(collection, which));
      if (!collection.equals(answer)) {
        throw Checks.bad("nothing was dropped");
      }
    }
    output.result(drop(client), () -> "Dropped " + collection + ".");
  }

  private CollectionStatus drop(TidemarkClient client) {
    if (discards) {
      return client.admin().dropDiscardingChanges(collection, cell);
    }
    return cell == null ? client.admin().drop(collection) : client.admin().drop(collection, cell);
  }
}
