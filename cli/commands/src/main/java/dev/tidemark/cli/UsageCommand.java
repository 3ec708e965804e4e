package dev.tidemark.cli;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.status.CollectionUsage;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "usage",
    description = "Show what each collection has used since it was created, and its sizes now.")
final class UsageCommand extends ClientCommand {

  record Result(List<CollectionUsage> collections) {}

  @Parameters(arity = "0..1", paramLabel = "PREFIX", description = "Only names that begin so.")
  String prefix = "";

  @Override
  void run(TidemarkClient client) {
    List<CollectionUsage> all = client.admin().usage(prefix).toList();
    output.result(new Result(all), () -> text(all));
  }

  private static String text(List<CollectionUsage> all) {
    var table =
        new Table(
            "COLLECTION",
            "SEARCHES",
            "CPU SECONDS",
            "WRITES",
            "ROWS WRITTEN",
            "IN MEMORY",
            "IN STORE");
    for (CollectionUsage each : all) {
      table.add(
          StatusText.inCell(each.name(), each.cell()),
          each.searches(),
          String.format(Locale.ROOT, "%.3f", each.cpuMicros() / 1e6),
          each.writes(),
          each.writtenRows(),
          ByteSize.format(each.memoryBytes()),
          ByteSize.format(each.storeBytes()));
    }
    return table.toString();
  }
}
