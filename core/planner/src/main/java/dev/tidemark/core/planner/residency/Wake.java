package dev.tidemark.core.planner.residency;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * One collection that somebody wants awake. It waits for room while the collection is asleep, and
 * from then on holds it awake: while it loads, and until the searches that waited have ended.
 *
 * <p>The hold is a lease that only progress renews. While a retry renewed it, a caller who could
 * never be answered starved other sleepers, and kept saved writes from loading ({@code HoldsTest}).
 */
final class Wake {
  /** A caller is told this often that the collection is still waking, and asks again. */
  private static final long PATIENCE_MS = 1_000;

  /** A hold outlasts its last progress by this long, and so does a search that never ends. */
  private static final long LEASE_MS = 2_000;

  /** A node's searches of the collection, or of one of its drafts. */
  private record Caller(
      CollectionRuntime target, long ticket, Outcome<Object> outcome, long until) {}

  final CollectionRuntime collection;

  /** Those that are to fit beside it, if they can. */
  List<CollectionRuntime> drafts = List.of();

  /** When it was first the oldest that waits for room. */
  long firstInLineAt = Long.MAX_VALUE;

  /** The last change that was saved before it. */
  private final long through;

  private final List<Caller> callers = new ArrayList<>();

  /** When each ticket that has been answered runs out. */
  private final Map<Long, Long> tickets = new HashMap<>();

  private long wantedUntil;
  private long heldUntil;

  /** Whether any search has been let in since its copies were placed. */
  private boolean searched;

  Wake(CollectionRuntime collection) {
    this.collection = collection;
    through = collection.state().counters().change();
  }

  void add(CollectionRuntime target, long ticket, Outcome<Object> outcome) {
    callers.add(new Caller(target, ticket, outcome, now() + PATIENCE_MS));
  }

  void used(long ticket) {
    tickets.remove(ticket);
  }

  /** Its turn begins. */
  void placed() {
    firstInLineAt = Long.MAX_VALUE;
    searched = false;
    progressed();
  }

  void progressed() {
    heldUntil = now() + LEASE_MS;
  }

  /** Whether its collection may not be put to sleep for another's sake. */
  boolean holds() {
    return now() < heldUntil || (!collection.replicas().isDropped() && isLoading());
  }

  /** Keeps its place for a caller who is about to ask again. */
  void prolong() {
    wantedUntil = now() + PATIENCE_MS;
  }

  boolean hasRunningSearches() {
    return !tickets.isEmpty();
  }

  boolean isAwaited() {
    return !callers.isEmpty() || now() < wantedUntil;
  }

  /** The drafts that searches wait for. */
  List<CollectionRuntime> searchedDrafts() {
    return callers.stream()
        .map(Caller::target)
        .filter(it -> it.replicas().isDraft())
        .distinct()
        .toList();
  }

  /** Answers the callers whose searches can run, or who have waited long enough to hear. */
  void answer() {
    if (!collection.replicas().isDropped() && isLoading()) {
      progressed();
    }
    tickets.values().removeIf(until -> until <= now());
    callers.removeIf(this::answer);
  }

  private boolean answer(Caller caller) {
    CollectionRuntime target = caller.target();
    if (target.replicas().isDropped()) {
      // Its node asks again, and finds what has become of the name.
      caller.outcome().answer(new Call.Woken(List.of(), List.of(), true));
      return true;
    }
    List<String> admitting = admitting(target);
    if (!admitting.isEmpty()) {
      tickets.put(caller.ticket(), now() + LEASE_MS);
      if (!searched) {
        searched = true;
        progressed();
      }
    } else if (now() >= caller.until()) {
      prolong();
    } else {
      return false;
    }
    caller.outcome().answer(new Call.Woken(entries(target), admitting, true));
    return true;
  }

  void refuse(TidemarkException why) {
    callers.forEach(caller -> caller.outcome().refused().accept(why));
    callers.clear();
  }

  static List<NodeInfo> entries(CollectionRuntime target) {
    ReplicaSet replicas = target.replicas();
    return replicas.placement().following().stream()
        .map(copy -> replicas.of(copy).node().info())
        .distinct()
        .toList();
  }

  /** The live entries that have said that they admit searches of every shard. */
  private static List<String> admitting(CollectionRuntime target) {
    ReplicaSet replicas = target.replicas();
    if (replicas.isWaking() || !replicas.isCoveredBy(ReplicaState::isInSync)) {
      return List.of();
    }
    return replicas.replicas().stream()
        .filter(entry -> entry.isEntry() && entry.node().isLive())
        .filter(
            entry ->
                target
                    .barrier()
                    .admittedBy(entry)
                    .filter(route -> replicas.isCoveredBy(route.copies()))
                    .isPresent())
        .map(entry -> entry.node().id())
        .toList();
  }

  /** A load goes on when its searches have given up, or one that outlasts them would never end. */
  boolean isOver() {
    return callers.isEmpty()
        && (collection.replicas().isDropped()
            || (!isAwaited() && tickets.isEmpty() && !isLoading()));
  }

  /** Whether its copies are on their way to serving all that was saved before it. */
  boolean isLoading() {
    ReplicaSet replicas = collection.replicas();
    CollectionState state = collection.state();
    boolean unfinished =
        replicas.isWaking()
            || (state.spec().opaque()
                && !state.waiting().isEmpty()
                && state.waiting().getFirst().number() <= through);
    return unfinished
        && hasCopiesWhere(it -> it.node().isLive())
        && !collection.isStuck()
        && collection.unloaded().lack() == null;
  }

  /** Whether every shard has a copy that passes {@code test}. */
  boolean hasCopiesWhere(Predicate<ReplicaState> test) {
    ReplicaSet replicas = collection.replicas();
    return replicas.isCoveredBy(
        replicas.placement().following().stream()
            .filter(it -> test.test(replicas.of(it)))
            .toList());
  }

  /** Until then, an entry's old route might pin the very room that the new copies wait for. */
  boolean hasStoppedAdmitting() {
    return collection.replicas().replicas().stream()
        .filter(replica -> replica.node().isLive())
        .allMatch(it -> it.reader().admitting() == null && it.reader().offered() == null);
  }

  private long now() {
    return collection.replicas().now();
  }
}
