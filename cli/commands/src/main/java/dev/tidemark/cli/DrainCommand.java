package dev.tidemark.cli;

import dev.tidemark.api.NodeList;
import dev.tidemark.client.Admin;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drain", description = "Move every copy off a node, and wait until it may stop.")
final class DrainCommand extends ClientCommand {
  private static final Duration POLL = Duration.ofMillis(200);

  @Parameters(paramLabel = "NODE")
  String node;

  @ArgGroup Instead instead = new Instead();

  static final class Instead {
    @Option(
        names = "--check",
        description = "Move nothing, and fail unless it is safe to stop now.")
    boolean check;

    @Option(names = "--cancel", description = "Let the node take copies again.")
    boolean cancel;

    @Option(names = "--forget", description = "Remove a drained and stopped node from the cluster.")
    boolean forget;
  }

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long to wait for that. Default: 600, and 0 with --check.")
  @Nullable Integer waitSeconds;

  @Override
  void run(TidemarkClient client) throws InterruptedException {
    Admin admin = client.admin();
    if (instead.cancel) {
      output.result(find(admin.undrain(node)), () -> node + " takes copies again.");
    } else if (instead.forget) {
      output.result(new NodeList(admin.forget(node)), () -> node + " is forgotten.");
    } else if (instead.check) {
      output.result(await(admin, 0, NodeStatus::safeToStop), () -> node + " is safe to stop.");
    } else {
      admin.drain(node);
      output.note("Moving every copy off " + node + ".");
      NodeStatus drained = await(admin, 600, status -> status.safeToStop() && status.copies() == 0);
      output.result(drained, () -> node + " holds nothing, and is safe to stop.");
    }
  }

  private NodeStatus await(Admin admin, int defaultSeconds, Predicate<NodeStatus> done)
      throws InterruptedException {
    long seconds = Objects.requireNonNullElse(waitSeconds, defaultSeconds);
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
    while (true) {
      NodeStatus status = find(admin);
      if (done.test(status)) {
        return status;
      }
      if (System.nanoTime() - deadline >= 0) {
        throw new TidemarkException(ErrorCode.TIMEOUT, whyNot(status));
      }
      Thread.sleep(POLL);
    }
  }

  private String whyNot(NodeStatus status) {
    String safety =
        status.safeToStop()
            ? node + " can stop without a failed search, but is not empty yet"
            : node
                + " is not safe to stop: it holds the only in-sync copy of some shard or room that an on-demand collection needs to wake, or the others are still warming up, or are too busy to take its searches";
    return status.draining()
        ? safety + ". The drain goes on. If it is stuck, the other nodes are too few or too full"
        : safety;
  }

  /** Another cell's outage does not hold a drain up. */
  private NodeStatus find(Admin admin) {
    List<NodeStatus> reached = admin.reachableNodes().nodes();
    return find(
        reached.stream().anyMatch(each -> each.id().equals(node)) ? reached : admin.nodes());
  }

  private NodeStatus find(List<NodeStatus> nodes) {
    return nodes.stream()
        .filter(status -> status.id().equals(node))
        .findFirst()
        .orElseThrow(() -> new TidemarkException(ErrorCode.NOT_FOUND, "there is no node " + node));
  }
}
