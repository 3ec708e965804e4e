package dev.tidemark.cli;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.status.CollectionStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(name = "create", description = "Create a collection.")
final class CreateCommand extends ClientCommand {
  @Parameters(paramLabel = "COLLECTION")
  String collection;

  @Mixin DefinitionOptions definition;

  @Override
  void run(TidemarkClient client) {
    if (definition.fields.isEmpty()) {
      throw new ParameterException(output.spec.commandLine(), "give at least one --field");
    }
    CollectionStatus status = client.admin().create(collection, definition.with(definition.fields));
    output.result(status, () -> StatusText.headline(status));
  }
}
