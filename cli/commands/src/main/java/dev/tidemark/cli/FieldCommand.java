package dev.tidemark.cli;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.Field;
import dev.tidemark.model.status.CollectionStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "field", description = "Add a field to a collection. Older rows lack it.")
final class FieldCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "COLLECTION")
  String collection;

  @Parameters(
      index = "1",
      paramLabel = "NAME:TYPE",
      converter = DefinitionOptions.FieldConverter.class,
      description = "As for create.")
  Field field;

  @Override
  void run(TidemarkClient client) {
    CollectionStatus status = client.admin().addField(collection, field);
    output.result(
        status, () -> collection + " has " + DefinitionOptions.format(status.fields()) + ".");
  }
}
