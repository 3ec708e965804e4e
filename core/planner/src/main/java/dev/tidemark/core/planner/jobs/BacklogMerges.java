package dev.tidemark.core.planner.jobs;

import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.compaction.Segments;
import dev.tidemark.core.planner.memory.Reservations;
import dev.tidemark.core.planner.memory.WriteAdmission;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Segment;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Chooses seals that still wait to be served, to be merged into one that enters whole. Unlike
 * served segments they must stay in order, so the compaction policy has no say in it.
 */
public final class BacklogMerges {
  /** A backlog of this many small seals is merged, once it has stood for {@link #AFTER_MS}. */
  private static final int BACKLOG = 64;

  private static final long AFTER_MS = 1_000;

  private final ReplicaSet collection;
  private final Reservations reservations;

  /** The last seal of the last run whose merged form found no room. */
  private long refusedThrough;

  /** The same of the last run that was merged, whether or not that found room. */
  private long triedThrough;

  BacklogMerges(ReplicaSet collection, Reservations reservations) {
    this.collection = collection;
    this.reservations = reservations;
  }

  /**
   * Lets a merge take the place of its seals only if it fits. Otherwise they load as they are.
   *
   * @throws TidemarkException with CONFLICT, so that its worker discards it
   */
  public void admit(Change.Fold merge, WriteAdmission room) {
    var ids = Set.copyOf(merge.inputs());
    List<Waiting.Seal> run =
        collection.backlog().seals().stream()
            .filter(seal -> seal.segments().stream().anyMatch(it -> ids.contains(it.id())))
            .toList();
    if (collection.isDraft()
        || run.isEmpty()
        || run.stream().anyMatch(Waiting.Seal::needsConverting)) {
      return; // A draft has only spare room, and what needs converting cannot load as it is.
    }
    List<Content> inputs =
        run.stream().flatMap(seal -> seal.segments().stream()).map(Segment::content).toList();
    String lack = room.tryAdmitMerge(inputs, merge.outputs());
    triedThrough = Math.max(triedThrough, run.getLast().number());
    if (lack != null) {
      refusedThrough = run.getLast().number();
      throw new TidemarkException(
          ErrorCode.CONFLICT, "these writes take less room unmerged, and " + lack);
    }
  }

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
      if (!stuck) {
        return List.of();
      }
      List<Waiting.Seal> run = firstRun(seals, buildableBytes);
      return run.isEmpty() || run.getLast().number() == refusedThrough ? mergedEarlier(seals) : run;
    }
    if (seals.size() < BACKLOG) {
      return List.of();
    }
    // Large seals are left out, so that what they have loaded ahead is not wasted.
    List<Waiting.Seal> small =
        seals.reversed().stream()
            .takeWhile(seal -> seal.number() > refusedThrough)
            .takeWhile(
                seal -> seal.chargeFor(collection.allShards()) <= rules.maxSpanningBytes() / 2)
            .toList()
            .reversed();
    return small.size() >= BACKLOG && collection.waitedMs(small.getFirst()) >= AFTER_MS
        ? firstRun(small, Math.min(buildableBytes, rules.maxSegmentBytes()))
        : List.of();
  }

  /**
   * A seal that an earlier leader merged, and that may shrink if it is merged again. Before 0.6.0 a
   * merge kept each patched row as text, and was saved whether or not it fitted ({@code
   * RoomCheckTest}).
   */
  private List<Waiting.Seal> mergedEarlier(List<Waiting.Seal> seals) {
    return seals.stream()
        .filter(seal -> seal.number() > triedThrough && !collection.isDraft())
        .filter(
            seal ->
                seal.segments().stream()
                    .anyMatch(
                        it -> it.origin() == Segment.Origin.FOLD && it.content().editCount() > 0))
        .limit(1)
        .toList();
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
