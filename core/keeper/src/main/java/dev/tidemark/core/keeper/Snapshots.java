package dev.tidemark.core.keeper;

import dev.tidemark.core.keeper.PinnedSnapshot.State;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailSpan;
import dev.tidemark.model.Version;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One collection's snapshots on this node, each from its assignment until it lets go of its
 * objects: the node's side of the version barrier.
 *
 * <p>A snapshot that is no longer assigned takes no more searches. It is disposed of when the last
 * one ends or, if it is not open yet, when its {@link Replica} has no more use for it.
 */
final class Snapshots<S> {
  static final long REOPEN_MS = 1_000;

  private final LocalCollection<S> collection;
  final SegmentClaims claims;
  private final ViewKeeper.Io<S> io;
  private final ResidentLedger ledger;
  private final Account account;

  private Map<SliceId, PinnedSnapshot<S>> assigned = new LinkedHashMap<>();

  /** All that are not yet disposed of, or among the {@link KeptSlices}, oldest first. */
  private final List<PinnedSnapshot<S>> live = new ArrayList<>();

  /** The replicas that have current or next assigned. */
  private Map<ShardSet, Replica<S>> replicas = new LinkedHashMap<>();

  /** The assigned ones that are open. It is all that searches see. */
  private volatile List<PinnedSnapshot<S>> ready = List.of();

  /** Those that are opening, which a search may wait for. */
  private volatile List<PinnedSnapshot<S>> opening = List.of();

  Snapshots(
      LocalCollection<S> collection, ViewKeeper.Io<S> io, ResidentLedger ledger, Account account) {
    this.collection = collection;
    this.io = io;
    this.ledger = ledger;
    this.account = account;
    this.claims = new SegmentClaims(ledger, account);
  }

  /** Takes the references of {@code ids}, and only then drops those of all others. */
  void assign(
      CollectionSpec currentSpec,
      CollectionSpec nextSpec,
      List<SliceId> ids,
      Version current,
      @Nullable Version next,
      long nowMs) {
    var kept = new LinkedHashMap<SliceId, PinnedSnapshot<S>>();
    var active = new LinkedHashMap<ShardSet, Replica<S>>();
    for (SliceId id : ids) {
      Version version = id.isOf(current) ? current : next != null && id.isOf(next) ? next : null;
      PinnedSnapshot<S> snapshot = kept.getOrDefault(id, assigned.get(id));
      if (version != null) {
        Purpose purpose = id.isOf(current) ? Purpose.CURRENT : Purpose.NEXT;
        CollectionSpec spec = id.isOf(current) ? currentSpec : nextSpec;
        if (snapshot == null) {
          PinnedSnapshot<S> like = newestOf(spec, id.shards());
          snapshot = new PinnedSnapshot<>(this, spec, id, version, purpose, like, nowMs);
          live.add(snapshot);
        }
        snapshot.purpose = purpose;
        kept.put(id, snapshot);
        active.computeIfAbsent(
            id.shards(), shards -> replicas.getOrDefault(shards, new Replica<>()));
      } else if (snapshot != null && snapshot.state == State.READY) {
        snapshot.purpose = Purpose.SUPERSEDED;
        kept.put(id, snapshot);
      }
    }
    keepOnly(kept, active);
  }

  /**
   * A next that a new session does not continue may never have reached the log. An open that built
   * on it would hide rows for a seal that was not saved. See {@code LostNextTest}.
   */
  void disown(long version) {
    live.stream()
        .filter(each -> each.version.number() == version)
        .forEach(each -> each.disowned = true);
  }

  /** Whether it has a view of this version that reads other tail entries on top. */
  boolean contradicts(@Nullable Version version) {
    return version != null
        && assigned.values().stream()
            .anyMatch(
                each ->
                    each.version.tail().flushed() != version.tail().flushed()
                        && each.id().isOf(version));
  }

  void dropAll() {
    keepOnly(new LinkedHashMap<>(), new LinkedHashMap<>());
  }

  private @Nullable PinnedSnapshot<S> newestOf(CollectionSpec spec, ShardSet shards) {
    for (PinnedSnapshot<S> snapshot : live.reversed()) {
      if (snapshot.isOfReplica(spec, shards)) {
        return snapshot;
      }
    }
    return null;
  }

  private void keepOnly(Map<SliceId, PinnedSnapshot<S>> kept, Map<ShardSet, Replica<S>> active) {
    Map<SliceId, PinnedSnapshot<S>> before = assigned;
    for (Replica<S> replica : replicas.values()) {
      if (!active.containsValue(replica)) {
        giveUp(replica);
      }
    }
    assigned = kept;
    replicas = active;
    publish();
    for (PinnedSnapshot<S> old : before.values()) {
      if (kept.get(old.id()) != old) {
        drop(old);
      }
    }
    keepClaims();
  }

