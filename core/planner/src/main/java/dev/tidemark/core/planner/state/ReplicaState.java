package dev.tidemark.core.planner.state;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.feed.Feed;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.Version;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node's part in one collection: what it is to hold, and what it reports. */
public final class ReplicaState {
  /** Stalls that are less than this far apart count as one, whichever objects they concern. */
  private static final long SAME_STALL_MS = 3 * Timing.STALL_MS;

  /** What the placement makes of a replica. */
  record Role(
      ShardSet served, ShardSet asked, List<Copy> moving, ShardSet placed, boolean leaving) {
    static final Role NONE =
        new Role(ShardSet.EMPTY, ShardSet.EMPTY, List.of(), ShardSet.EMPTY, false);
  }

  private final ReplicaSet collection;
  private final NodeState node;
  private final Readers.Reader reader = new Readers.Reader();
  private final Feed feed;
  private Told told = new Told();
  private HeldObjects held = new HeldObjects();
  private List<Copy> active = List.of();
  private ShardSet activeShards = ShardSet.EMPTY;
  private Activation activation = new Activation(0);
  private Role role = Role.NONE;
  private Share share = Share.NONE;
  private boolean waitsForRoom;
  private List<Copy> expected = List.of();
  private long expectedUntil;
  private @Nullable ReplicaReport report;

  /** Parts of that report. They are read once, while it is still in the processor's cache. */
  private List<ReplicaReport.Trouble> troubles = List.of();

  private long patchedBytes;
  private long activeSince;
  private long stalledSince;
  private long lastStalledAt = -SAME_STALL_MS;

  ReplicaState(ReplicaSet collection, NodeState node) {
    this.collection = collection;
    this.node = node;
    feed = collection.lengths().feedOn(node.id());
    activeSince = collection.now();
  }

  public ReplicaSet collection() {
    return collection;
  }

  public NodeState node() {
    return node;
  }

  public Readers.Reader reader() {
    return reader;
  }

  public Told told() {
    return told;
  }

  public Feed feed() {
    return feed;
  }

  public HeldObjects held() {
    return held;
  }

  /** Its copies that follow current and next. One is left out while the node is down or full. */
  public List<Copy> active() {
    return active;
  }

  public void setActive(List<Copy> copies) {
    if (!active.equals(copies)) {
      active = List.copyOf(copies);
      activeSince = collection.now();
      if (!activeShards.equals(Copy.shardsOf(active))) {
        feed.restart();
      }
      activeShards = Copy.shardsOf(active);
      activation = new Activation(collection.state().counters().version());
      // One that comes back has closed its slices meanwhile (PromotionTest).
      expected = expected.stream().filter(active::contains).toList();
    }
  }

  /** When its {@link #active} copies last changed, or else when it was made. */
  public long activeSince() {
    return activeSince;
  }

  /** Whether its copies have been active ever since a version was chosen. */
  public boolean hasFollowed(Version version) {
    return activation.precedes(version.number());
  }

  public ShardSet activeShards() {
    return activeShards;
  }

  /** The shards that it is meant to keep. */
  public ShardSet servedShards() {
    return role.served();
  }

  /**
   * Of a shard's serving copies, the oldest are those that the user asked for. The rest are extra.
   */
  public ShardSet askedShards() {
    return role.asked();
  }

  void assume(Role newRole) {
    role = newRole;
  }

  /** The shards that it is meant to keep, and the ones that are moving away. */
  public ShardSet placedShards() {
    return role.placed();
  }

  /** Whether one of its own copies is among those that follow current and next. */
  public boolean follows(Copy copy) {
    return copy.shards().equals(servedShards()) || role.moving().contains(copy);
  }

  /** Whether it may have a copy that it {@link #follows} and that is not active. */
  public boolean hasInactiveCopy() {
    return active.size() < (servedShards().isEmpty() ? 0 : 1) + role.moving().size();
  }

  /** Its part of its node's ledger, which alone changes it. */
  public Share share() {
    return share;
  }

  public void booked(Share newShare) {
    share = newShare;
  }

  /** Whether it may be on its node's waitlist. */
  public boolean waitsForRoom() {
    return waitsForRoom;
  }

  public void waitsForRoom(boolean waits) {
    waitsForRoom = waits;
  }

  /** What its node has built from patches, which no version's charge includes. */
  public long patchedBytes() {
    return patchedBytes;
  }

  public boolean isEntry() {
    return !placedShards().isEmpty();
  }

  public boolean isPlaced() {
    return isEntry() || role.leaving();
  }

  public ShardSet shardsAmong(List<Copy> copies) {
    ShardSet shards = ShardSet.EMPTY;
    for (Copy copy : copies) {
      shards = owns(copy) ? shards.union(copy.shards()) : shards;
    }
    return shards;
  }

  public boolean owns(Copy copy) {
    return copy.node().equals(node.id());
  }

  /** {@code holding} is null if the node holds nothing of the collection. */
  public void reported(@Nullable ReplicaReport holding) {
    boolean wasStalled = isStalled();
    report = holding;
    patchedBytes = holding == null ? 0 : holding.patchedBytes();
    troubles = holding == null || holding.troubles().isEmpty() ? List.of() : holding.troubles();
    held.reported(holding == null ? List.of() : holding.ready());
    feed.keepCountsOf(slice -> holding != null && holding.ready().contains(slice));
    if (wasStalled || isStalled()) {
      long now = collection.now();
      stalledSince = wasStalled || now - lastStalledAt < SAME_STALL_MS ? stalledSince : now;
      lastStalledAt = now;
    }
  }

