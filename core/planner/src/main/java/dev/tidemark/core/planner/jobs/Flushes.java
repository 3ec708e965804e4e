package dev.tidemark.core.planner.jobs;

import dev.tidemark.core.catalog.collection.Checkpoint;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.FlushRules;
import dev.tidemark.core.catalog.collection.SavedRows;
import dev.tidemark.core.catalog.collection.Tail;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.compaction.Compaction;
import dev.tidemark.core.planner.memory.Footprint;
import dev.tidemark.core.planner.memory.Ledger;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Piece;
import dev.tidemark.model.TailCut;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.WriteLog;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the tail entries that a worker is to build into segments. Each flush costs an upload and
 * a base version, so entries that are in service stay until one of these holds:
 *
 * <ul>
 *   <li>they fill a segment, or have waited for ten minutes;
 *   <li>they take more than their share of the coordinators' room, or {@link CrampedTails} wants a
 *       node's back;
 *   <li>something waits for them as segments: a compaction, a listing or a later seal;
 *   <li>their writers have paused, and they are enough of the collection to matter to its waste and
 *       its summary. While writes are refused, any are.
 * </ul>
 *
 * Entries that stay above a ceiling become a seal, which can wait for room, say what it lacks, and
 * be merged with later deletes.
 */
public final class Flushes {
  /** A tail that gets a write every three seconds then costs an upload for each two hundred. */
  public static final long MAX_AGE_MS = 600_000;

  private static final long MAX_ROWS = 16_384;

  /** A tail matters once it has one in so many of its collection's rows. */
  private static final int SHARE_THAT_MATTERS = 20;

  /** Writers have paused once they have been quiet for as long as they wrote, within these. */
  private static final long LEAST_PAUSE_MS = 300;

  private static final long LONGEST_PAUSE_MS = 3_000;

  /** A trickle has paused only after so many of its usual gaps. */
  private static final int GAPS_IN_A_PAUSE = 10;

  /** A tail may be so many of its ledgers' steps ahead of its flushes. */
  private static final int MAX_STEPS_AHEAD = 4;

  private static final long NONE = Long.MAX_VALUE;

  private final PlannerState planner;
  private final ReplicaSet collection;
  private final Compaction compaction;
  private final Footprint footprint;
  private final Ledgers ledgers;
  private final FlushSize size;

  /** When the oldest entry was saved that no flush has taken, and when the newest was. */
  private long oldestAt;

  private long newestAt;

  /** The entries up to this change are due, whatever has become of the cause. */
  private long wanted;

  /** Whether the next flush is due for the sake of a node's memory. */
  private boolean cramped;

  /** When the last flush was asked for or begun. */
  private long begunAt;

  /** Whether an earlier planner saved some of the entries, at a pace that is not known. */
  private boolean inherited;

  /** How far the tail was flushed at the last look, and until when that counts as progress. */
  private long flushed;

  private long flowingUntil;

  public Flushes(
      PlannerState planner,
      ReplicaSet collection,
      Compaction compaction,
      Footprint footprint,
      Ledgers ledgers) {
    this.planner = planner;
    this.collection = collection;
    this.compaction = compaction;
    this.footprint = footprint;
    this.ledgers = ledgers;
    size = new FlushSize(collection, footprint, ledgers);
    flushed = collection.state().current().tail().flushed();
    oldestAt = collection.state().tail().isEmpty() ? NONE : collection.now();
    inherited = oldestAt != NONE && !collection.state().isAsleep();
    begunAt = collection.now();
  }

  public void appended() {
    planner.appended();
    newestAt = collection.now();
    oldestAt =
        collection.state().tail().log().count() == 1 ? newestAt : Math.min(oldestAt, newestAt);
  }

  /** Has all that is in service now flushed. */
  public void want() {
    wantThrough(collection.served().length());
  }

  /** Has the entries up to a change flushed, once they are in service. */
  public void wantThrough(long change) {
    wanted = Math.max(wanted, change);
    collection.wakeAtNextTick();
  }

  /** The saved flush is too long for its nodes' room, so the next takes half. */
  public void foundUnfit() {
    size.foundUnfit();
  }

