package dev.tidemark.core.planner.memory;

import dev.tidemark.core.planner.state.Invariant;
import dev.tidemark.core.planner.state.NodeState;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.planner.state.Share;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;

/**
 * One node's memory, as the planner has promised it. The node enforces its budget itself. The
 * ledger makes sure that whatever the node is told to load will come to fit.
 *
 * <pre>
 * 0 .... kept .... 94% .. headroom .. 96% ...... 97% ...... 98% .... slot .... budget
 *                CAN_WAIT            ROWS    TOMBSTONES   DELETES
 * </pre>
 *
 * Rows stop at the first line. Deletes, which cost a little before they free more, stop at the
 * second, and half way there if they may stay. Nothing stays in the slot, so any segment can be
 * loaded beside the one that it replaces. The step below the first line is the writers' headroom,
 * which work that can wait leaves alone.
 *
 * <p>A claim is asked two questions. Does it fit once all that is in passing has gone ({@link
 * #lack})? If not, shards must move away. And may it load now ({@link #delay})? If not, superseded
 * data must be freed first. Either way it joins the {@link Waitlist}.
 */
public final class Ledger {
  /** A step is this fraction of the budget. */
  private static final int STEPS = 50;

  /** A segment may be this fraction of the budget, so that 16 GiB take those of 512 MiB. */
  private static final int SEGMENTS = 32;

  /** A refusal counts as demand for this long, which outlasts a client's pause between retries. */
  public static final long DEMAND_MS = 5_000;

  /** A smaller tail is flushed for room only if it is one of {@link #hasManySmallTails}. */
  public static final long SIZABLE_TAIL_BYTES = 32 << 10;

  /** How far a claim may fill the node. */
  public enum Line {
    /** A step short of {@link #ROWS}, unless writes are refused and the work may be their cure. */
    CAN_WAIT,
    ROWS,
    /** The last for anything that may stay. What lies above it comes free by compaction alone. */
    TOMBSTONES,
    DELETES,
    /** Where {@link #DELETES} would be if no segment enlarged the slot. */
    USUAL_SLOT,
    /** All of it: for a shard's only copy, and for what gives the node its slot back. */
    BUDGET
  }

  private final PlannerState planner;
  private final NodeState node;
  private final Waitlist waitlist = new Waitlist();

  private final HeadroomShares headroom = new HeadroomShares();
  private Share total = Share.NONE;

  /** Each replica's largest segment, if that is over one step. */
  private final Map<ReplicaState, Long> oversize = new HashMap<>();

  /** The replicas that can be evicted, oldest first. */
  private final SequencedSet<ReplicaState> optional = new LinkedHashSet<>();

  /** The copies that on-demand collections were asked for, and the sum of their own shares. */
  private final Set<ReplicaState> onDemand = new LinkedHashSet<>();

  private Share awake = Share.NONE;

  private final Set<ReplicaState> sizableTails = new LinkedHashSet<>();

  /** Rows leave room for these. An on-demand copy has its own in its share instead. */
  private final HeldSynonyms synonyms = new HeldSynonyms();

  /** What nothing may be kept in, so that any sleeper can wake. See {@link WakeRoom}. */
  private long wakeRoom;

  /** The part of that room which is {@link #overlookable}, so that sleepers may wake in it. */
  private long overlooked;

  /** Whether more is saved than the node can hold, from then until all of it may stay. */
  private boolean inDebt;

  /** Whether what it serves has taken part of the usual slot since then. */
  private boolean overfull;

  /** Whether it has taken deletes since then. */
  private boolean paysByDeletes;

  private long demandUntil;
  private long refusedBytes;
  private long deletesRefusedUntil;
  private long tailsCrampedUntil;
  private long tailsFlowUntil;

  private long unstuckAt;

  private Optional<RememberedDeletes> remembered = Optional.empty();
  private long rememberedUntil = Long.MIN_VALUE;

  Ledger(PlannerState planner, NodeState node) {
    this.planner = planner;
    this.node = node;
    unstuckAt = planner.now();
    flushGoesOn(); // The writes that waited for a new planner reach it before any worker does.
  }

