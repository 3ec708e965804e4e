package dev.tidemark.cli;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.status.ChangeTrace;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.Wait;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "explain",
    description = "Say what a collection waits for, or where a write spent its time.")
final class ExplainCommand extends ClientCommand {
  @Parameters(paramLabel = "COLLECTION")
  String collection;

  @Option(
      names = "--change",
      paramLabel = "NUMBER",
      description = "Show where this write spent its time, stage by stage.")
  @Nullable Long change;

  @Override
  void run(TidemarkClient client) {
    if (change != null) {
      ChangeTrace trace = client.admin().trace(collection, change);
      output.result(trace, () -> stages(trace));
      return;
    }
    CollectionStatus status = client.admin().status(collection);
    output.result(status, () -> StatusText.headline(status) + "\n\n" + waits(status.waits()));
  }

  private static String waits(List<Wait> waits) {
    return waits.isEmpty()
        ? "Nothing holds it up."
        : waits.stream().map(wait -> "- " + StatusText.of(wait)).collect(Collectors.joining("\n"));
  }

  private static String stages(ChangeTrace trace) {
    var table = new Table("STAGE", "PROCESS", "MS");
    trace
        .stages()
        .forEach(
            span -> table.add(span.stage().label(), span.process(), "%.1f".formatted(span.ms())));
    String outcome =
        trace.served() ? "was served by every entry after" : "is not served by every entry after";
    return "Change %d of %s %s %.1f ms.%n%n%s"
        .formatted(trace.change(), trace.collection(), outcome, trace.totalMs(), table);
  }
}
