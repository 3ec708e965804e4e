package dev.tidemark.core.planner.runtime;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.planner.barrier.RouteIds;
import dev.tidemark.core.planner.jobs.Workers;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.state.IgnoredLineCount;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The {@link CollectionRuntime} of every collection that is not {@linkplain Dormancy dormant}. */
public final class Runtimes {
  /** Each is visited this often with no event, unless there are very many. */
  private static final int TICKS_PER_ROUND = 10;

  private static final int MAX_VISITS_PER_TICK = 20;

  private final PlannerState planner;
  private final Ledgers ledgers;
  private final Workers workers;
  private final RouteIds routes;
  private final Map<String, CollectionRuntime> byName = new LinkedHashMap<>();
  private final Deque<ReplicaSet> unvisited = new ArrayDeque<>();

  /** Of the dormant collections that have any. */
  private final Map<String, IgnoredLineCount> ignoredLines = new HashMap<>();

  private final Dormancy dormancy;
  private int ticks;

  public Runtimes(PlannerState planner, Ledgers ledgers, Workers workers) {
    this.planner = planner;
    this.ledgers = ledgers;
    this.workers = workers;
    this.routes = new RouteIds(planner.catalog().term());
    dormancy = new Dormancy(planner);
    for (CollectionState state : planner.catalog().collections()) {
      if (!dormancy.inherits(state)) {
        resume(state.spec().name());
      }
    }
  }

  private CollectionRuntime resume(String name) {
    CollectionRuntime runtime = add(name);
    // Writes are admitted from the catalog's charges, before any node has reported.
    runtime.accounts().book();
    runtime.replicas().wakeAtNextTick();
    Optional.ofNullable(ignoredLines.remove(name))
        .ifPresent(runtime.replicas().ignoredLines()::continueFrom);
    return runtime;
  }

  /** For a collection that the catalog has. */
  public CollectionRuntime add(String name) {
    CollectionRuntime runtime = CollectionRuntime.of(planner, name, ledgers, routes, workers);
    byName.put(name, runtime);
    if (runtime.state().isAsleep()) {
      runtime.replicas().wakeAtNextTick(); // No placement brings a new sleeper its first pass.
    }
    return runtime;
  }

  public void remove(CollectionRuntime runtime) {
    byName.remove(runtime.name());
    dormancy.forget(runtime);
  }

  /** To be called after each pass. */
  public void passed(CollectionRuntime runtime) {
    dormancy.passed(runtime);
  }

  /** Lets go of the runtimes that sleepers no longer need, and shows each to {@code last} first. */
  public void retire(Consumer<CollectionRuntime> last) {
    for (CollectionRuntime runtime : dormancy.takeUnneeded()) {
      last.accept(runtime);
      byName.remove(runtime.name());
      runtime.replicas().retire();
      if (runtime.replicas().ignoredLines().total() > 0) {
        ignoredLines.put(runtime.name(), runtime.replicas().ignoredLines());
      }
    }
  }

  /** The collections that have no runtime now. */
  public List<CollectionState> dormant() {
    return planner.catalog().collections().stream()
        .filter(state -> !byName.containsKey(state.spec().name()))
        .toList();
  }

  /** A dormant collection gets one now. */
  public Optional<CollectionRuntime> find(String name) {
    CollectionRuntime runtime = byName.get(name);
    return runtime != null
        ? Optional.of(runtime)
        : planner.catalog().collection(name).map(_ -> resume(name));
  }

  public CollectionRuntime get(String name) {
    return find(name)
        .orElseThrow(
            () ->
                new TidemarkException(
                    ErrorCode.NOT_FOUND,
                    "there is no " + (DraftName.isDraft(name) ? "draft " : "collection ") + name));
  }

  public CollectionRuntime of(ReplicaState replica) {
    return get(replica.collection().name());
  }

  public Collection<CollectionRuntime> all() {
    return Collections.unmodifiableCollection(byName.values());
  }

  public Stream<CollectionRuntime> withoutDrafts() {
    return byName.values().stream().filter(runtime -> !runtime.replicas().isDraft());
  }

  public void tick() {
    if (++ticks >= TICKS_PER_ROUND && unvisited.isEmpty()) {
      ticks = 0;
      byName.values().forEach(runtime -> unvisited.add(runtime.replicas()));
    }
    int visits = Math.min(MAX_VISITS_PER_TICK, Math.ceilDiv(byName.size() + 1, TICKS_PER_ROUND));
    for (; visits > 0 && !unvisited.isEmpty(); visits--) {
      unvisited.removeFirst().wakeAtNextTick();
    }

    dormancy.takeInherited().forEach(this::find);
    // These keep their runtimes, so that status says why they could not wake.
    ledgers
        .wakeRoom()
        .misfits()
        .forEach(name -> find(name).ifPresent(it -> it.replicas().wakeAtNextTick()));
    dormancy.takeDueFlushes().forEach(name -> get(name).jobs().flushes().want());
    ledgers.tick();
  }
}