  /** Where a line is, if the largest segment is at least {@code newSegment}. */
  public long line(Line line, long newSegment) {
    long largest = oversize.isEmpty() ? 0 : Collections.max(oversize.values());
    long slot = Math.max(step(), Math.max(largest, newSegment));
    long setAside = wakeRoom + synonyms.bytes();
    return switch (line) {
      case CAN_WAIT -> capacity() - slot - (isInDemand() ? 1 : 2) * step() - setAside;
      case ROWS -> capacity() - slot - step() - setAside;
      case TOMBSTONES -> capacity() - slot - step() / 2 - setAside;
      case DELETES -> capacity() - slot;
      case USUAL_SLOT -> capacity() - step();
      case BUDGET -> capacity();
    };
  }

  /** How much more can be kept. It is negative past the line. */
  public long room(Line line, long newSegment) {
    return line(line, newSegment) - total.kept();
  }

  /**
   * The same for a new seal. Neither the room for patches nor what the node owes is kept from
   * deletes, which may be what makes that room ({@code WriteAdmissionTest}).
   */
  long roomFor(Intake intake, long newSegment) {
    long ahead = total.firm() - (inDebt ? total.owed() : 0);
    return switch (intake) {
      case ROWS -> room(Line.ROWS, newSegment);
      case TOMBSTONES -> line(Line.TOMBSTONES, newSegment) - ahead;
      case REVISED_DELETES, DELETES ->
          besideWakeRoom((overfull ? overfullLine() : line(lineToLoad(true), newSegment)) - ahead);
    };
  }

  /**
   * Deletes of absent ids filled the room that a sleeper needed, and as none was refused, none was
   * compacted away. They keep half a step in any case, or a node that has lost capacity could not
   * be emptied ({@code WakeRoomTest}).
   */
  private long besideWakeRoom(long room) {
    if (wakeRoom == 0 || inDebt) {
      return room;
    }
    long beside = room - wakeRoom;
    return beside >= step() / 2 ? beside : Math.clamp(step() / 2 - deletes(), beside, room);
  }

  /** About what deletes take here. It reads every segment of the node. */
  private long deletes() {
    return node.replicas().stream().mapToLong(Footprint::deletes).sum();
  }

  /** As of the last second, so that a flood of refusals reads the node's segments only once. */
  Optional<RememberedDeletes> rememberedDeletes() {
    if (planner.now() >= rememberedUntil) {
      remembered = RememberedDeletes.on(node);
      rememberedUntil = planner.now() + 1_000;
    }
    return remembered;
  }

  /**
   * A node that is down stops no write, unless that would take its room for sleepers. A feed
   * otherwise filled that room for good during a restart ({@code WakeRoomTest}).
   */
  boolean mayRefuse(Intake intake) {
    return WriteAdmission.counts(node) || (wakeRoom > 0 && intake.mayStay());
  }

  /**
   * How far a saved seal may fill the node. In debt, rows would load as fast as deletes made room,
   * and end up in the deletes' own. A slot that is too large to be had is not kept from deletes,
   * since only they can shrink its segment ({@code MemoryTest}).
   */
  Line lineToLoad(boolean onlyDeletes) {
    if (onlyDeletes && overfull) {
      return Line.BUDGET;
    } else if (onlyDeletes) {
      return staying() > line(Line.DELETES, 0) ? Line.USUAL_SLOT : Line.DELETES;
    }
    return inDebt ? Line.TOMBSTONES : Line.DELETES;
  }

  /**
   * Where deletes stop once a smaller budget has left rows past their last line. As on any full
   * node they get half of what the rows leave, and compactions the other half ({@code MemoryTest}).
   */
  private long overfullLine() {
    long rows = staying() - deletes();
    return Math.max(line(Line.USUAL_SLOT, 0), rows + (capacity() - rows) / 2);
  }

  /** Whether deletes can help, which they cannot once they have used what a smaller budget left. */
  public boolean takesDeletes() {
    return overfull ? !refusesDeletes() : staying() < line(Line.USUAL_SLOT, 0);
  }

  /** Deletes were saved here. */
  void tookDeletes() {
    paysByDeletes = inDebt;
  }

