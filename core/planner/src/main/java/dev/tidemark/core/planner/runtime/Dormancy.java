package dev.tidemark.core.planner.runtime;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.planner.jobs.Flushes;
import dev.tidemark.core.planner.state.PlannerState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * Says when a sleeper's {@link CollectionRuntime} can go, and when it is needed again. A sleeper
 * without one is <em>dormant</em>: it is only its state in the catalog, and costs no pass. Any call
 * about it makes a runtime afresh, as a new planner would.
 */
final class Dormancy {

  /** A runtime stays for this long after its last pass, since one call often brings another. */
  private static final long LINGER_MS = 3_000;

  private static final int MAX_PER_TICK = 256;
  private static final int INHERITED_PER_TICK = 40;

  private final PlannerState planner;

  /** When each sleeper's runtime may go, the soonest first. */
  private final SequencedMap<CollectionRuntime, Long> lingering = new LinkedHashMap<>();

  /** When the tail of each dormant collection that has one is to be flushed. */
  private final SequencedMap<String, Long> flushes = new LinkedHashMap<>();

  /** Those that began dormant. Each is looked at once, for a job that the last planner owed it. */
  private final Deque<String> inherited = new ArrayDeque<>();

  Dormancy(PlannerState planner) {
    this.planner = planner;
  }

  /** Says whether a new planner may leave a collection dormant for now. */
  boolean inherits(CollectionState state) {
    return isIdle(state) && inherited.add(state.spec().name());
  }

  /** An engine's own seals wait for the next wake, however long that is. */
  private boolean isIdle(CollectionState state) {
    return state.isAsleep()
        && state.draft() == null
        && state.placement().leaving().isEmpty()
        && state.next() == null
        && state.opening() == null
        && (state.waiting().isEmpty() || state.spec().opaque())
        && state.tail().unservedCount() == 0
        && planner.catalog().draftsOf(state.spec().name()).isEmpty();
  }

  void passed(CollectionRuntime runtime) {
    if (runtime.state().isAsleep()) {
      lingering.putLast(runtime, planner.now() + LINGER_MS);
    }
  }

  void forget(CollectionRuntime dropped) {
    lingering.remove(dropped);
    flushes.remove(dropped.name());
  }

  /** The runtimes that are to go now. The others linger on. */
  List<CollectionRuntime> takeUnneeded() {
    var unneeded = new ArrayList<CollectionRuntime>(0);
    for (CollectionRuntime runtime : takeDue(lingering)) {
      if (!isIdle(runtime.state()) || !runtime.hasNothingToKeep()) {
        passed(runtime);
        continue;
      }
      unneeded.add(runtime);
      if (runtime.state().tail().isEmpty()) {
        flushes.remove(runtime.name());
      } else {
        flushes.putIfAbsent(runtime.name(), planner.now() + Flushes.MAX_AGE_MS);
      }
    }
    return unneeded;
  }

  List<String> takeDueFlushes() {
    return takeDue(flushes);
  }

  /** None while a new planner is busy with the collections that are awake. */
  List<String> takeInherited() {
    int count = planner.now() < LINGER_MS ? 0 : Math.min(INHERITED_PER_TICK, inherited.size());
    return Stream.generate(inherited::remove).limit(count).toList();
  }

  private <T> List<T> takeDue(SequencedMap<T, Long> times) {
    var due = new ArrayList<T>(0);
    while (due.size() < MAX_PER_TICK
        && !times.isEmpty()
        && times.firstEntry().getValue() <= planner.now()) {
      due.add(times.pollFirstEntry().getKey());
    }
    return due;
  }
}