  /** Those that could start now. */
  List<Job> jobs(List<Job> running, boolean mayMerge) {
    CollectionState state = collection.state();
    if (flushed != state.current().tail().flushed()) {
      flushed = state.current().tail().flushed();
      flowingUntil = collection.now() + Timing.STALL_MS;
      noteProgress();
    }
    size.review();
    if (state.tail().isEmpty() && state.checkpoints().isEmpty() && state.opening() == null) {
      return List.of();
    }
    var jobs = new ArrayList<Job>(0);
    if (!runs(running, true)) {
      ofCut().ifPresent(jobs::add);
    }
    if (!runs(running, false) && state.opening() == null) {
      List<TailEntry> due = dueEntries();
      if (!due.isEmpty()) {
        BuildRules rules = compaction.rules();
        List<TailEntry> entries = size.firstOf(due, rules.maxSegmentBytes());
        jobs.add(
            new Job.Flush(
                rules, entries, null, mayMerge ? mergeFor(rules, entries, running) : null));
      } else if (!FlushRules.isUnderWay(state)
          && matters()
          && newestAt - oldestAt < LONGEST_PAUSE_MS) {
        collection.wakeAtNextTick(); // A longer pause is found by the planner's round.
      }
    }
    return jobs;
  }

  /**
   * Only a tail that is flushed for its size or for a refusal has more writes behind it to make
   * room for. Flushed alone, short tails left segments whose overhead kept a node full for good
   * ({@code OverloadTest}).
   */
  private Job.Flush.@Nullable Merge mergeFor(
      BuildRules rules, List<TailEntry> entries, List<Job> running) {
    Tail tail = collection.state().tail();
    long last = entries.getLast().change();
    if (last > collection.served().length() || !(isLarge() || compaction.lacksRoom())) {
      return null;
    }
    long charge = footprint.tail().of(collection.allShards()) * entries.size() / tail.log().count();
    return compaction.mergeFor(rules, last, charge, running).orElse(null);
  }

  private void noteProgress() {
    collection.replicas().forEach(replica -> ledgers.of(replica.node()).flushGoesOn());
  }

  private static boolean runs(List<Job> running, boolean ofCut) {
    return running.stream()
        .anyMatch(job -> job instanceof Job.Flush flush && (flush.cut() != null) == ofCut);
  }

  private Optional<Job> ofCut() {
    CollectionState state = collection.state();
    return state
        .cuts()
        .findFirst()
        .map(
            cut -> {
              CollectionSpec newest = state.newestSpec();
              CollectionSpec layout =
                  state.checkpoints().stream()
                      .map(Checkpoint::rows)
                      .filter(rows -> rows.hasCut() && rows.pieces().getLast().equals(cut))
                      .findFirst()
                      .map(SavedRows::spec)
                      .orElse(newest);

              return new Job.Flush(
                  compaction.rules().withSpec(newest.inEdition(newest.edition(), layout)),
                  new LazyList<>(() -> TailCut.entries(cut.segment())),
                  FlushRules.nameOf(cut));
            });
  }

  private List<TailEntry> dueEntries() {
    Tail tail = collection.servedTail();
    if (tail.isCapped() && collection.tailLagMs() >= Timing.STALL_MS) {
      long stretch = tail.unserved().getFirst().stretch();
      return tail.unserved().stream().takeWhile(entry -> entry.stretch() == stretch).toList();
    }
    return isDue() && !FlushRules.isUnderWay(collection.state()) ? tail.served() : List.of();
  }

  /** Whether the entries that are in service should be flushed. */
  private boolean isDue() {
    CollectionState state = collection.state();
    if (!collection.servedTail().hasServed()) {
      return false;
    }
    long first = state.tail().log().first();
    long quietMs = collection.now() - newestAt;
    return isLarge()
        || collection.now() - oldestAt >= MAX_AGE_MS
        || first
            <= Math.max(wanted, Math.max(state.counters().orderedAt(), state.current().through()))
        || holdsUpSeal(first)
        || (quietMs >= pauseMs() && matters());
  }

