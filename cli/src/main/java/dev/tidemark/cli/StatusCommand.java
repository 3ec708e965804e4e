package dev.tidemark.cli;

import dev.tidemark.client.Admin;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.ClusterStatus;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.CollectionSummary;
import dev.tidemark.model.status.NodeStatus;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "status", description = "Show the cluster, or one collection.")
final class StatusCommand extends ClientCommand {
  private static final Duration REFRESH = Duration.ofSeconds(1);
  private static final String CLEAR_SCREEN = "\033[H\033[J";

  record Overview(
      ClusterStatus cluster, List<NodeStatus> nodes, List<CollectionSummary> collections) {}

  @Parameters(arity = "0..1", paramLabel = "COLLECTION")
  @Nullable String collection;

  @Option(names = "--watch", description = "Show it again every second, through any outage.")
  boolean watch;

  @Override
  void run(TidemarkClient client) throws InterruptedException {
    show(client.admin());
    while (watch && !output.spec.commandLine().getOut().checkError()) {
      Thread.sleep(REFRESH);
      try {
        show(client.admin());
      } catch (TidemarkException e) {
        if (!e.code().retryable()) {
          throw e;
        }
        output.note("No fresh status: " + e.getMessage());
      }
    }
  }

  private void show(Admin admin) {
    if (collection != null) {
      CollectionStatus status = admin.status(collection);
      print(status, StatusText.collection(status));
    } else {
      var all = new Overview(admin.cluster(), admin.nodes(), admin.collections());
      print(
          all,
          String.join(
              "\n",
              StatusText.cluster(all.cluster()),
              StatusText.nodes(all.nodes()),
              StatusText.collections(all.collections())));
    }
  }

  private void print(Object value, String text) {
    if (watch && !output.json && Output.isTerminal()) {
      output.spec.commandLine().getOut().print(CLEAR_SCREEN);
    }
    output.result(value, () -> text);
  }
}
