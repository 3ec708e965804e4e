package dev.tidemark.cli;

import dev.tidemark.client.Admin;
import dev.tidemark.model.status.CollectionStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "synonyms", description = "Add to a collection's synonyms, or replace them.")
final class SynonymsCommand extends RollCommand {
  @Parameters(
      index = "1..*",
      paramLabel = "GROUP",
      description = "Words or phrases that mean the same, such as 'tv,television set'.")
  List<String> groups = new ArrayList<>();

  @Option(names = "--replace", description = "Remove all others.")
  boolean replace;

  @Override
  CollectionStatus start(Admin admin) {
    List<List<String>> given = groups.stream().map(SynonymsCommand::phrases).distinct().toList();
    CollectionStatus status =
        replace
            ? admin.setSynonyms(collection, given)
            : given.isEmpty() ? admin.status(collection) : admin.addSynonyms(collection, given);
    (given.isEmpty() ? admin.synonyms(collection) : given)
        .forEach(group -> output.note(String.join(", ", group)));
    return status;
  }

  private static List<String> phrases(String group) {
    return Stream.of(group.split(",", -1)).map(String::strip).toList();
  }
}
