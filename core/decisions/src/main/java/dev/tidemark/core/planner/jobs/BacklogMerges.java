package dev.tidemark.core.planner.jobs;

import dev.tidemark.core.catalog.Waiting;
import dev.tidemark.core.planner.compaction.Segments;
import dev.tidemark.core.planner.memory.Reservations;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.model.BuildRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Chooses seals that still wait to be served, to be merged into one that enters whole. Unlike
 * served segments they must stay in order, so the compaction policy has no say in it.
 */
record BacklogMerges(ReplicaSet collection, Reservations reservations) {
  /** A backlog of this many small seals is merged, once it has stood for {@link #AFTER_MS}. */
  private static final int BACKLOG = 64;

  private static final long AFTER_MS = 1_000;

  /** Says cheaply whether {@link #choose} is worth asking. */
  boolean mayHaveWork() {
    return collection.backlog().seals().size() >= BACKLOG || reservations.sealLacksRoom();
  }

  /**
   * The run to merge now, which may be empty.
   *
   * @param buildableBytes the most that a worker's heap can take
   * @param compacts whether a job for the served segments runs or is about to
   */
  List<Waiting.Seal> choose(BuildRules rules, long buildableBytes, boolean compacts) {
    if (collection.waitingEntries() > 0) {
      return List
          .of(); // They may lie between the seals. If they wait for long they become seals too.
    }
    List<Waiting.Seal> seals = Conversions.lastConvertedRun(collection);
    if (reservations.sealLacksRoom()) {
      // Seals need room only for their outcome, and later ones may replace the rows that don't fit.
      // It is the last resort: one at a time they might pass, with waste compacted between them.
      boolean stuck =
          !compacts
              && collection.state().next() == null
              && reservations.staged().isEmpty()
              && Objects.requireNonNull(reservations.shortage()).waitedMs() >= AFTER_MS;
      return stuck ? firstRun(seals, buildableBytes) : List.of();
    }
    if (seals.size() < BACKLOG) {
      return List.of();
    }
    // Large seals are left out, so that what they have loaded ahead is not wasted.
    List<Waiting.Seal> small =
        seals.reversed().stream()
            .takeWhile(
                seal -> seal.chargeFor(collection.allShards()) <= rules.maxSpanningBytes() / 2)
            .toList()
            .reversed();
    return small.size() >= BACKLOG && collection.waitedMs(small.getFirst()) >= AFTER_MS
        ? firstRun(small, Math.min(buildableBytes, rules.maxSegmentBytes()))
        : List.of();
  }

  /** The first run of two or more seals whose rows and indexes are at most so long. */
  private static List<Waiting.Seal> firstRun(List<Waiting.Seal> seals, long bytes) {
    var run = new ArrayList<Waiting.Seal>();
    long left = bytes;
    for (Waiting.Seal seal : seals) {
      long length = Segments.length(seal.pieces());
      if (length > left && run.size() >= 2) {
        break;
      } else if (length > left) {
        run.clear();
        left = bytes;
      }
      run.add(seal);
      left -= length;
    }
    return run.size() >= 2 ? run : List.of();
  }
}
