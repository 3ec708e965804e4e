package dev.tidemark.core.keeper;

import dev.tidemark.core.entry.Digests;
import dev.tidemark.core.entry.Part;
import dev.tidemark.core.entry.References;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.IgnoredLines;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.Version;
import dev.tidemark.model.VersionDiff;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A slice on its node: the views of one replica's shards at one version, with a {@link TailBuffer}
 * on top. Its assignment holds one reference to it and each search another, and it holds its
 * objects until the last is released.
 *
 * @param <S> the engine's open form of it
 */
public final class PinnedSnapshot<S> {
  enum State {
    /** Waiting for its objects, or for its replica's turn to open. */
    LOADING,
    OPENING,
    /** It failed to open, and will be tried again. */
    FAILED,
    READY
  }

  final Snapshots<S> owner;
  final References references;
  final Version version;
  final long assignedAtMs;

  /** Its slots in {@link SegmentClaims}. */
  final BitSet segments;

  /** As its version defines it. */
  final CollectionSpec spec;

  private final SliceId id;
  final Digests digests;

  /** The segments that its open built from patches and tail entries, or took over from its base. */
  List<Piece> patched = List.of();

  /** Their slots. While it opens, these are of all that it may come to have. */
  BitSet patchedSegments = new BitSet();

  /** What is to be parked of it, by the lengths that have leases. */
  final NavigableMap<Long, ParkedSlice> leased = new TreeMap<>();

  State state = State.LOADING;
  Purpose purpose;
  boolean dropped;

  /** Whether its version may never have been saved, so that no open builds on it. */
  boolean disowned;

  long retryAtMs;
  ReplicaReport.@Nullable Trouble trouble;
  List<ReplicaReport.Waste> waste = List.of();

  /** Of each of its shards, or none if its engine does not count them. */
  List<Long> liveRows = List.of();

  IgnoredLines ignored = IgnoredLines.NONE;

  /** The searches that wait for its open to end. */
  final List<Runnable> waiters = new ArrayList<>(0);

  /** What its open builds on, and only while that runs. */
  @Nullable PinnedSnapshot<S> base;

  /** The tail entries that its segments lack, and only while it opens. */
  private List<TailEntry> entries = List.of();

  /**
   * The last entry with rows of its own that its seals have overtaken. No shorter tail is of it.
   */
  long leastLength;

  /** No version has a longer tail on this base. That is known once it is superseded. */
  long lastLength = Long.MAX_VALUE;

  boolean cramped;

  /** Set before it is published to searches. */
  @Nullable TailBuffer<S> buffer;

  /** Set before the snapshot is published to searches. */
  @Nullable S opened;

  /** Claims its segments, as a difference from {@code like}, which has the same shards. */
  PinnedSnapshot(
      Snapshots<S> owner,
      CollectionSpec spec,
      SliceId id,
      Version version,
      Purpose purpose,
      @Nullable PinnedSnapshot<S> like,
      long nowMs) {
    this.owner = owner;
    this.spec = spec.at(version);
    this.id = id;
    this.version = version;
    this.purpose = purpose;
    this.assignedAtMs = nowMs;
    VersionDiff diff = VersionDiff.between(like == null ? null : like.version, version);
    this.digests =
        (like == null ? new Digests(spec.shards(), List.of()) : like.digests).after(diff);
    BitSet before = like == null ? new BitSet() : like.segments;
    this.segments = owner.claims.claim(spec, id.shards(), before, diff, purpose);
    this.references = new References(() -> owner.lastReleased(this));
  }

  /** Has its open take in the entries that its seals have overtaken. */
  void include(List<TailEntry> overtaken) {
    entries = TailEntry.cutTo(id.shards(), overtaken);
    leastLength = entries.isEmpty() ? 0 : entries.getLast().change();
  }

  LocalCollection<S> collection() {
    return owner.collection();
  }

  void endOpen() {
    base = null;
    entries = List.of();
  }

  TailBuffer<S> buffer() {
    return Objects.requireNonNull(buffer);
  }

  void take(Opened<S> result) {
    opened = result.slice();
    liveRows = result.liveRows();
    ignored = result.ignored();
    patched = result.patched();
  }

  /** While it opens: the tail entries to read beside its {@link #pieces}. */
  public List<TailEntry> entries() {
    return entries;
  }

  /**
   * While it opens: whether the node has no room to spare. The planner keeps room only for what is
   * new, so nothing that is built already may then be built again.
   */
  public boolean isCramped() {
    return cramped;
  }

  public CollectionSpec spec() {
    return spec;
  }

  public SliceId id() {
    return id;
  }

  /** What it reads, each piece cut down to its shards. */
  public List<Piece> pieces() {
    return version.piecesOf(id.shards());
  }

  public List<StoredObject> objects() {
    return Piece.objectsOf(pieces());
  }

  /** While it opens: the rows of the segments that its predecessor lacks, a measure of the work. */
  public long newRows() {
    long rows = 0;
    for (Piece piece : version.piecesNotIn(base == null ? null : base.version)) {
      rows += piece.shards().intersects(id.shards()) ? piece.content().rowCount() : 0;
    }
    return rows;
  }

  /** The engine's slice, which may be used only under a reference. */
  public S opened() {
    return Objects.requireNonNull(opened);
  }

  /** Labels what was found in some of its shards with what they really read. */
  public <P> Part<P> part(String node, ShardSet shards, P found) {
    return new Part<>(node, SliceId.of(version, shards), digests.of(shards), found);
  }

  /** Adds a search's CPU time to its collection's heat and usage. */
  public void spent(long micros) {
    owner.collection().keeper.usage().spent(spec(), micros);
    owner.collection().demand.served(micros);
  }

  /** Adds the time that an append to its buffer took to its collection's heat. */
  public void applied(long micros) {
    owner.collection().demand.applied(micros);
  }

  /** The CPU time that its collection's searches have lately taken here, on average. */
  public long usualMicros() {
    return owner.collection().demand.usualMicros();
  }

  /** Gives back a reference, from any thread. */
  public void release() {
    references.release();
  }

  ParkedSlice toPark(long length) {
    return leased.computeIfAbsent(length, _ -> new ParkedSlice(this, length));
  }

  boolean serves(SliceId views) {
    return id.shards().containsAll(views.shards()) && views.isOf(version);
  }

  boolean isOfReplica(CollectionSpec of, ShardSet shards) {
    return spec.continues(of) && id.shards().equals(shards);
  }
}