  /**
   * How far a shard's only copy may fill the node. If deletes are making its room, it must leave
   * theirs, or it would stop them half way ({@code MemoryTest}).
   */
  Line lineOfOnlyCopy() {
    return paysByDeletes ? Line.TOMBSTONES : Line.BUDGET;
  }

  boolean isInDebt() {
    return inDebt;
  }

  private void noteDebt() {
    inDebt = total.firm() > line(inDebt ? Line.TOMBSTONES : Line.DELETES, 0);
    overfull = inDebt && (overfull || staying() > line(Line.USUAL_SLOT, 0));
    paysByDeletes &= inDebt;
  }

  /** What optional claims may still take. While it is negative, they are evicted. */
  public long spare() {
    return Math.min(roomToWake(0), capacity() - waitlist.beside() - keptFromSleepers())
        - evictable();
  }

  /** What is kept, less the room for indexes that a sleeper may wake in. */
  private long keptFromSleepers() {
    return total.kept() - Math.min(overlooked, total.indexRoom());
  }

  /** What on-demand copies may take, with nothing else that is optional beside them. */
  public long roomToWake(long newSegment) {
    return roomToPromise(newSegment) + overlooked;
  }

  /** The part of that which an on-demand collection may grow into. */
  long roomToPromise(long newSegment) {
    return room(Line.ROWS, newSegment) + wakeRoom;
  }

  /**
   * What all optional claims take. An on-demand copy counts with every saved write, loaded or not.
   */
  public long evictable() {
    return total.optional() - awake.steady() + awake.kept();
  }

  /** The part of {@link #evictable} that on-demand collections would free by sleeping. */
  public long awakeBytes() {
    return awake.kept();
  }

  /** Their copies, each of which would free what its own share calls kept. */
  public Set<ReplicaState> onDemand() {
    return Collections.unmodifiableSet(onDemand);
  }

  public long wakeRoom() {
    return wakeRoom;
  }

  void releaseWakeRoom() {
    wakeRoom = 0;
    overlooked = 0;
  }

  /**
   * The charges that stop what would be added, and nothing that is saved: synonyms are on the heap,
   * and the room for missing indexes is empty. A sleeper that was filled before they were charged
   * could otherwise never wake ({@code WakeRoomTest}).
   */
  long overlookable() {
    return synonyms.bytes() + total.indexRoom();
  }

  /**
   * Keeps at least so much room for sleepers.
   *
   * @param ownSynonyms the part of {@code bytes} that is a sleeper's own list
   */
  void keepWakeRoom(long bytes, long ownSynonyms) {
    wakeRoom = Math.max(wakeRoom, bytes);
    overlooked =
        Math.max(overlooked, Math.clamp(-room(Line.ROWS, 0), 0, overlookable() + ownSynonyms));
  }

  /** The least that a draft or a copy for heat lacks here for good, or 0. */
  public long optionalLack() {
    return waitlist.leastOptionalLack();
  }

  /**
   * How many bytes a claim is missing for good, or 0: for its growth to stay under its line, or for
   * its whole load to pass through the budget.
   */
  long lack(Claim claim) {
    return lack(claim, Share.NONE, claim.kind() == Claim.Kind.OPTIONAL);
  }

  /** The same for a replica's claim. An on-demand copy can displace any other, but not itself. */
  long lack(Claim claim, ReplicaState of) {
    return onDemand.contains(of) ? lack(claim, of.share(), true) : lack(claim);
  }

  private long lack(Claim claim, Share own, boolean evictable) {
    long line =
        line(claim.line(), claim.largestSegment())
            + (evictable && claim.line().compareTo(Line.DELETES) < 0 ? wakeRoom : 0);
    long room =
        switch (claim.kind()) {
          // It was charged when it was saved, so it lacks room only if that has since shrunk.
          case KEPT -> line - staying() - own.steady();
          // An on-demand copy leaves half a step to the tombstones of those in memory.
          case PASSING ->
              line
                  - (own.kept() == 0 ? total.kept() : keptFromSleepers() + own.kept() + step() / 2);
          case OPTIONAL -> Math.min(spare(), line - total.kept() - evictable());
        };
    long others = claim.kind() == Claim.Kind.OPTIONAL ? total.steady() : staying() + own.steady();
    long toStay = claim.growth() <= 0 ? 0 : claim.growth() - room;
    long toPass =
        claim.load() <= Math.max(0, claim.growth()) ? 0 : claim.load() + others - capacity();
    return Math.max(0, Math.max(toStay, toPass));
  }

