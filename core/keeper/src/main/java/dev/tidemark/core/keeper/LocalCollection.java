package dev.tidemark.core.keeper;

import dev.tidemark.core.entry.QueryRouter;
import dev.tidemark.core.entry.RoutePins;
import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.core.protocol.SliceRows;
import dev.tidemark.core.protocol.TailNews;
import dev.tidemark.core.protocol.VersionDelta;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Copy;
import dev.tidemark.model.Served;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.Version;
import dev.tidemark.model.status.Memory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All that the node holds under one collection's name. */
final class LocalCollection<S> {

  final String name;
  final HeatMeter.Demand demand;
  final LocalTail<S> tail;
  private final Snapshots<S> snapshots;
  final ViewKeeper<S> keeper;
  private final ResidentLedger ledger;
  private final Account account = new Account(this::changed);
  private final RoutePins gate;

  private @Nullable CollectionSpec spec;
  private @Nullable Version current;
  private @Nullable Version next;

  private Map<Long, ObjectClaim> staged = new LinkedHashMap<>();
  private DeadRowReporter waste = new DeadRowReporter();

  private boolean reportedTrouble;

  /** Whether something that the planner may be waiting for has happened since the last report. */
  private boolean milestone;

  /** Whether the last assignment {@link #isRoutine}, and the copies of the last route. */
  private boolean routine;

  private List<Copy> routed = List.of();

  LocalCollection(String name, ViewKeeper<S> keeper, ResidentLedger ledger, QueryRouter entry) {
    this.name = name;
    this.keeper = keeper;
    this.demand = keeper.heat.open();
    this.ledger = ledger;
    this.snapshots = new Snapshots<>(this, keeper.io, ledger, account);
    this.tail = new LocalTail<>(this, keeper, ledger, snapshots);
    this.gate = entry.addGate(name, () -> keeper.io.post(this::unpinned));
  }

  void changed() {
    keeper.changed(this);
  }

  void reachedMilestone() {
    milestone = true;
    changed();
  }

  private void unpinned() {
    milestone |= !routine;
    changed();
  }

  /**
   * Whether its changes call for a report now. Each step of a load, an open or a free does not: it
   * goes with the report of their end, or with the next heartbeat.
   */
  boolean hasNews() {
    boolean troubled = reportedTrouble || !account.troubles.isEmpty();
    return milestone || troubled || !(routine || account.isBusy() || snapshots.anyOpening());
  }

  /** Takes the references of a new assignment, and only then drops those of the old. */
  void assign(Assignment assignment, long nowMs) {
    CollectionSpec given = assignment.spec() != null ? assignment.spec() : spec;
    Objects.requireNonNull(given, "the first assignment has no spec");
    if (spec != null && !isContinued(spec, given, assignment.current().number())) {
      release(nowMs);
    }
    spec = given;
    account.fallsAsleep = given.onDemand() && !assignment.entry();
    Version fresh = resolve(assignment.current(), current, next);
    Version lastNext = next;
    Version freshNext = assignment.next() == null ? null : resolve(assignment.next(), fresh, next);
    // Members that an earlier release took from format 4 can differ on where a version's tail
    // begins. A node waited for ever for the entries between (OtherSpanTest).
    if (snapshots.contradicts(fresh) || snapshots.contradicts(freshNext)) {
      release(nowMs);
    }
    next = freshNext;
    if (assignment.current().base() == 0
        && lastNext != null
        && lastNext.number() != fresh.number()
        && (next == null || next.number() != lastNext.number())) {
      snapshots.disown(lastNext.number());
    }
    current = fresh;

    var keptStaged = new LinkedHashMap<Long, ObjectClaim>();
    for (Assignment.Staged change : assignment.staged()) {
      keptStaged.computeIfAbsent(change.change(), _ -> stage(given, change));
    }

    Served served = Objects.requireNonNullElseGet(assignment.served(), () -> Served.of(fresh));
    ReplicaReport.Pin admitted = gate.admitting();
    if (!assignment.entry()) {
      gate.stop(nowMs);
    } else if (assignment.offer() != null) {
      gate.offer(given, assignment.offer(), fresh, served, nowMs);
    }
    if (!assignment.unreached()) {
      gate.lengthen(served);
    }
    snapshots.assign(
        given,
        Objects.requireNonNullElse(assignment.nextSpec(), given),
        assignment.slices(),
        fresh,
        next,
        nowMs);
    keepStaged(keptStaged);
    tail.assigned(given, served);
    routine = isRoutine(assignment, given.allShards());
    routed = assignment.offer() == null ? routed : assignment.offer().copies();
    ReplicaReport.Pin admitting = gate.admitting();
    milestone |= admitting != null && admitting.version() < fresh.number();
    milestone |= !routine && !Objects.equals(admitted, admitting);
  }

