package dev.tidemark.core.keeper;

import dev.tidemark.core.keeper.Resident.State;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.status.Memory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The node's memory ledger: every object that is wanted or still takes room, with its references.
 *
 * <p>An object is charged before its load starts and until its free has succeeded, and no load
 * starts that would pass the budget. Frees start at once and wait for nothing.
 */
final class ResidentLedger {
  private static final long NEVER_FITS = 1L << 45;
  private static final int AMPLE_SHARE = 50;
  private static final long BACKOFF_MS = 50;
  private static final long MAX_BACKOFF_MS = 2_000;

  private final long budgetBytes;
  private final ViewKeeper.Io<?> io;
  private final Parking<?> parking;
  private final Map<StoredObject, Resident> residents = new HashMap<>();
  private final Account total = new Account(() -> {});
  private final Lanes lanes = new Lanes();
  private final Stalls stalls = new Stalls();
  private final Probes probes = new Probes();

  /** The objects that time matters to: loads under way, and whatever has failed. */
  private final Set<Resident> watched = new LinkedHashSet<>();

  /** The charges of the loads and objects, and of patched rows that opens are still building. */
  private final AtomicLong charged = new AtomicLong();

  /** Whether something has found no room since {@link #takeRefusal}. */
  private final AtomicBoolean refused = new AtomicBoolean();

  private long pinnedLineBytes;
  private long serial;
  private long nowMs;
  private long watchedAtMs;

  ResidentLedger(long budgetBytes, ViewKeeper.Io<?> io, Parking<?> parking, long nowMs) {
    this.parking = parking;
    this.budgetBytes = budgetBytes;
    this.io = io;
    this.nowMs = nowMs;
    this.watchedAtMs = nowMs;
  }

  Memory memory() {
    return total.memory();
  }

  /** Gives {@code claim} a reference to each object, and queues those that are not here. */
  void take(ObjectClaim claim, CollectionSpec spec, Account account, List<StoredObject> objects) {
    claim.account = account;
    for (StoredObject object : objects) {
      Resident resident =
          residents.computeIfAbsent(object, _ -> new Resident(spec, object, account, serial++));
      claim.objects.add(resident);
      resident.claims.add(claim);
      rebook(resident);
      claim.missing += resident.state == State.LOADED ? 0 : 1;
      move(resident, resident.state == State.GONE ? State.QUEUED : resident.state);
    }
  }

  /** Takes room for patched rows, from any thread. False if there is none. */
  boolean tryCharge(long bytes) {
    long before = charged.getAndUpdate(now -> now + bytes <= budgetBytes ? now + bytes : now);
    if (before + bytes > budgetBytes) {
      noteRefusal();
    }
    return before + bytes <= budgetBytes;
  }

  void noteRefusal() {
    refused.set(true);
  }

  boolean takeRefusal() {
    return refused.get() && refused.getAndSet(false);
  }

  /** Takes room for what {@link KeptSlices} have beside their objects. */
  boolean tryHoldForPins(long bytes) {
    boolean fits = tryCharge(bytes);
    total.countForPins(fits ? bytes : 0);
    return fits;
  }

  void releaseForPins(long bytes) {
    refund(bytes);
    total.countForPins(-bytes);
  }

  /** Gives back what {@link #tryCharge} took for rows that could not be kept. */
  void refund(long bytes) {
    charged.addAndGet(-bytes);
  }

  /** Takes room for the lines of tail entries. False if there is none. */
  boolean tryHoldLines(long bytes) {
    boolean fits = tryCharge(bytes);
    total.countLines(fits ? bytes : 0);
    return fits;
  }

  long lineBytes() {
    return total.lineBytes;
  }

  /** The part of {@link #lineBytes} that only superseded versions need. */
  long pinnedLineBytes() {
    return pinnedLineBytes;
  }

  void countPinnedLines(long bytes) {
    pinnedLineBytes += bytes;
  }

  void releaseLines(long bytes) {
    refund(bytes);
    total.countLines(-bytes);
  }

  /** Whether more is free than the planner ever leaves a full node. */
  boolean hasAmpleRoom() {
    return spareRoom() > 0;
  }

  /** By how much. */
  long spareRoom() {
    return room() - budgetBytes / AMPLE_SHARE;
  }

  /** Enters patched rows that are charged and in memory already. A claim must follow. */
  void built(PinnedSnapshot<?> opening, Account account, Piece piece) {
    // Segments of patched rows have negative ids.
    boolean ofTail = piece.id() >= 0 && !opening.entries().isEmpty();
    piece.content().objects().forEach(object -> built(opening.spec, account, object, ofTail));
  }

  private void built(CollectionSpec spec, Account account, StoredObject object, boolean ofTail) {
    var resident = new Resident(spec, object, account, serial++);
    resident.patched = true;
    resident.ofTail = ofTail;
    residents.put(object, resident);
    move(resident, State.LOADED);
  }