  /**
   * How many bytes must be freed before a claim may load, or 0. A replacement leaves room for the
   * first claim ahead of it, so that small steps cannot starve a large one. It also leaves fresh
   * seals two steps, or half of a smaller room. Only one that needs most of the rest may take the
   * seals' part too, once it is alone and little waits to be freed. Any other optional claim leaves
   * them half a step.
   */
  long delay(Claim claim, long waitingSince) {
    long leftToOthers = claim.kind() == Claim.Kind.OPTIONAL ? step() / 2 : 0;
    if (claim.queues()) {
      long turning = Math.max(0, capacity() - total.steady());
      long forSeals = Math.min(turning / 2, hasCrampedTails() ? step() / 2 : 2 * step());
      boolean large = 2 * claim.load() > turning - forSeals;
      boolean alone = total.staged() == 0 && total.superseded() <= turning / 2;
      leftToOthers = waitlist.loadAhead(waitingSince) + (large && alone ? 0 : forSeals);
    }
    return claim.load() == 0 ? 0 : Math.max(0, claim.load() + leftToOthers - free());
  }

  /**
   * What tail entries may still take: room below the headroom that nothing has to give up first.
   * Only an on-demand copy's may take the room for sleepers.
   */
  long roomForTails(ReplicaState replica) {
    long room = Math.min(spare(), free());
    return (onDemand.contains(replica) ? room : Math.min(room, room(Line.ROWS, 0))) - step();
  }

  /**
   * What a flush's output can take beside all that stays, and the part of the tail that is built
   * again.
   */
  public long roomForFlush() {
    return capacity() - Math.max(staying(), total.kept()) - step() / 2;
  }

  /**
   * What a flush may always add for a while. Nothing that stays takes the last of deletes' room.
   */
  public long flushStep() {
    return step() / 2;
  }

  /** What tails take beyond two thirds of their room. Outputs that are passing take none of it. */
  public long excessOfTails() {
    if ((sizableTails.isEmpty() && !hasManySmallTails()) || !WriteAdmission.counts(node)) {
      return 0;
    }
    long free = isInDemand() ? 0 : Math.max(0, spare() - step());
    return (total.tail() + awake.tail() - 2 * free) / 3;
  }

  /** The replicas whose tails take at least {@link #SIZABLE_TAIL_BYTES}. */
  public Set<ReplicaState> sizableTails() {
    return Collections.unmodifiableSet(sizableTails);
  }

  /**
   * Whether its tails are small on average, and yet together take more than the headroom. Writes
   * may then wait for them, so none is too small to flush ({@code SmallTailsTest}).
   */
  public boolean hasManySmallTails() {
    return total.tail() > step() && total.tail() < SIZABLE_TAIL_BYTES * node.replicas().size();
  }

  /** A tail is to be flushed only because of the {@link #excessOfTails}. */
  public void tailOutgrewShare() {
    tailsCrampedUntil = planner.now() + DEMAND_MS;
  }

  /** A flush of one of its tails is being tried for the first time, or has come into service. */
  public void flushGoesOn() {
    tailsFlowUntil = planner.now() + DEMAND_MS;
  }

  /** Whether its tails take more than the headroom, and flushes are getting through. */
  private boolean isFreeingTails() {
    return planner.now() < tailsFlowUntil && total.tail() > step() && WriteAdmission.counts(node);
  }

  /** Whether some slight write would have to wait for tails to be freed. */
  public boolean isFullOfTails() {
    return roomBesideTails() < step() / TailAdmission.SLIGHT_PER_STEP;
  }

