package dev.tidemark.core.planner.jobs;

import dev.tidemark.core.planner.memory.Ledger;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.function.Function;

/**
 * Has tails flushed for the sake of a node's memory, so that they keep two thirds of their room.
 * The rest is for bursts.
 *
 * <p>The tail that has held the most memory for the longest goes first. Sizes then follow the
 * square root of the rates, which gives the fewest flushes for the room. See
 * journal/tails-after-a-burst.md.
 */
public record CrampedTails(Jobs jobs, Function<ReplicaSet, CollectionJobs> jobsOf) {
  /**
   * Only a few outputs can pass through a full node at a time. When a burst made every tail due,
   * the busy ones waited behind a hundred that freed little, and writes stayed refused ({@code
   * CrampedTailsTest}).
   */
  public static final int FLUSHES_AT_ONCE = 8;

  private record Candidate(CollectionJobs collection, long bytes, double byteMs) {}

  /** To be called for each node at each tick. */
  public void relieve(Ledger ledger) {
    long excess = ledger.excessOfTails();
    if (excess <= 0) {
      return;
    }
    int places = FLUSHES_AT_ONCE;
    var candidates = new ArrayList<Candidate>();
    boolean anySize = ledger.hasManySmallTails();
    for (ReplicaState replica : anySize ? ledger.node().replicas() : ledger.sizableTails()) {
      long bytes = replica.share().tail();
      if (bytes == 0) {
        continue;
      }
      CollectionJobs collection = jobsOf.apply(replica.collection());
      Flushes flushes = collection.flushes();
      if ((anySize || !flushes.isSmall()) && flushes.canMakeRoom(collection.running())) {
        candidates.add(new Candidate(collection, bytes, (double) bytes * flushes.ageMs()));
      } else if (flushes.isMakingRoom(collection.running())) {
        places--;
        excess -= bytes;
      }
    }
    candidates.sort(Comparator.comparingDouble(Candidate::byteMs));
    for (; places > 0 && excess > 0 && !candidates.isEmpty(); places--) {
      Candidate best = candidates.removeLast();
      excess -= best.bytes();
      ledger.tailOutgrewShare();
      best.collection().flushes().makeRoom();
      jobs.review(best.collection());
    }
  }
}
