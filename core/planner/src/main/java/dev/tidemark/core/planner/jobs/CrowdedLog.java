package dev.tidemark.core.planner.jobs;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Tail;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.protocol.Timing;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * Has tails flushed for the sake of the coordinators' heap, so that a third of their room stays
 * free. A sizable tail sees to that itself, in {@link Flushes#isLarge}. But thousands of small ones
 * that nobody wrote to filled the room, and others' writes were refused for ten minutes ({@code
 * HeapSharesTest}).
 *
 * <p>It goes round the catalog, where dormant collections are too, and takes each tail that is at
 * least half as large as the average.
 */
public final class CrowdedLog {
  private static final int FLUSHES_AT_ONCE = 64;
  private static final int LOOKS_PER_TICK = 4_096;

  private record Asked(long through, long bytes, long at) {}

  private final PlannerState planner;
  private final Function<String, Flushes> flushesOf;
  private final Map<String, Asked> asked = new HashMap<>();
  private final Deque<String> round = new ArrayDeque<>();

  public CrowdedLog(PlannerState planner, Function<String, Flushes> flushesOf) {
    this.planner = planner;
    this.flushesOf = flushesOf;
  }

  /** To be called at each tick. */
  public void relieve() {
    Catalog catalog = planner.catalog();
    asked.entrySet().removeIf(each -> isOver(each.getKey(), each.getValue()));
    long excess =
        catalog.tailBytesWithCopies()
            - planner.settings().tailBytes() * 2 / 3
            - asked.values().stream().mapToLong(Asked::bytes).sum();
    if (excess > 0 && round.isEmpty()) {
      catalog.collections().forEach(state -> round.add(state.spec().name()));
    }

    int looks = Math.min(LOOKS_PER_TICK, round.size());
    for (; looks > 0 && excess > 0 && asked.size() < FLUSHES_AT_ONCE; looks--) {
      String name = round.remove();
      Tail tail = tailOf(name);
      long bytes = tail.log().heapBytes() * (1 + catalog.draftsOf(name).size());
      if (2 * bytes * catalog.tails() >= catalog.tailBytesWithCopies()
          && tail.hasServed()
          && asked.putIfAbsent(name, new Asked(tail.length(), bytes, planner.now())) == null) {
        flushesOf.apply(name).want();
        excess -= bytes;
      }
    }
  }

  /** A flush that has stalled gives its place to another. */
  private boolean isOver(String name, Asked flush) {
    return tailOf(name).log().lastThrough(flush.through()) == 0
        || planner.now() - flush.at() >= Timing.STALL_MS;
  }

  private Tail tailOf(String name) {
    return planner.catalog().collection(name).map(CollectionState::tail).orElse(Tail.EMPTY);
  }
}