  /**
   * What slight writes may take before they must wait for tails to be freed: by flushes that are
   * under way, or with the old versions that still have their lines. While a dead node pinned such
   * a version, writes were saved into its room and waited for 20 s ({@code TailRoomTest}).
   */
  long roomBesideTails() {
    long besideFlushes = isFreeingTails() ? room(Line.ROWS, 0) - step() : Long.MAX_VALUE;
    return node.pinnedLineBytes() == 0
        ? besideFlushes
        : Math.min(besideFlushes, free() - Math.max(0, total.firm() - staying()));
  }

  public boolean hasCrampedTails() {
    return planner.now() < tailsCrampedUntil;
  }

  /** What could be loaded at this moment. */
  private long free() {
    return capacity() - total.held() - node.pinnedLineBytes();
  }

  /** Has a claim wait here. Optional ones go if they are in its way, and waste if it is blocked. */
  void await(Shortage waiter) {
    if (waiter.blocks()) {
      refused();
    }
    long spare = spare();
    waitlist.add(waiter);
    waiter.replica().waitsForRoom(true);
    if (waiter.lasting() && waiter.isOptional() && !onDemand.isEmpty()) {
      planner.agenda().addCrowded(node);
    }
    evictIfBelow(spare);
  }

  /** A write found no room here, so the node's collections are to compact whatever they can. */
  void refused() {
    if (!isInDemand()) {

      node.wakeCollections();
    }
    demandUntil = planner.now() + DEMAND_MS;
  }

  /** The same for a write of so many bytes. */
  void refused(long bytes, Intake intake) {
    if (intake == Intake.ROWS) {
      refused();
    } else {
      refusedDeletes();
    }
    refusedBytes = bytes;
  }

  /** The last write that was refused here, if that was lately. Moves may have made it smaller. */
  long refusedBytes() {
    return isInDemand() ? refusedBytes : 0;
  }

  /** Deletes found no room here, so the least waste is worth a rewrite. */
  void refusedDeletes() {
    if (!refusesDeletes()) {
      node.wakeCollections();
    }
    deletesRefusedUntil = planner.now() + DEMAND_MS;
    refused();
  }

  public boolean refusesDeletes() {
    return planner.now() < deletesRefusedUntil;
  }

  /**
   * What it should keep at most, if other nodes have headroom to spare. It ignores a larger slot,
   * which would follow its segment to the next node.
   */
  public long comfortable() {
    return budget() - 3 * step();
  }

  public boolean isInDemand() {
    return planner.now() < demandUntil;
  }

  /** The most that a waiting change or copy lacks for good. */
  public long lacking() {
    return waitlist.lacking(_ -> true);
  }

  /** Whether it lacks room for the only copy of a shard, or has lost a slot that it needs. */
  public boolean isCornered() {
    boolean lostUsualSlot = capacity() - staying() < step();
    boolean lostLargerSlot =
        staying() > line(Line.DELETES, 0)
            && waitlist.lacking(Shortage.Subject.REPLACEMENT::equals) > 0;
    return lostUsualSlot || lostLargerSlot || lacksAnOnlyCopy();
  }

  private boolean lacksAnOnlyCopy() {
    return waitlist.lacking(Shortage.Subject.ONLY_COPY::equals) > 0;
  }

  /** For how long a version has been unable to turn here, with nothing under way that may help. */
  public long stuckMs() {
    return planner.now() - unstuckAt;
  }

  void tick() {
    noteDebt();
    boolean lacking = isCornered() || waitlist.lacking(it -> it != Shortage.Subject.COPY) > 0;
    // A failed free is retried, and a staged replacement frees its inputs once it can be promoted.
    boolean mayFree = capacity() < budget() || (total.staged() > 0 && !lacksAnOnlyCopy());
    if (!lacking || mayFree || !node.isLive()) {
      unstuckAt = planner.now();
    }
  }