  /** A seal that is not in next may lack the room to build the entries before it. */
  private boolean holdsUpSeal(long first) {
    List<Waiting.Seal> seals = collection.backlog().seals();
    return !seals.isEmpty() && first < seals.getFirst().number();
  }

  private long pauseMs() {
    // While the cell is being written to, every trickle would otherwise seem to have ended at once.
    if (inherited && collection.now() - planner.appendedAt() < LONGEST_PAUSE_MS) {
      return LONGEST_PAUSE_MS * GAPS_IN_A_PAUSE;
    }
    long wroteMs = Math.max(0, newestAt - oldestAt);
    long usualGapMs = wroteMs / collection.state().tail().log().count();
    return Math.max(
        Math.clamp(wroteMs, LEAST_PAUSE_MS, LONGEST_PAUSE_MS),
        Math.min(usualGapMs, LONGEST_PAUSE_MS) * GAPS_IN_A_PAUSE);
  }

  /** Whether the tail is too small to be flushed for its share of any room. */
  public boolean isSmall() {
    return footprint.tail().of(collection.allShards()) < Ledger.SIZABLE_TAIL_BYTES;
  }

  /** Says quickly whether the tail has grown enough to be flushed. */
  public boolean isLarge() {
    WriteLog entries = collection.state().tail().log();
    if (entries.charge() < Ledger.SIZABLE_TAIL_BYTES) {
      return cramped;
    }
    int tails = planner.catalog().tails();
    // A share of what is free shrinks as the room fills, which spreads out tails that grow alike.
    // They settle at half of the room.
    long taken = planner.catalog().tailBytesWithCopies();
    long room = planner.settings().tailBytes();
    return cramped
        || entries.rows() >= MAX_ROWS
        || entries.charge() >= 2 * FlushSize.maxBytes(compaction.maxSegmentBytes())
        || (taken > room / 4 && entries.heapBytes() > 2 * (room - taken) / tails);
  }

  /** Whether a flush could start now. */
  boolean canMakeRoom(List<Job> running) {
    return !isFlushing(running)
        && collection.state().opening() == null
        && collection.servedTail().hasServed();
  }

  void makeRoom() {
    cramped = true;
    begunAt = collection.now();
  }

  /** Whether a flush is under way, and has not stalled. */
  boolean isMakingRoom(List<Job> running) {
    return isFlushing(running) && collection.now() - begunAt < Timing.STALL_MS;
  }

  private boolean isFlushing(List<Job> running) {
    return cramped || runs(running, false) || FlushRules.isUnderWay(collection.state());
  }

  /** That of the oldest entry that no flush has taken. It is positive. */
  long ageMs() {
    return Math.max(1, collection.now() - oldestAt);
  }

  /** Whether writers are far ahead of flushes that do get through, and so should wait for them. */
  public boolean isOutrun() {
    if (collection.now() >= flowingUntil
        || collection.state().tail().log().charge() < Ledger.SIZABLE_TAIL_BYTES) {
      return false;
    }
    for (ReplicaState replica : collection.replicas()) {
      if (footprint.tail().of(replica.activeShards())
          > MAX_STEPS_AHEAD * ledgers.of(replica.node()).step()) {
        return isLarge();
      }
    }
    return false;
  }

  private boolean matters() {
    if (collection.state().tail().isEmpty()) {
      return false;
    }
    long rows = collection.state().tail().log().rows() * SHARE_THAT_MATTERS;
    for (Iterator<Piece> pieces = collection.state().current().pieces().iterator();
        rows > 0 && pieces.hasNext(); ) {
      rows -= pieces.next().content().rowCount();
    }
    return rows > 0 || compaction.lacksRoom();
  }

  /** Whether a flush is due, or will be once the writers pause. */
  boolean hasWork() {
    return isDue() || matters() || collection.state().cuts().findAny().isPresent();
  }

  void started(Job job) {
    if (job instanceof Job.Flush flush && flush.cut() == null) {
      if (size.offer(flush.entries())) {
        noteProgress();
      }
      cramped = false;
      inherited = false;
      begunAt = collection.now();
      wanted = Math.max(wanted, collection.served().length());
      oldestAt = collection.waitingEntries() == 0 ? NONE : collection.now();
    }
  }
}