  /** The room that a claim on these would take. It is too much while any is being freed. */
  long bytesToLoad(List<Piece> pieces) {
    long bytes = 0;
    for (StoredObject object : Piece.objectsOf(pieces)) {
      Resident resident = residents.get(object);
      State state = resident == null ? State.GONE : resident.state;
      if (state.leaving()) {
        return NEVER_FITS;
      }
      bytes += state.charged() ? 0 : object.charge();
    }
    return bytes;
  }

  void setPurpose(ObjectClaim claim, Purpose purpose) {
    if (claim.purpose != purpose) {
      claim.purpose = purpose;
      claim.objects.forEach(resident -> move(resident, resident.state));
    }
  }

  /** Drops a claim's references, and lets go of each object that has no other. */
  void release(ObjectClaim claim) {
    for (Resident resident : claim.objects) {
      resident.claims.remove(claim);
      rebook(resident);
      move(resident, resident.state);
      if (resident.claims.isEmpty()) {
        switch (resident.state) {
          case QUEUED, RESTING -> move(resident, State.GONE);
          case LOADING -> cancel(Objects.requireNonNull(resident.load));
          case LOADED -> free(resident);
          case FREEING, FREE_FAILED, GONE -> {}
        }
        setTrouble(resident, null);
      }
    }
    claim.objects.clear();
  }

  void loaded(Load load) {
    Resident resident = end(load);
    resident.failures = 0;
    resident.progress.succeeded();
    if (!resident.object.inLog()) {
      resident.account.silentMs = 0;
    }
    setTrouble(resident, null);
    move(resident, State.LOADED);
    if (resident.claims.isEmpty()) {
      free(resident);
    }
    for (ObjectClaim claim : resident.claims) {
      if (--claim.missing == 0) {
        claim.whenLoaded.run();
      }
    }
  }

  void loadFailed(Load load, boolean lost, String detail) {
    Resident resident = end(load);
    if (resident.claims.isEmpty()) {
      resident.account.silentMs =
          Math.max(resident.account.silentMs, resident.progress.silentMs(nowMs));
      move(resident, State.GONE);
    } else if (load.cancelled && !load.timedOut) {
      move(resident, State.QUEUED); // It was wanted again while the cancellation was under way.
    } else {
      resident.progress.reached(Math.min(load.bytes(), resident.object.length()), nowMs);
      resident.progress.failed(lost, load.timedOut ? "no bytes are arriving" : detail);
      resident.retryAtMs = nowMs + backoffMs(resident.failures);
      // Stores fail now and then, so the first retry is at once.
      move(resident, resident.failures++ == 0 ? State.QUEUED : State.RESTING);
      setTrouble(resident, resident.progress.trouble(resident.object, nowMs));
    }
  }

  void freed(StoredObject object) {
    Resident resident = freeing(object);
    move(resident, resident.claims.isEmpty() ? State.GONE : State.QUEUED);
    resident.failures = 0;
  }

  void freeFailed(StoredObject object) {
    Resident resident = freeing(object);
    resident.retryAtMs = nowMs + backoffMs(resident.failures);
    count(resident, -1);
    resident.failures++;
    count(resident, 1);
    move(resident, State.FREE_FAILED);
  }

  /** Retries and aborts what is due, then starts every load that has a slot and fits. */
  void advance(long time) {
    nowMs = time;
    if (nowMs - watchedAtMs >= BACKOFF_MS) {
      long passedMs = nowMs - watchedAtMs;
      watchedAtMs = nowMs;
      List.copyOf(watched).forEach(resident -> watch(resident, passedMs));
      lanes.all.forEach(lane -> lane.review(nowMs));
    }
    startLoads();
    Resident doubtful = probes.next(nowMs);
    if (doubtful != null) {
      io.probe(doubtful.object);
    }
  }

  /** A file that is missing is looked for again, so that its return is noticed too. */
  void probed(StoredObject object, boolean missing) {
    probes.ended();
    Resident resident = residents.get(object);
    if (resident != null && resident.state == State.QUEUED) {
      var absence = new ReplicaReport.Trouble(object, true, "is not in the store");
      if (missing) {
        setTrouble(resident, absence);
        probes.queued(resident, nowMs);
      } else if (absence.equals(resident.trouble)) {
        setTrouble(resident, null); // What a load has found stands.
      }
    }
  }

  void startLoads() {
    for (Lanes.Lane lane : lanes.all) {
      for (Resident next = lane.next(room()); next != null; next = lane.next(room())) {
        if (tryCharge(next.object.charge())) {
          start(next, lane);
        } else {
          lanes.add(next); // An open has just taken the room.
        }
      }
    }
  }

  long room() {
    return budgetBytes - charged.get();
  }