  private void keepClaims() {
    replicas.forEach(this::forgetUnusedBase);
    claims.keepFor(live, replicas.values());
  }

  /**
   * A dropped snapshot's patched rows are kept only for an open that is to build on them. Those of
   * an abandoned next, or of a current that opened after its next, would otherwise stay until the
   * next write, and the collection would not settle ({@code PatchedRowsTest}).
   */
  private void forgetUnusedBase(ShardSet shards, Replica<S> replica) {
    PinnedSnapshot<S> reached = replica.reached;
    if (reached == null || !reached.dropped) {
      return;
    }
    List<PinnedSnapshot<S>> own =
        assigned.values().stream().filter(each -> each.id().shards().equals(shards)).toList();
    if (own.stream()
        .noneMatch(each -> each.state != State.READY && baseFor(replica, each) == reached)) {
      replica.reached =
          own.stream()
              .filter(each -> each.state == State.READY)
              .max(Comparator.comparingLong(each -> each.version.number()))
              .orElse(null);
    }
  }

  private void drop(PinnedSnapshot<S> snapshot) {
    snapshot.dropped = true;
    snapshot.purpose = Purpose.SUPERSEDED;
    Replica<S> replica = replicas.get(snapshot.id().shards());
    switch (snapshot.state) {
      case LOADING -> {
        if (replica != null
            && replica.opening == null
            && replica.begun == null
            && isBehind(snapshot.id().shards())) {
          replica.begun = snapshot;
        } else {
          live.remove(snapshot);
        }
      }
      case FAILED -> live.remove(snapshot);
      case OPENING -> {}
      case READY -> {
        if (collection.tail.keepOrPark(snapshot)) {
          live.remove(snapshot);
        }
        snapshot.release();
      }
    }
  }

  LocalCollection<S> collection() {
    return collection;
  }

  /** Any thread may call it. */
  void lastReleased(PinnedSnapshot<S> snapshot) {
    io.post(() -> dispose(snapshot));
  }

  private void dispose(PinnedSnapshot<S> snapshot) {
    if (snapshot.opened != null) {
      io.close(snapshot);
      collection.keeper.kept.closed(snapshot);
    }
    live.remove(snapshot);
    keepClaims();
    collection.changed();
  }

  /** Starts each replica's next open. True if time or the node's room may allow another step. */
  boolean advance(long nowMs) {
    boolean waiting = false;
    for (PinnedSnapshot<S> snapshot : assigned.values()) {
      Replica<S> replica = replicas.get(snapshot.id().shards());
      boolean failed = snapshot.state == State.FAILED;
      boolean due =
          failed
              ? nowMs >= snapshot.retryAtMs
              : snapshot.state == State.LOADING && claims.isLoaded(snapshot);
      if (due && replica != null && replica.opening == null && hasEntriesOf(snapshot)) {
        giveUp(replica);
        open(replica, snapshot);
      } else {
        waiting |= failed;
      }
    }
    for (Replica<S> replica : replicas.values()) {
      waiting |= finishBegun(replica);
    }
    return waiting;
  }

  /** What was begun must cost no load of its own, and no room that another load waits for. */
  private boolean finishBegun(Replica<S> replica) {
    PinnedSnapshot<S> begun = replica.begun;
    if (begun == null) {
      return false;
    }
    if (ledger.lacksRoom()
        || !account.troubles.isEmpty()
        || !claims.lacksOnlyWanted(begun)
        || !hasEntriesOf(begun)) {
      giveUp(replica);
    } else if (claims.isLoaded(begun)) {
      replica.begun = null;
      open(replica, begun);
    }
    return replica.begun != null;
  }

  private void giveUp(Replica<S> replica) {
    PinnedSnapshot<S> begun = replica.begun;
    replica.begun = null;
    if (begun != null) {
      dispose(begun);
    }
  }

  /** Whether the node has the tail entries that a snapshot's seals have overtaken. */
  private boolean hasEntriesOf(PinnedSnapshot<S> snapshot) {
    return collection.tail.entries.heldFor(snapshot) >= snapshot.version.tail().through();
  }

  /** Whether some snapshot may be waiting for those. */
  boolean awaitsEntries() {
    return assigned.size() > ready.size()
        && assigned.values().stream()
            .anyMatch(each -> each.state == State.LOADING && each.version.tail().hasEntries());
  }