  /**
   * Counts the slices that the node brought into its session, before their room is given away. One
   * that it is still opening counts too, since a route may name a follower ahead of its report.
   */
  public void inherit() {
    // A node is told to let go of a copy that was taken from it meanwhile. If it is given that copy
    // again, its first report proves nothing (MoveFailuresTest).
    long askedIn = isPlaced() ? -1 : Long.MAX_VALUE;
    if (report == null) {
      return;
    }
    for (SliceId id : Stream.concat(report.ready().stream(), report.unready().stream()).toList()) {
      collection.state().versions().stream()
          .filter(id::isOf)
          .findFirst()
          .ifPresent(version -> held.add(version, id.shards()).askedIn(askedIn));
    }
  }

  private void holdNothing() {
    expected = List.of();
    setActive(List.of());
    held = new HeldObjects();
    held.reported(report == null ? List.of() : report.ready());
  }

  void forgetSession() {
    told = new Told();
    reported(null);
    holdNothing();
    collection.wake();
  }

  public @Nullable ReplicaReport report() {
    return report;
  }

  /** Has it hold an active copy's slices of current and next, and returns them. */
  public List<HeldObjects.Slice> hold(Copy copy) {
    CollectionState state = collection.state();
    HeldObjects.Slice current = held.add(state.current(), copy.shards());
    ShardSet next = state.shardsIn(state.newest(), copy.shards());
    return next.isEmpty() ? List.of(current) : List.of(current, held.add(state.newest(), next));
  }

  /** Whether it has reported this very version of the copy open, after being asked to hold it. */
  public boolean canServe(Version version, Copy copy) {
    ShardSet shards = collection.state().shardsIn(version, copy.shards());
    if (shards.isEmpty()) {
      return report != null;
    }
    HeldObjects.Slice slice = held.find(version, shards);
    return slice != null && slice.isReady() && slice.askedIn() <= node.applied();
  }

  /**
   * Whether its last report has a slice open that only a later command asked for, as when a sleeper
   * wakes before its node has let go. The next report then puts that copy in sync by saying just
   * the same ({@code EarlyReportTest}).
   */
  public boolean hadOpenWhatIsAskedSince(long command) {
    for (HeldObjects.Slice slice : held.slices()) {
      if (slice.isReady() && slice.askedIn() > command && slice.askedIn() <= node.applied()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether the node says that a copy's steps are quick, in a report that knows of this copy. One
   * from before the copy was released and placed again does not (TrustTest).
   */
  public boolean isCloseBehind(Copy copy) {
    return report != null
        && report.closeBehind().contains(copy.shards())
        && activation.isKnownTo(node);
  }

  public Activation activation() {
    return activation;
  }

  /** Takes it on trust, for a while, that these copies are about to open a new current. */
  public void expect(List<Copy> copies, long until) {
    expected = copies;
    expectedUntil = until;
  }

  /** Whether some copy that was expected to open current has yet to, and still may. */
  public boolean isExpected() {
    if (!expected.isEmpty() && (collection.now() >= expectedUntil || hasCurrent(expected))) {
      expected = List.of();
    }
    return !expected.isEmpty();
  }

  private boolean hasCurrent(List<Copy> copies) {
    for (Copy copy : copies) {
      if (!isInSync(copy)) {
        return false;
      }
    }
    return true;
  }

  public boolean isInSync(Copy copy) {
    return canServe(collection.state().current(), copy);
  }

  /** Whether searches of current should try a copy: it is in sync, or about to be. */
  public boolean isRoutable(Copy copy) {
    return (collection.now() < expectedUntil && expected.contains(copy) && troubles().isEmpty())
        || isInSync(copy);
  }

  /** The shards of those of its active copies that pass {@code test}. */
  public ShardSet shardsWhere(BiPredicate<ReplicaState, Copy> test) {
    ShardSet shards = ShardSet.EMPTY;
    for (Copy copy : active) {
      shards = test.test(this, copy) ? shards.union(copy.shards()) : shards;
    }
    return shards;
  }

  /** Whether it has loaded all that it needs of a staged change. */
  public boolean hasResident(Waiting change) {
    HeldObjects.Stage stage = held.stageOf(change);
    return stage == null
        ? change.objectsFor(activeShards()).isEmpty()
        : !stage.needsLoading()
            || (report != null && report.stagedReady().contains(change.number()));
  }

  public List<ReplicaReport.Trouble> troubles() {
    return troubles;
  }

  public boolean isTroubledBy(List<StoredObject> objects) {
    return troubles().stream().anyMatch(trouble -> objects.contains(trouble.object()));
  }

  /** Whether a load hangs or keeps failing, although the store is not known to lack its object. */
  public boolean isStalled() {
    return !troubles().isEmpty() && !troubles().stream().allMatch(ReplicaReport.Trouble::lost);
  }

  /** For how long its loads have kept stalling, or 0 if none is now. */
  public long stalledMs() {
    return isStalled() ? collection.now() - stalledSince : 0;
  }
}