  /** Whether some load has had its turn, and did not fit. */
  boolean lacksRoom() {
    return lanes.all.stream().anyMatch(Lanes.Lane::awaitsRoom);
  }

  private void start(Resident resident, Lanes.Lane lane) {
    var load = new Load(resident, lane, nowMs);
    lane.started(load);
    resident.load = load;
    resident.progress.started(resident.failures, resident.account.silentMs, nowMs);
    move(resident, State.LOADING);
    io.load(load);
  }

  private Resident end(Load load) {
    if (load.resident.load != load) {
      throw new IllegalStateException("the load of " + load.object().id() + " ended twice");
    }
    load.lane.ended(load);
    load.resident.load = null;
    rebook(load.resident);
    return load.resident;
  }

  private void watch(Resident resident, long passedMs) {
    if (resident.state == State.FREE_FAILED) {
      if (nowMs >= resident.retryAtMs) {
        free(resident);
      }
      return;
    }
    Load load = resident.load;
    if (load == null) {
      if (nowMs >= resident.retryAtMs) {
        move(resident, State.QUEUED);
      }
    } else if (stalls.isHung(load, passedMs, nowMs) && !load.cancelled) {
      load.timedOut = true;
      cancel(load);
    }
    if (!resident.claims.isEmpty()) {
      setTrouble(resident, resident.progress.trouble(resident.object, nowMs));
    }
  }

  private void cancel(Load load) {
    if (!load.cancelled) {
      load.cancelled = true;
      io.cancel(load);
    }
  }

  private void free(Resident resident) {
    move(resident, State.FREEING);
    if (resident.account.fallsAsleep && !resident.patched && !resident.object.inLog()) {
      io.expectAgain(resident.object);
    }
    io.free(resident.object, parking.keeps(resident.object));
  }

  private Resident freeing(StoredObject object) {
    Resident resident = residents.get(object);
    if (resident == null || resident.state != State.FREEING) {
      throw new IllegalStateException(object.id() + " is not being freed");
    }
    return resident;
  }

  /**
   * The one place where an object's state or purpose changes, so that all else follows from them.
   */
  private void move(Resident resident, State to) {
    State from = resident.state;
    Purpose purpose = resident.strongestClaim();
    if (from == to && purpose == resident.purpose) {
      return;
    }
    if (from == State.QUEUED) {
      lanes.remove(resident);
      probes.left(resident);
    }
    if (from.charged() && !to.charged()) {
      refund(resident.object.charge());
    }
    count(resident, -1);
    resident.state = to;
    resident.purpose = purpose;
    count(resident, 1);

    switch (to) {
      case LOADING, RESTING, FREE_FAILED -> watched.add(resident);
      case QUEUED, LOADED, FREEING, GONE -> watched.remove(resident);
    }
    if (to == State.QUEUED) {
      lanes.add(resident);
      probes.queued(resident, nowMs);
    } else if (to == State.GONE) {
      residents.remove(resident.object);
    }
    resident.tellAll();
  }

  /**
   * Brings the accounts into line with an object's claims. Its bytes go to the latest claimant, so
   * that a draft that has been published is not left owning the collection's objects.
   */
  private void rebook(Resident resident) {
    List<Account> claimants = new ArrayList<>(1);
    for (ObjectClaim claim : resident.claims) {
      if (claim.purpose != Purpose.PAGE && !claimants.contains(claim.account)) {
        claimants.add(Objects.requireNonNull(claim.account));
      }
    }
    Account owner = resident.account;
    if (resident.load == null && !resident.claims.isEmpty()) {
      owner =
          claimants.isEmpty()
              ? Objects.requireNonNull(resident.claims.getLast().account)
              : claimants.getLast();
    }
    if (owner == resident.account && claimants.equals(resident.claimants)) {
      return;
    }
    ReplicaReport.Trouble trouble = resident.trouble;
    setTrouble(resident, null);
    resident.tellAll();
    lanes.remove(resident);
    count(resident, -1);
    resident.account = owner;
    resident.claimants = claimants;
    count(resident, 1);
    if (resident.state == State.QUEUED) {
      lanes.add(resident);
    }
    setTrouble(resident, trouble);
    resident.tellAll();
  }

  private void count(Resident resident, int sign) {
    if (resident.state != State.GONE) {
      total.count(resident, sign);
      resident.account.count(resident, sign);
      resident.claimants.forEach(claimant -> claimant.countMissing(resident, sign));
    }
  }

  private static void setTrouble(Resident resident, ReplicaReport.@Nullable Trouble trouble) {
    if (!Objects.equals(resident.trouble, trouble)) {
      resident.trouble = trouble;
      resident.claimants.forEach(each -> each.troubles.compute(resident.object, (_, _) -> trouble));
      resident.tellAll();
    }
  }

  private static long backoffMs(int failures) {
    return Math.min(BACKOFF_MS << Math.min(failures, 8), MAX_BACKOFF_MS);
  }
}