  private void open(Replica<S> replica, PinnedSnapshot<S> snapshot) {
    TailSpan span = snapshot.version.tail();
    snapshot.include(collection.tail.entries.between(snapshot, span.flushed(), span.through()));
    snapshot.base = baseFor(replica, snapshot);
    if (snapshot.base != null) {
      snapshot.patchedSegments.or(snapshot.base.patchedSegments);
    }
    // No room is kept for building the entries that a seal overtakes a second time.
    snapshot.cramped = !collection.tail.hasAmpleRoom();
    snapshot.state = State.OPENING;
    replica.opening = snapshot;
    opening = Stream.concat(opening.stream(), Stream.of(snapshot)).toList();
    io.open(snapshot);
  }

  private @Nullable PinnedSnapshot<S> baseFor(Replica<S> replica, PinnedSnapshot<S> snapshot) {
    PinnedSnapshot<S> base = later(snapshot, null, replica.reached);
    for (PinnedSnapshot<S> other : ready) {
      base = later(snapshot, base, other);
    }
    return base;
  }

  /** The better base for an open. One with later seals, such as an abandoned next, is none. */
  private @Nullable PinnedSnapshot<S> later(
      PinnedSnapshot<S> of, @Nullable PinnedSnapshot<S> best, @Nullable PinnedSnapshot<S> other) {
    return other != null
            && !other.disowned
            && other.spec.continues(of.spec)
            && other.id().shards().containsAll(of.id().shards())
            && other.version.through() <= of.version.through()
            && (best == null || other.version.number() > best.version.number())
        ? other
        : best;
  }

  void built(PinnedSnapshot<S> opening, Piece patched) {
    ledger.built(opening, account, patched);
    opening.patchedSegments.or(claims.claim(opening.spec, List.of(patched), opening.purpose));
  }

  void opened(PinnedSnapshot<S> snapshot, Opened<S> opened, long nowMs) {
    snapshot.take(opened);
    snapshot.patchedSegments = claims.claim(snapshot.spec, opened.patched(), snapshot.purpose);
    Replica<S> replica = endOpen(snapshot);
    if (replica != null) {
      replica.opened(snapshot, nowMs);
    }
    if (snapshot.dropped) {
      dispose(snapshot);
    } else {
      snapshot.state = State.READY;
      snapshot.trouble = null;
      snapshot.waste = opened.waste();
      snapshot.buffer = new TailBuffer<>(collection.tail, snapshot);
      collection.tail.wake();
      publish();
      keepPatched();
    }
  }

  void openFailed(PinnedSnapshot<S> snapshot, ReplicaReport.@Nullable Trouble trouble, long nowMs) {
    endOpen(snapshot);
    snapshot.patchedSegments = new BitSet();
    if (snapshot.dropped) {
      dispose(snapshot);
    } else {
      snapshot.state = State.FAILED;
      snapshot.retryAtMs = nowMs + REOPEN_MS;
      snapshot.trouble = trouble;
      keepPatched();
    }
  }

  /** Lets go of the patched rows that an open has left behind. */
  private void keepPatched() {
    if (account.builtBytes > 0) {
      keepClaims();
    }
  }

  /** The replica that was opening it, unless that has left the node meanwhile. */
  private @Nullable Replica<S> endOpen(PinnedSnapshot<S> snapshot) {
    snapshot.endOpen();
    collection.reachedMilestone();
    opening = opening.stream().filter(other -> other != snapshot).toList();
    // By then it has been published.
    snapshot.waiters.forEach(io::post);
    snapshot.waiters.clear();
    Replica<S> replica = replicas.get(snapshot.id().shards());
    if (replica == null || replica.opening != snapshot) {
      return null;
    }
    replica.opening = null;
    return replica;
  }

  private void publish() {
    ready = assigned.values().stream().filter(snapshot -> snapshot.state == State.READY).toList();
  }

  private boolean isBehind(ShardSet shards) {
    return ready.stream()
        .noneMatch(open -> open.purpose == Purpose.CURRENT && open.id().shards().equals(shards));
  }

  /** See {@link ReplicaReport#closeBehind}. */
  List<ShardSet> closeBehind(long nowMs) {
    var close = new ArrayList<ShardSet>(0);
    replicas.forEach(
        (shards, replica) -> {
          if (replica.isClose(nowMs)) {
            close.add(shards);
          }
        });
    return close;
  }

  /** Any thread may call it. */
  List<PinnedSnapshot<S>> ready() {
    return ready;
  }

  /** The one with these views that is opening, if any is. Any thread may call it. */
  @Nullable PinnedSnapshot<S> opening(SliceId views) {
    return opening.stream().filter(snapshot -> snapshot.serves(views)).findFirst().orElse(null);
  }

  Collection<PinnedSnapshot<S>> assigned() {
    return assigned.values();
  }

  boolean anyOpening() {
    return live.stream().anyMatch(snapshot -> snapshot.state == State.OPENING);
  }

  boolean isEmpty() {
    return live.isEmpty();
  }
}
