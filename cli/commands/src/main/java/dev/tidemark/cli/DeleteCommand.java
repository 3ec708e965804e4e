package dev.tidemark.cli;

import dev.tidemark.api.Filter;
import dev.tidemark.api.WriteResponse;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.Field;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "delete", description = "Delete the rows that pass some filters, as one change.")
final class DeleteCommand extends ClientCommand {
  @Parameters(paramLabel = "COLLECTION")
  String collection;

  @Option(
      names = "--filter",
      paramLabel = "FILTER",
      required = true,
      description = "As for search, which shows what would go: brand=Elm, 'price<=90'.")
  List<String> filters = new ArrayList<>();

  @Override
  void run(TidemarkClient client) {
    List<Field> fields = client.admin().status(collection).fields();
    List<Filter> filter = filters.stream().map(text -> FilterText.parse(text, fields)).toList();
    long change = client.delete(collection, filter);
    output.result(new WriteResponse(change), () -> "Saved the deletes as change " + change + ".");
  }
}