  /**
   * Whether an assignment goes on from what the node has. After a restore, a node built the new
   * history's versions on the old one's marks, patches and tail, and so hid rows that had come back
   * ({@code OtherHistoryTest}). No version's number is used twice, so a history that has the node's
   * own version has all that led to it. That spares the usual restart, which loses nothing.
   */
  private boolean isContinued(CollectionSpec had, CollectionSpec given, long version) {
    return had.id() == given.id()
        && (had.history() == given.history()
            || (current != null && current.number() == version)
            || (next != null && next.number() == version));
  }

  /**
   * Whether it only moves on from one seal to the next, so that nobody waits for its report. That
   * then goes with the next seal's, and a busy collection needs a third of the reports.
   *
   * <p>An entry gets no offer until it has reported the last. One with only some shards may hear
   * nothing of the next seal, and would serve it a heartbeat late. So would one that is offered a
   * version after it has reported the next. See {@code BarrierTest}.
   */
  private boolean isRoutine(Assignment assignment, ShardSet allShards) {
    return assignment.spec() == null
        && assignment.entry()
        && (assignment.offer() == null
            || (next == null && assignment.offer().copies().equals(routed)))
        && account.memory().supersededBytes() == 0
        && snapshots.ready().size() == assignment.slices().size()
        && routed.contains(new Copy(keeper.id, allShards));
  }

  /** Lets go of everything. It stays until the last of it has been freed. */
  void release(long nowMs) {
    routine = false;
    gate.stop(nowMs);
    current = null;
    next = null;
    snapshots.dropAll();
    tail.release();
    keepStaged(new LinkedHashMap<>());
    waste = new DeadRowReporter();
  }

  private static Version resolve(VersionDelta delta, @Nullable Version a, @Nullable Version b) {
    if (delta.base() == 0) {
      return delta.applyTo(null);
    }
    return delta.applyTo(a != null && a.number() == delta.base() ? a : b);
  }

  private ObjectClaim stage(CollectionSpec of, Assignment.Staged change) {
    ObjectClaim old = staged.get(change.change());
    // A move can change which of a change's objects are this node's.
    if (old != null && old.objects.stream().map(r -> r.object).toList().equals(change.objects())) {
      return old;
    }
    var claim = new ObjectClaim(Purpose.STAGED, this::reachedMilestone);
    ledger.take(claim, of, account, change.objects());
    milestone |= claim.missing == 0;
    return claim;
  }

  private void keepStaged(Map<Long, ObjectClaim> kept) {
    Map<Long, ObjectClaim> oldStaged = staged;
    staged = kept;
    oldStaged.forEach(
        (change, claim) -> {
          if (staged.get(change) != claim) {
            ledger.release(claim);
          }
        });
    changed();
  }

  /** Opens what is loaded. True if it must be called again even if nothing of its own changes. */
  boolean advance(long nowMs) {
    return snapshots.advance(nowMs);
  }

  /** The open slice that has {@code views}. */
  @Nullable PinnedSnapshot<S> find(SliceId views) {
    return snapshots.ready().stream().filter(slice -> slice.serves(views)).findFirst().orElse(null);
  }

  /** The same with a length of the tail. Any thread may call it. */
  @Nullable SliceAt<S> find(SliceId views, long length) {
    for (PinnedSnapshot<S> base : snapshots.ready()) {
      SliceAt<S> found = base.serves(views) ? base.buffer().at(length) : null;
      if (found != null && base.references.held()) {
        return found;
      }
    }
    return null;
  }

  /** Whether the slice with {@code views} is open or opening. Any thread may call it. */
  boolean mayOpen(SliceId views) {
    return snapshots.opening(views) != null || find(views) != null;
  }