  /** Replaces one replica's share, and wakes those for whom that changes something. */
  void book(ReplicaState replica, Share share, long largestSegment) {
    Share old = replica.share();
    boolean sleeps =
        replica.collection().state().spec().onDemand()
            && (share.kept() > 0 || !replica.askedShards().isEmpty());
    if (share.equals(old)
        && sleeps == onDemand.contains(replica)
        && largestSegment <= step()
        && oversize.isEmpty()) {
      return;
    }
    long spare = spare();
    count(replica, -1);
    replica.booked(share);
    if (sleeps) {
      onDemand.add(replica);
    } else {
      onDemand.remove(replica);
    }
    count(replica, 1);
    if (share.tail() >= SIZABLE_TAIL_BYTES && old.tail() < SIZABLE_TAIL_BYTES) {
      sizableTails.add(replica);
    } else if (share.tail() < SIZABLE_TAIL_BYTES && old.tail() >= SIZABLE_TAIL_BYTES) {
      sizableTails.remove(replica);
    }
    if (largestSegment > step() && !sleeps) {
      oversize.put(replica, largestSegment);
    } else {
      oversize.remove(replica);
    }

    noteDebt();
    if (share.optional() > 0) {
      optional.add(replica);
    } else if (old.optional() > 0) {
      optional.remove(replica);
    }
    if (share.held() < old.held() || share.steady() < old.steady() || share.kept() < old.kept()) {
      waitlist.wake();
    }
    evictIfBelow(spare);
  }

  void close(ReplicaState replica) {
    book(replica, Share.NONE, 0);
    onDemand.remove(replica);
    synonyms.release(replica);
  }

  HeadroomShares headroom() {
    return headroom;
  }

  HeldSynonyms synonyms() {
    return synonyms;
  }

  private void count(ReplicaState replica, int sign) {
    total = total.plus(counted(replica), sign);
    awake = onDemand.contains(replica) ? awake.plus(replica.share(), sign) : awake;
  }

  /** To every claim but its own, an on-demand copy is optional. */
  private Share counted(ReplicaState replica) {
    Share its = replica.share();
    return onDemand.contains(replica)
        ? new Share(its.held(), its.staged(), its.steady(), its.steady(), 0, 0, 0, 0)
        : its;
  }

  /** Adds to one replica's share, until it is next booked. */
  void add(ReplicaState replica, Share more) {
    book(replica, replica.share().plus(more, 1), oversize.getOrDefault(replica, 0L));
  }

  /**
   * Has on-demand collections put to sleep, and then gives the other optional replicas a pass,
   * newest first. Each goes unless enough have gone before it.
   */
  private void evictIfBelow(long spareBefore) {
    if (!onDemand.isEmpty() && spare() < Math.min(0, spareBefore)) {
      planner.agenda().addCrowded(node);
    }
    if (!optional.isEmpty() && spare() < Math.min(0, spareBefore)) {
      optional.reversed().forEach(replica -> replica.collection().wake());
    }
  }

  public Share total() {
    return total;
  }

  public Waitlist waitlist() {
    return waitlist;
  }

  public NodeState node() {
    return node;
  }

  public long budget() {
    return node.budgetBytes();
  }

  /** The distance between the lines. A segment of up to this size does not enlarge the slot. */
  public long step() {
    return budget() / STEPS;
  }

  /**
   * The largest segment to build for this node. One of over a step enlarges the slot, and so lowers
   * the lines. That is allowed only to reach the full size, and while the node keeps its headroom.
   */
  public long segmentCap() {
    long full = planner.settings().maxSegmentBytes();
    boolean affords = full <= slot() || room(Line.CAN_WAIT, full) >= 0;
    return full <= budget() / SEGMENTS && affords ? full : step();
  }

  /** Whether a segment enlarges the slot by so much that it is worth splitting. */
  public static boolean isOversize(long charge, long step) {
    return charge > 2 * step;
  }

  /** What is kept free for replacing the largest segment. */
  public long slot() {
    return capacity() - line(Line.DELETES, 0);
  }

  /** The part of the budget that rows may not use. */
  public long reserve() {
    return slot() + step();
  }

  /** The budget, less what the node has failed to free. */
  private long capacity() {
    return budget() - node.failedFreeBytes();
  }

  /** What is loaded or reserved, and neither passes nor can be evicted. */
  private long staying() {
    return total.steady() - total.optional();
  }

  void checkInvariants() {
    Share sum =
        node.replicas().stream().map(this::counted).reduce(Share.NONE, (a, b) -> a.plus(b, 1));
    Invariant.check(sum.equals(total), "a ledger's total is the sum over its node's replicas");
  }
}
