package dev.tidemark.core.keeper;

import dev.tidemark.core.entry.QueryRouter;
import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Lease;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.core.protocol.SliceRows;
import dev.tidemark.core.protocol.TailNews;
import dev.tidemark.core.protocol.TailProgress;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.Memory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A query node's state machine: it obeys the planner's commands, decides what to load, open, close
 * and free, and reports.
 *
 * <p>One thread gives it events, and calls {@link #advance} after each burst of them and at least
 * every {@link Timing#TICK_MS}. The methods at the end are for any thread, and are all that
 * searches use.
 *
 * @param <S> the engine's open form of a slice
 */
public final class ViewKeeper<S> {
  /** The keeper's decisions. None may call back into it before returning. */
  public interface Io<S> {
    void send(String coordinator, FromPeer message);

    /** Starts a load, which must end in one call of {@link #loaded} or {@link #loadFailed}. */
    void load(Load load);

    /** Asks the store whether it has an object, which must end in one call of {@link #probed}. */
    void probe(StoredObject object);

    /** Has a load end soon, in either way. */
    void cancel(Load load);

    /**
     * Starts a free, which must end in one call of {@link #freed} or {@link #freeFailed}.
     *
     * @param keepFile whether its bytes are to stay on the disk, for loads until {@link #delete}
     */
    void free(StoredObject object, boolean keepFile);

    /**
     * Says that an object which is about to be freed is a sleeper's, and worth leaving in the
     * cache.
     */
    default void expectAgain(StoredObject object) {}

    /** Deletes the file that a free has kept, or is about to. */
    void delete(StoredObject object);

    /** Says that a slice stays open only for pinned cursors, until {@link #close}. */
    default void keep(PinnedSnapshot<S> slice) {}

    /** Whether a pinned slice is to be parked although there is room for it. It is a fault hook. */
    default boolean parksAtOnce() {
      return false;
    }

    /** Starts writing an open slice's marks to the disk, and says how many bytes they take. */
    long park(ParkedSlice slice, S opened);

    /**
     * Starts the same for slices that have entries on top, which must end in one call of {@link
     * #tailsParked}.
     */
    void parkTails(TailsToPark<S> job);

    /** Deletes those marks. */
    void unpark(ParkedSlice slice);

    /**
     * Starts opening a slice whose objects are all loaded, which must end in one call of {@link
     * #opened} or {@link #openFailed}.
     */
    void open(PinnedSnapshot<S> slice);

    /**
     * Starts an append, which must end in one call of {@link #appended} or {@link #appendFailed}.
     */
    void append(Append<S> append);

    /** The rows of a buffer at a length. */
    SliceRows count(SliceAt<S> buffered);

    /** Closes a slice that nothing reads any more. Its objects may be freed next. */
    void close(PinnedSnapshot<S> slice);

    /** Puts an object back into the store, if this node has it. */
    void restore(StoredObject object);

    /** Called on any thread: has {@code event} run on the keeper's. */
    void post(Runnable event);
  }

  final Io<S> io;
  final String id;
  final QueryRouter entry;
  final Parking<S> parking;
  final KeptSlices<S> kept;
  final DueTails dueTails = new DueTails();
  private final Pages pages;
  private final Set<Lease.Id> awaitedLeases = new HashSet<>();
  private final ResidentLedger ledger;
  private final Conversation conversation;
  final HeatMeter heat;
  private final UsageMeter usage = new UsageMeter();
  private final Directory directory = new Directory();
  private final Map<String, LocalCollection<S>> collections = new TreeMap<>();

  /** The same collections, for searches to look up. */
  private final Map<String, LocalCollection<S>> published = new ConcurrentHashMap<>();

  /** Collections that may have a slice to open, and those that the next report must list. */
  private final Set<LocalCollection<S>> toOpen = new LinkedHashSet<>();

  private final Set<LocalCollection<S>> toReport = new LinkedHashSet<>();

  /** Released collections that it never held, which the next report lists as emptied. */
  private final List<String> neverHeld = new ArrayList<>();

  /** Those that its first command listed, until each has been loaded once or released. */
  private @Nullable List<LocalCollection<S>> toCatchUp;

  Map<String, EngineTrouble> failingEngines = Map.of();
  private NodeInfo self;
  private long nowMs;
  private boolean warming;
  private volatile boolean caughtUp;
  private boolean stayUnready = true;
  private volatile FromPeer.Phase phase = FromPeer.Phase.STARTING;

  private volatile Memory memory = Memory.NONE;
  private volatile long parkedBytes;
  private volatile long lineBytes;

  /** {@code pinDiskBytes} is the quota for the versions that pinned cursors keep. */
  public ViewKeeper(
      NodeInfo self, long pinDiskBytes, long incarnation, QueryRouter entry, Io<S> io, long nowMs) {
    this.id = self.id();
    this.self = self;
    this.entry = entry;
    this.io = io;
    this.parking = new Parking<>(io, pinDiskBytes);
    this.ledger = new ResidentLedger(self.budgetBytes(), io, parking, nowMs);
    this.kept = new KeptSlices<>(ledger, parking, io);
    this.pages = new Pages(ledger, parking, kept, io);
    this.conversation = new Conversation(incarnation);
    this.nowMs = nowMs;
    this.heat = new HeatMeter(self.cores(), nowMs);
  }

  /** Gives the addresses of a process that learns them only by binding, before its first event. */
  public void listensAt(String address, String url) {
    self =
        new NodeInfo(
            id,
            address,
            url,
            self.machine(),
            self.zone(),
            self.budgetBytes(),
            self.cores(),
            self.engines());
  }

  public void receive(String coordinator, ToPeer message) {
    switch (message) {
      case ToPeer.Leading leading -> conversation.leading(coordinator, leading.term());
      case ToPeer.Open open -> {
        if (conversation.take(coordinator, open, nowMs)) {
          collections.values().forEach(LocalCollection::newSession);
          neverHeld.clear();
        }
      }
      case ToPeer.Command command -> {
        if (conversation.accept(coordinator, command, nowMs)) {
          obey(command);
        }
      }
      case ToPeer.Work _, ToPeer.Prefetch _ -> {}
    }
  }

  private void obey(ToPeer.Command command) {
    if (command.directory() != null) {
      directory.apply(command.directory());
      entry.directoryChanged();
    }
    for (String name : command.released()) {
      LocalCollection<S> local = collections.get(name);
      if (local == null) {
        neverHeld.add(name);
      } else {
        local.release(nowMs);
      }
    }
    if (command.sequence() == 0) {
      var unlisted = new TreeMap<>(collections);
      command.assignments().forEach(assignment -> unlisted.remove(assignment.collection()));
      unlisted.values().forEach(local -> local.release(nowMs));
    }
    for (Assignment assignment : command.assignments()) {
      neverHeld.remove(assignment.collection());
      collections
          .computeIfAbsent(assignment.collection(), this::newCollection)
          .assign(assignment, nowMs);
    }
    for (TailNews news : command.tails()) {
      LocalCollection<S> local = published.get(news.collection());
      if (local != null) {
        local.receive(news);
      }
    }
    command.restore().forEach(io::restore);
    stayUnready = command.stayUnready();
    if (toCatchUp == null) {
      toCatchUp = new ArrayList<>(collections.values());
    }
  }

  private LocalCollection<S> newCollection(String name) {
    var local = new LocalCollection<>(name, this, ledger, entry);
    published.put(name, local);
    return local;
  }

  public void loaded(Load load) {
    ledger.loaded(load);
  }

  /** A load failed or was cancelled. It is {@code lost} if missing or corrupt in the store. */
  public void loadFailed(Load load, boolean lost, String detail) {
    load.resident.progress.refused(false);
    ledger.loadFailed(load, lost, detail);
  }

  /** A load failed because a running engine would not take the whole file. */
  public void loadRefused(Load load, String detail) {
    load.resident.progress.refused(true);
    ledger.loadFailed(load, false, detail);
  }

  /** A store that does not answer is not missing anything. */
  public void probed(StoredObject object, boolean missing) {
    ledger.probed(object, missing);
  }

  public void freed(StoredObject object) {
    ledger.freed(object);
  }

  public void freeFailed(StoredObject object) {
    ledger.freeFailed(object);
  }

  /**
   * An open has built a segment from patches or tail entries, in the room that {@link #tryCharge}
   * gave it.
   */
  public void built(PinnedSnapshot<S> opening, Piece patched) {
    opening.owner.built(opening, patched);
  }

  public void opened(PinnedSnapshot<S> slice, Opened<S> opened) {
    slice.owner.opened(slice, opened, nowMs);
  }

  public void appended(Append<S> append, S buffer) {
    append.slice().buffer().appended(append, buffer);
  }

  /** The copy reports why, and tries again with a new buffer. */
  public void appendFailed(Append<S> append, String detail) {
    append.slice().buffer().appendFailed(troubleOf(append.slice(), null, detail, 0), nowMs);
  }

  /** {@code built} leaves out the slices that could not be parked. */
  public void tailsParked(TailsToPark<S> job, List<TailsToPark.Built> built) {
    parking.built(job, built);
  }

  /** Takes, renews or ends a lease, for those of its views that this node has. */
  public void lease(Lease lease) {
    LocalCollection<S> local = collections.get(lease.collection());
    Runnable take =
        () ->
            parking.lease(
                lease, views -> local == null ? null : local.holder(views, lease.length()), nowMs);
    take.run();
    awaitedLeases.remove(lease.id());
    if (local != null
        && !lease.views().stream()
            .allMatch(
                views ->
                    local.holder(views, lease.length()) != null
                        || parking.find(lease.id(), views) != null)) {
      // A copy that did not serve the first page may have yet to get its entries.
      awaitedLeases.add(lease.id());
      whenOpen(
          local,
          lease.views(),
          lease.length(),
          () -> {
            if (awaitedLeases.remove(lease.id())) {
              take.run();
            }
          });
    }
  }

  /** Starts a page of a pinned cursor, for views that {@link #acquire} has refused. */
  public void readParked(Lease.Id lease, SliceId views, long timeoutMs, PageReader reader) {
    ParkedSlice slice = parking.find(lease, views);
    if (slice == null) {
      reader.refused(
          new TidemarkException(
              ErrorCode.VIEW_NOT_HELD, "node " + id + " no longer keeps the pinned version"));
    } else {
      // The page came a moment before the buffer had its length.
      PinnedSnapshot<S> open = parking.findOpen(lease, views, slice.length());
      if (open != null) {
        kept.park(open);
      }
      pages.add(slice, views.shards(), reader, nowMs + Timing.TICK_MS + timeoutMs);
    }
  }

  /** A slice did not open. {@code culprit} is the object that is unfit for it, if one is. */
  public void openFailed(PinnedSnapshot<S> slice, @Nullable StoredObject culprit, String detail) {
    openFailed(slice, culprit, detail, 0);
  }

  /** The same for one that found no room for so many bytes of patched rows. */
  public void openFailed(
      PinnedSnapshot<S> slice, @Nullable StoredObject culprit, String detail, long patchBytes) {
    slice.owner.openFailed(slice, troubleOf(slice, culprit, detail, patchBytes), nowMs);
  }

  private static ReplicaReport.@Nullable Trouble troubleOf(
      PinnedSnapshot<?> slice, @Nullable StoredObject culprit, String detail, long patchBytes) {
    List<Piece> pieces = slice.pieces();
    StoredObject blamed =
        culprit != null || pieces.isEmpty() ? culprit : pieces.getLast().content().rows();
    return blamed == null
        ? null
        : new ReplicaReport.Trouble(blamed, culprit != null, detail, patchBytes);
  }

  /** A running engine would not open a slice. Without a culprit, its last new object is blamed. */
  public void openRefused(PinnedSnapshot<S> slice, @Nullable StoredObject culprit, String detail) {
    var fresh = new ArrayList<>(slice.objects());
    if (slice.base != null) {
      fresh.removeAll(new HashSet<>(slice.base.objects()));
    }
    if (fresh.isEmpty()) {
      openFailed(slice, null, detail);
    } else {
      slice.owner.openFailed(
          slice,
          new ReplicaReport.Trouble(
              culprit != null ? culprit : fresh.getLast(), false, detail, 0, true),
          nowMs);
    }
  }

  /** Says which engines cannot serve what they have open, and why. Their replicas are troubled. */
  public void enginesFail(Map<String, EngineTrouble> byName) {
    if (!byName.equals(failingEngines)) {
      failingEngines = byName;
      collections.values().forEach(LocalCollection::reachedMilestone);
    }
  }

  /** Says whether its process is warming up, which the next report passes on. */
  public void setWarming(boolean still) {
    warming = still;
  }

  /** Has the planner send searches elsewhere. Those that still come are answered. */
  public void beginStopping() {
    phase = FromPeer.Phase.STOPPING;
  }

  /** The engine's slice that an open can build on. It may be closed, and its objects freed. */
  public @Nullable S predecessor(PinnedSnapshot<S> opening) {
    return opening.base == null ? null : opening.base.opened();
  }

  long nowMs() {
    return nowMs;
  }

  /** Starts what the events so far have made possible, and tells the planner. */
  public void advance(long time) {
    act(time);
    speak();
  }

  /** The first half of {@link #advance}. Work that ends at once can then go in the same report. */
  public void act(long time) {
    nowMs = time;
    parking.advance(nowMs);
    ledger.advance(nowMs);
    pages.advance(nowMs);
    dueTails.advance(nowMs);
    for (LocalCollection<S> collection : List.copyOf(toOpen)) {
      if (!collection.advance(nowMs)) {
        toOpen.remove(collection);
      }
    }
    kept.advance(nowMs);
  }

  /** The second half of {@link #advance}. */
  public void speak() {
    memory = ledger.memory();
    parkedBytes = parking.bytes();
    lineBytes = ledger.lineBytes();

    if (toCatchUp != null) {
      toCatchUp.removeIf(LocalCollection::hasCurrent);
      caughtUp = toCatchUp.stream().allMatch(LocalCollection::isBlocked);
    }
    if (phase == FromPeer.Phase.STARTING && caughtUp && !stayUnready) {
      phase = FromPeer.Phase.SERVING;
    }
    String leader = conversation.leader();
    if (leader == null) {
      return;
    }
    FromPeer.Hello hello = conversation.hello(self, nowMs);
    if (hello != null) {
      io.send(leader, hello);
    }
    if (conversation.reportDue(hasNews(), nowMs)) {
      io.send(leader, report());
    }
    List<TailProgress> tails = dueTails.takeProgress();
    if (tails != null && conversation.isOpen()) {
      io.send(
          leader,
          new FromPeer.TailReport(
              conversation.session(),
              conversation.nextTailReport(),
              conversation.applied(),
              tails));
    }
  }

  private boolean hasNews() {
    return !neverHeld.isEmpty() || toReport.stream().anyMatch(LocalCollection::hasNews);
  }

  void changed(LocalCollection<S> local) {
    if (published.get(local.name) == local) {
      toOpen.add(local);
      toReport.add(local);
    }
  }

  private FromPeer.Report report() {
    var holdings = new ArrayList<ReplicaReport>();
    var emptied = new ArrayList<>(neverHeld);
    for (LocalCollection<S> local : toReport) {
      if (local.isEmpty()) {
        emptied.add(local.name);
        collections.remove(local.name);
        published.remove(local.name);
        entry.removeGate(local.name);
      } else {
        holdings.add(local.report(nowMs));
      }
    }
    toReport.clear();
    neverHeld.clear();
    return new FromPeer.Report(
        conversation.session(),
        conversation.nextReport(nowMs),
        conversation.applied(),
        memory,
        holdings,
        emptied,
        directory.revision(),
        heat.takeIfDue(collections.values(), nowMs),
        warming,
        !caughtUp,
        phase,
        ledger.pinnedLineBytes());
  }

  /**
   * Admits this node's part of a search: takes a reference to a slice for each of {@code views} at
   * a length of the tail, or to none. The caller releases each one.
   *
   * @throws TidemarkException if it does not hold one of those very views
   */
  public List<SliceAt<S>> acquire(String collection, List<SliceId> views, long length) {
    return acquire(collection, views, length, null);
  }

  /** The same for a page of a pinned cursor, whose lease may have kept its slices open. */
  public List<SliceAt<S>> acquire(
      String collection, List<SliceId> views, long length, Lease.@Nullable Id lease) {
    LocalCollection<S> local = published.get(collection);
    var held = new ArrayList<SliceAt<S>>(views.size());
    for (SliceId wanted : views) {
      SliceAt<S> found = local == null ? null : local.find(wanted, length);
      if (found == null && lease != null) {
        PinnedSnapshot<S> open = parking.findOpen(lease, wanted, length);
        found = open == null ? null : open.buffer().at(length);
      }
      if (found == null || !found.slice().references.tryAcquire()) {
        held.forEach(each -> each.slice().release());
        throw new TidemarkException(
            ErrorCode.VIEW_NOT_HELD,
            "node %s does not hold shards %s of %s as of version %d"
                .formatted(id, wanted.shards(), collection, wanted.viewVersion()));
      }
      held.add(found);
    }
    return held;
  }

  /**
   * Takes room for rows that an open has patched. It must be followed by {@link #built} or {@link
   * #refund}. False if the budget has none.
   */
  public boolean tryCharge(long bytes) {
    return ledger.tryCharge(bytes);
  }

  public void refund(long bytes) {
    ledger.refund(bytes);
  }

  /** Has {@code event} run on the keeper's thread. */
  public void post(Runnable event) {
    io.post(event);
  }

  /** The part of {@link #memory} that is tail entries and their buffers. */
  public long lineBytes() {
    return lineBytes;
  }

  /** What pinned cursors keep on the disk, as of the last {@link #advance}. */
  public long parkedBytes() {
    return parkedBytes;
  }

  /**
   * Whether {@link #acquire} may soon succeed. If so, {@code then} is run on the keeper's thread
   * once that is known.
   */
  public boolean awaitOpen(String collection, List<SliceId> views, long length, Runnable then) {
    LocalCollection<S> local = published.get(collection);
    if (local == null || !views.stream().allMatch(local::mayOpen)) {
      return false;
    }
    io.post(() -> whenOpen(local, views, length, then));
    return true;
  }

  /** Whether it has all that it needs to open these views at a length, and waits for nobody. */
  public boolean holds(String collection, List<SliceId> views, long length) {
    LocalCollection<S> local = published.get(collection);
    return local != null && views.stream().allMatch(each -> local.holder(each, length) != null);
  }

  private void whenOpen(LocalCollection<S> local, List<SliceId> views, long length, Runnable then) {
    var left = new AtomicInteger(views.size());
    for (SliceId each : views) {
      local.whenOpen(
          each,
          length,
          () -> {
            if (left.decrementAndGet() == 0) {
              then.run();
            }
          });
    }
  }

  /** Where a collection's heat is counted, unless it holds nothing of it. Any thread may ask. */
  public HeatMeter.@Nullable Demand demandOf(String collection) {
    LocalCollection<S> local = published.get(collection);
    return local == null ? null : local.demand;
  }

  public UsageMeter usage() {
    return usage;
  }

  public Directory directory() {
    return directory;
  }

  /** The ledger's sums as of the last {@link #advance}. */
  public Memory memory() {
    return memory;
  }

  /**
   * Whether it has loaded the copies that it was told to hold when it started. It does not wait for
   * one that nobody can load, or one bad file would keep a restarted cluster's other collections
   * from their load balancer (ReadinessTest).
   */
  public boolean caughtUp() {
    return caughtUp;
  }

  public FromPeer.Phase phase() {
    return phase;
  }
}
