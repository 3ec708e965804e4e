package dev.tidemark.cli;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.ChangeTrace;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.Problem;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "explain",
    description = "Say what a collection waits for, or where a write spent its time.")
final class ExplainCommand extends ClientCommand {
  private static final Set<Problem.Kind> SHARED =
      Set.of(Problem.Kind.NO_WORKER, Problem.Kind.COORDINATOR_DOWN, Problem.Kind.WARNING);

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
    output.result(
        status, () -> StatusText.headline(status) + "\n\n" + reasons(status, shared(client)));
  }

  /** The cluster's problems that can hold up any collection, if the token may see them. */
  private static List<Problem> shared(TidemarkClient client) {
    try {
      return client.admin().reachableCluster().health().problems().stream()
          .filter(each -> SHARED.contains(each.kind()))
          .toList();
    } catch (TidemarkException e) {
      if (e.code() != ErrorCode.FORBIDDEN) {
        throw e;
      }
      return List.of();
    }
  }

  private static String reasons(CollectionStatus status, List<Problem> shared) {
    // What blocks it is the first of its waits, which say more.
    List<Problem> own =
        status.problems().stream().filter(each -> each.kind() != Problem.Kind.BLOCKED).toList();
    boolean free =
        status.waits().isEmpty()
            && shared.isEmpty()
            && own.stream().allMatch(each -> each.kind() == Problem.Kind.SLOW_FRESHNESS);
    return (free ? "Nothing holds it up.\n" : "")
        + HealthText.of(own)
        + status.waits().stream()
            .map(wait -> "- " + StatusText.of(wait) + "\n")
            .collect(Collectors.joining())
        + HealthText.of(shared);
  }

  private static String stages(ChangeTrace trace) {
    var table = new Table("STAGE", "PROCESS", "MS");
    trace
        .stages()
        .forEach(
            span -> table.add(span.stage().label(), span.process(), "%.1f".formatted(span.ms())));
    String outcome =
        trace.served() ? "was served by every entry after" : "is not served by every entry after";
    String longest =
        trace.stages().stream()
            .max(Comparator.comparingDouble(ChangeTrace.Span::ms))
            .map(
                span ->
                    "Its longest stage is %s, at %s: %s.%n"
                        .formatted(span.stage().label(), span.process(), span.meaning()))
            .orElse("");
    return "Change %d of %s %s %.1f ms.%n%s%n%s"
        .formatted(trace.change(), trace.collection(), outcome, trace.totalMs(), longest, table);
  }
}
