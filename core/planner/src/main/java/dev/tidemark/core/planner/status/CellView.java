package dev.tidemark.core.planner.status;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.NamePage;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.status.ClusterHealth;
import dev.tidemark.model.status.ClusterStatus;
import dev.tidemark.model.status.Freshness;
import dev.tidemark.model.status.Memory;
import dev.tidemark.model.status.NodeStatus;
import dev.tidemark.model.status.Problem;
import dev.tidemark.model.status.State;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * All that status says of the cell. It is read on the lister's thread.
 *
 * @param active the drafts, and the collections that are not quiet, oldest first
 * @param byName every collection
 */
public record CellView(
    Totals totals, List<CollectionView> active, NavigableMap<String, CollectionView> byName) {
  /** What is not about one collection. */
  public record Totals(
      long term, List<Node> nodes, int workers, Freshness freshness, List<Problem> ofJobs) {}

  /**
   * One query node, as it last reported.
   *
   * @param strandsSleepers whether it is draining, and some sleeper could not wake without it
   */
  public record Node(
      NodeInfo info,
      boolean live,
      boolean draining,
      long reserve,
      Memory memory,
      double load,
      Map<String, Long> heat,
      boolean warming,
      boolean stopping,
      boolean strandsSleepers) {}

  private Stream<CollectionView> withoutDrafts() {
    return active.stream().filter(each -> !each.isDraft());
  }

  Call.Summaries summaries(NamePage page) {
    return new Call.Summaries(page.of(byName).stream().map(CollectionView::summary).toList());
  }

  public Call.Summaries activeSummaries() {
    return new Call.Summaries(withoutDrafts().map(CollectionView::summary).toList());
  }

  /** A node is safe to stop if others have its shards in sync, and can carry its searches. */
  public Call.Nodes nodes() {
    var takeover = new Takeover(totals.nodes(), active);
    return new Call.Nodes(
        totals.nodes().stream()
            .map(node -> status(node, takeover.heldBy(node).size(), takeover.isSafe(List.of(node))))
            .sorted(
                Comparator.comparingInt((NodeStatus node) -> node.id().length())
                    .thenComparing(NodeStatus::id))
            .toList());
  }

  /** Takes each of these nodes in turn, if it is safe to stop along with those taken so far. */
  public Call.Nodes stoppable(List<String> ids) {
    var takeover = new Takeover(totals.nodes(), active);
    var together = new ArrayList<Node>();
    for (Node node :
        ids.stream().distinct().map(takeover::node).flatMap(Optional::stream).toList()) {
      together.add(node);
      if (!takeover.isSafe(together)) {
        together.removeLast();
      }
    }
    return new Call.Nodes(
        together.stream().map(node -> status(node, takeover.heldBy(node).size(), true)).toList());
  }

  private static NodeStatus status(Node node, int copies, boolean safeToStop) {
    NodeInfo info = node.info();
    return new NodeStatus(
        info.id(),
        info.url(),
        info.machine(),
        info.zone(),
        node.live(),
        node.draining(),
        safeToStop,
        info.budgetBytes(),
        node.reserve(),
        node.memory(),
        copies,
        node.load());
  }

  public ClusterStatus cluster() {
    List<State> states = withoutDrafts().map(CollectionView::state).toList();
    int up = (int) totals.nodes().stream().filter(Node::live).count();
    return new ClusterStatus(
        "",
        totals.term(),
        List.of(),
        up,
        totals.nodes().size() - up,
        totals.workers(),
        byName.size(),
        Collections.frequency(states, State.ROLLING),
        Collections.frequency(states, State.BLOCKED),
        (int) withoutDrafts().filter(CollectionView::crowded).count(),
        totals.freshness(),
        ClusterHealth.of(problems()));
  }

  private Stream<Problem> problems() {
    Stream.Builder<Problem> found = Stream.builder();
    if (totals.workers() == 0) {
      found.add(
          new Problem(
              Problem.Kind.NO_WORKER,
              "",
              "no worker is running, so large writes fail and nothing is compacted",
              "start a worker"));
    }
    totals.ofJobs().forEach(found);
    for (Node node : totals.nodes()) {
      if (!node.live()) {
        String id = node.info().id();
        found.add(
            new Problem(
                Problem.Kind.NODE_DOWN,
                id,
                "node " + id + " is down",
                "start it again, or drain and forget it"));
      }
    }
    withoutDrafts().forEach(collection -> collection.problems().forEach(found));
    // A draft may lag or have one copy, but its owner must hear if it is stuck or refuses writes.
    active.stream()
        .filter(CollectionView::isDraft)
        .flatMap(draft -> draft.problems().stream())
        .filter(
            each ->
                each.kind() == Problem.Kind.BLOCKED
                    || each.kind() == Problem.Kind.JOBS_FAILING
                    || each.kind().refusesWrites())
        .forEach(found);
    return found.build();
  }
}