  /** Runs {@code then} once {@link #find} has these views at this length, or is not about to. */
  void whenOpen(SliceId views, long length, Runnable then) {
    PinnedSnapshot<S> base = find(views);
    PinnedSnapshot<S> opening = snapshots.opening(views);
    if (base != null && find(views, length) == null) {
      base.buffer().want(length, then, keeper.nowMs());
      tail.wake();
    } else if (base == null && opening != null) {
      opening.waiters.add(() -> whenOpen(views, length, then));
    } else {
      then.run();
    }
  }

  /** The open slice that has {@code views} and {@link TailBuffer#holds} a length. */
  @Nullable PinnedSnapshot<S> holder(SliceId views, long length) {
    for (PinnedSnapshot<S> base : snapshots.ready()) {
      if (base.serves(views) && base.buffer().holds(length)) {
        return base;
      }
    }
    return null;
  }

  void receive(TailNews news) {
    tail.receive(news);
    if (news instanceof TailNews.Promoted promoted) {
      gate.lengthen(promoted.served());
    }
  }

  /** Whether every slice of current that it is to hold is open. */
  boolean hasCurrent() {
    return lackedOfCurrent().findAny().isEmpty();
  }

  /** Whether a slice of current keeps failing, and no other node serves its shards either. */
  boolean isBlocked() {
    ShardSet elsewhere =
        Copy.shardsOf(routed.stream().filter(copy -> !copy.node().equals(keeper.id)).toList());
    return lackedOfCurrent()
        .anyMatch(slice -> isFailing(slice) && !elsewhere.containsAll(slice.id().shards()));
  }

  private boolean isFailing(PinnedSnapshot<S> slice) {
    return slice.trouble != null
        || account.troubles.values().stream()
            .anyMatch(trouble -> slice.objects().contains(trouble.object()));
  }

  private Stream<PinnedSnapshot<S>> lackedOfCurrent() {
    return snapshots.assigned().stream()
        .filter(slice -> slice.purpose == Purpose.CURRENT)
        .filter(slice -> !isReady(slice));
  }

  private boolean isReady(PinnedSnapshot<S> slice) {
    return slice.state == PinnedSnapshot.State.READY && tail.keepsUp(slice, keeper.nowMs());
  }

  boolean isEmpty() {
    return current == null && snapshots.isEmpty() && account.objects == 0 && gate.pins().isEmpty();
  }

  void newSession() {
    tail.newSession();
    waste = new DeadRowReporter();
    changed();
  }

  /** What to report. The waste in it counts as given. */
  ReplicaReport report(long nowMs) {
    milestone = false;
    var open = new ArrayList<SliceId>();
    var unready = new ArrayList<SliceId>(0);

    var troubles = new ArrayList<>(account.troubles.values());
    for (PinnedSnapshot<S> slice : snapshots.assigned()) {
      (isReady(slice) ? open : unready).add(slice.id());
      if (slice.trouble != null) {
        troubles.add(slice.trouble);
      } else if (slice.spec().opaque()
          && keeper.failingEngines.containsKey(slice.spec().engine())) {
        EngineTrouble of = Objects.requireNonNull(keeper.failingEngines.get(slice.spec().engine()));
        slice.objects().stream()
            .filter(of::concerns)
            .limit(1)
            .forEach(any -> troubles.add(of.reportedAs(any)));
      }
    }
    var stagedReady = new ArrayList<Long>();
    staged.forEach(
        (change, claim) -> {
          if (claim.missing == 0) {
            stagedReady.add(change);
          }
        });
    reportedTrouble = !troubles.isEmpty();
    Memory memory = account.memory();
    return new ReplicaReport(
        name,
        open,
        unready,
        snapshots.closeBehind(nowMs),
        stagedReady,
        account.missingBytes,
        memory.supersededBytes(),
        account.patchedBytes,
        memory.failedFrees(),
        troubles,
        gate.admitting(),
        gate.pins(),
        waste.take(snapshots.ready()),
        snapshots.ready().stream()
            .map(slice -> new SliceRows(slice.id(), slice.liveRows, slice.ignored))
            .toList(),
        gate.served());
  }
}
