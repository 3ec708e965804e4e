package dev.tidemark.core.planner.status;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Copy;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.status.ClusterHealth;
import dev.tidemark.model.status.ClusterStatus;
import dev.tidemark.model.status.Freshness;
import dev.tidemark.model.status.Memory;
import dev.tidemark.model.status.NodeStatus;
import dev.tidemark.model.status.Problem;
import dev.tidemark.model.status.State;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All that status says of the cell. It is immutable, and is read off the promoting thread.
 *
 * @param collections with their drafts, oldest first
 */
public record CellView(Totals totals, List<CollectionView> collections) {
  /** What is not about one collection. */
  public record Totals(long term, List<Node> nodes, int workers, Freshness freshness) {}

  /** One query node, as it last reported. */
  public record Node(
      NodeInfo info,
      boolean live,
      boolean draining,
      long reserve,
      Memory memory,
      double load,
      boolean warming) {}

  private Stream<CollectionView> withoutDrafts() {
    return collections.stream().filter(each -> !each.isDraft());
  }

  public Call.Summaries summaries() {
    return new Call.Summaries(withoutDrafts().map(CollectionView::summary).toList());
  }

  /**
   * A node is safe to stop if others can take over what it does: they have its shards in sync, and
   * if it is serving searches they have also warmed up. Nodes that had just restarted were
   * otherwise left with all the load, and lost searches (journal/warming-up.md, ListingsTest).
   */
  public Call.Nodes nodes() {
    Set<String> warming = idsOf(Node::warming);
    Set<String> searched = idsOf(node -> node.load() > 0);
    var copies = new HashMap<String, Integer>();
    var needed = new HashSet<String>();
    for (CollectionView collection : collections) {
      for (String node :
          collection.catalog().placement().all().stream().map(Copy::node).distinct().toList()) {
        copies.merge(node, 1, Integer::sum);
        if (collection.dependsOn(node, searched.contains(node) ? warming : Set.of())) {
          needed.add(node);
        }
      }
    }
    return new Call.Nodes(
        totals.nodes().stream()
            .map(
                node ->
                    status(
                        node,
                        copies.getOrDefault(node.info().id(), 0),
                        !needed.contains(node.info().id())))
            .sorted(
                Comparator.comparingInt((NodeStatus node) -> node.id().length())
                    .thenComparing(NodeStatus::id))
            .toList());
  }

  private Set<String> idsOf(Predicate<Node> which) {
    return totals.nodes().stream()
        .filter(which)
        .map(node -> node.info().id())
        .collect(Collectors.toSet());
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
        states.size(),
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
              "no worker is running, so writes fail and nothing is compacted",
              "start a worker"));
    }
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
    return found.build();
  }
}
