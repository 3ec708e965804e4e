package dev.tidemark.core.planner.status;

import dev.tidemark.core.catalog.collection.Coverage;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.status.Problem;
import dev.tidemark.model.status.Wait;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the planner knows to be wrong with one collection. */
record CollectionProblems(PlannerState planner, CollectionRuntime runtime) {

  private static final long LAGGING_MS = 10_000;

  List<Problem> find(@Nullable Wait blocked) {
    var found = new ArrayList<Problem>(0);
    runtime.gate().problem().ifPresent(found::add);
    if (blocked != null) {
      found.add(
          problem(Problem.Kind.BLOCKED, "is blocked: " + blocked.message(), blocked.remedy()));
    }
    runtime
        .jobs()
        .setback()
        .map(it -> problem(Problem.Kind.JOBS_FAILING, "is held up: " + it.describe(), it.remedy()))
        .ifPresent(found::add);
    missingCopy().ifPresent(found::add);
    long lagMs = runtime.replicas().lagMs();
    if (blocked == null && lagMs > LAGGING_MS) {
      found.add(
          problem(
              Problem.Kind.LAGGING,
              "has a saved change that has waited %d s to be served".formatted(lagMs / 1_000),
              "its waits name the node or the load that holds it up"));
    }
    return found;
  }

  /** A cluster of one node is not missing a second copy, but a node that is down still counts. */
  private Optional<Problem> missingCopy() {
    ReplicaSet collection = runtime.replicas();
    Coverage serving = Coverage.of(collection.routable().stream().filter(this::isLive).toList());
    int fewest = serving.fewest(collection.allShards());
    int asked = runtime.state().spec().copies();
    if (fewest >= asked || collection.isDraft() || isAsleepOrLoading()) {
      return Optional.empty();
    }
    int wanted =
        (int) planner.nodes().stream().filter(node -> !node.isDraining()).limit(asked).count();
    if (fewest >= wanted) {
      return Optional.empty();
    }
    ShardSet shards = collection.allShards().minus(serving.atLeast(fewest + 1));
    List<String> down =
        collection.placement().following().stream()
            .filter(copy -> !isLive(copy))
            .map(Copy::node)
            .distinct()
            .toList();
    return Optional.of(
        problem(
            Problem.Kind.COPY_MISSING,
            "is missing a copy: shards %s have %d of %d in service"
                .formatted(shards, fewest, wanted),
            down.isEmpty()
                ? "nothing while a copy loads; otherwise start or add a node with room"
                : "start %s, or add a node with room for a new copy"
                    .formatted(String.join(" and ", down))));
  }

  /** Some on-demand collection always is, and its copies are not missing. */
  private boolean isAsleepOrLoading() {
    ReplicaSet collection = runtime.replicas();
    List<Copy> live = collection.placement().serving().stream().filter(this::isLive).toList();
    return collection.isAsleep()
        || (collection.maySleep()
            && !runtime.isStuck()
            && Coverage.of(live).fewest(collection.allShards())
                >= Math.min(runtime.state().spec().copies(), planner.nodes().size()));
  }

  private boolean isLive(Copy copy) {
    return runtime.replicas().of(copy).node().isLive();
  }

  private Problem problem(Problem.Kind kind, String what, String remedy) {
    return new Problem(kind, runtime.name(), runtime.name() + " " + what, remedy);
  }
}
