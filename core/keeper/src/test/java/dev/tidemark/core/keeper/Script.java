package dev.tidemark.core.keeper;

import dev.tidemark.core.entry.QueryRouter;
import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Lease;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Route;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.core.protocol.SliceRows;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.core.protocol.VersionDelta;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Copy;
import dev.tidemark.model.IgnoredLines;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A view keeper with a scripted planner, store and engine. Objects and slices go by short names.
 */
final class Script implements ViewKeeper.Io<String> {
  static final long INCARNATION = 7;
  static final long UNIT = object("any").charge();
  static final ShardSet BOTH = ShardSet.all(2);

  final QueryRouter entry = new QueryRouter("n1", INCARNATION, new NoCoordinator(), 0);
  final ViewKeeper<String> keeper;
  final Map<String, Load> loads = new LinkedHashMap<>();
  final ArrayDeque<StoredObject> probes = new ArrayDeque<>();
  final List<FromPeer> sent = new ArrayList<>();
  private final List<String> decisions = new ArrayList<>();
  final ArrayDeque<PinnedSnapshot<String>> opening = new ArrayDeque<>();
  final ArrayDeque<Append<String>> appending = new ArrayDeque<>();
  final ArrayDeque<TailsToPark<String>> parking = new ArrayDeque<>();
  private final ArrayDeque<Runnable> posted = new ArrayDeque<>();
  CollectionSpec spec = spec("shop", 1);
  Session session = Session.NONE;
  long sequence;

  /** Whether a pinned slice may stay in memory. */
  boolean keeps;

  private long nowMs;
  private long lastRoute;

  private static final class NoCoordinator implements QueryRouter.Io {
    @Override
    public void confirm(Call.Confirm call, Consumer<Call.Confirmed> reply) {}

    @Override
    public void lease(String node, Lease lease, Runnable taken) {}

    @Override
    public int backlog(String collection) {
      return 0;
    }
  }

  Script(long budgetBytes) {
    this(budgetBytes, Long.MAX_VALUE);
  }

  Script(long budgetBytes, long pinDiskBytes) {
    var self = new NodeInfo("n1", "", "", "m1", "z1", budgetBytes, 1);
    keeper = new ViewKeeper<>(self, pinDiskBytes, INCARNATION, entry, this, 0);
    openSession(new Session(1, 1));
  }

  static CollectionSpec spec(String name, long id) {
    return new CollectionSpec(name, id, 2, 1, List.of(), Map.of());
  }

  /** A name in capitals is a large object. */
  static StoredObject object(String name) {
    return new StoredObject(name, 0, Character.isUpperCase(name.charAt(0)) ? 64 << 20 : 100, 0);
  }

  /** A version that changed both shards, with one 64-row segment for each name. */
  static Version version(long number, String... objects) {
    var pieces = new ArrayList<Piece>();
    for (String name : objects) {
      var content = new Content(BOTH, 64, 0, object(name), List.of());
      pieces.add(Piece.whole(new Segment(name.hashCode(), 1, Segment.Origin.SEAL, content)));
    }
    pieces.sort(Comparator.comparingLong(Piece::id));
    return new Version(number, number, List.of(number, number), pieces);
  }

  static SliceId slice(long viewVersion) {
    return new SliceId(BOTH, viewVersion);
  }

  static Assignment.Staged staged(long change, String... objects) {
    return new Assignment.Staged(change, Stream.of(objects).map(Script::object).toList());
  }

  void openSession(Session opened) {
    session = opened;
    sequence = 0;
    receive(new ToPeer.Open(opened, INCARNATION));
  }

  void receive(ToPeer message) {
    keeper.receive("c1", message);
    settle();
  }

  void command(List<Assignment> assignments, String... released) {
    receive(
        new ToPeer.Command(session, sequence++, assignments, List.of(released), List.of(), null));
  }

  /** Assigns the slices of current and next, and offers a route at current. */
  void assign(Version current, Version next, Assignment.Staged... staged) {
    var slices = new ArrayList<>(List.of(slice(current.number())));
    if (next != null) {
      slices.add(slice(next.number()));
    }
    assign(current, next, slices, staged);
  }

  void assign(Version current, Version next, List<SliceId> slices, Assignment.Staged... staged) {
    command(
        List.of(
            new Assignment(
                spec.name(),
                spec,
                VersionDelta.between(null, current),
                next == null ? null : VersionDelta.between(null, next),
                slices,
                List.of(staged),
                new Route(++lastRoute, current.number(), List.of(new Copy("n1", BOTH))),
                true)));
  }

  /** A later assignment of the session, which leaves the definition out. */
  void offer(Version current, Version next, Route route, SliceId... slices) {
    command(
        List.of(
            new Assignment(
                spec.name(),
                null,
                VersionDelta.between(null, current),
                next == null ? null : VersionDelta.between(null, next),
                List.of(slices),
                List.of(),
                route,
                true)));
  }

  /** Brings a version into service, and forgets the decisions that it took. */
  void serve(Version current) {
    assign(current, null);
    loaded(loads.keySet().toArray(String[]::new));
    opened();
    decisions.clear();
  }

  void loaded(String... objects) {
    Stream.of(objects).forEach(name -> keeper.loaded(loads.remove(name)));
    settle();
  }

  void loadFailed(String object, boolean lost) {
    keeper.loadFailed(loads.remove(object), lost, "no luck");
    settle();
  }

  void opened(ReplicaReport.Waste... waste) {
    PinnedSnapshot<String> slice = opening.remove();
    keeper.opened(slice, new Opened<>("" + slice.id().viewVersion(), List.of(waste)));
    settle();
  }

  /** The open that is under way builds a patched segment, if it gets the room. */
  boolean patch(String name) {
    boolean charged = keeper.tryCharge(object(name).charge());
    if (charged) {
      keeper.built(opening.element(), version(0, name).pieces().getFirst());
    }
    return charged;
  }

  void openedWithPatched(String... names) {
    keeper.opened(
        opening.remove(), new Opened<>("", List.of(), List.of(), version(0, names).pieces()));
    settle();
  }

  /** What the open that is under way builds on. */
  String predecessor() {
    return keeper.predecessor(opening.element());
  }

  void openFailed() {
    keeper.openFailed(opening.remove(), null, "no luck");
    settle();
  }

  /** Ends the oldest append. A buffer is named by the numbers of its entries. */
  void appended() {
    Append<String> append = appending.remove();
    keeper.appended(append, contentsAfter(append));
    settle();
  }

  private static String contentsAfter(Append<String> append) {
    return append.entries().stream()
        .map(entry -> "+" + entry.change())
        .collect(Collectors.joining("", Objects.requireNonNullElse(append.buffer(), ""), ""));
  }

  void freed(String... objects) {
    Stream.of(objects).forEach(name -> keeper.freed(object(name)));
    settle();
  }

  void freeFailed(String object) {
    keeper.freeFailed(object(object));
    settle();
  }

  PinnedSnapshot<String> search(long viewVersion) {
    return keeper.acquire(spec.name(), List.of(slice(viewVersion)), 0).getFirst().slice();
  }

  void pass(long ms) {
    for (long end = nowMs + ms; nowMs < end; settle()) {
      nowMs += Timing.TICK_MS;
    }
  }

  void settle() {
    while (!posted.isEmpty()) {
      posted.remove().run();
    }
    keeper.advance(nowMs);
  }

  /** What the keeper has decided since this was last asked. */
  String decided() {
    String all = String.join(", ", decisions);
    decisions.clear();
    return all;
  }

  <T> List<T> sent(Class<T> type) {
    return sent.stream().filter(type::isInstance).map(type::cast).toList();
  }

  FromPeer.Report report() {
    return sent(FromPeer.Report.class).getLast();
  }

  ReplicaReport holding() {
    return holding(spec.name());
  }

  ReplicaReport holding(String collection) {
    return sent(FromPeer.Report.class).stream()
        .flatMap(report -> report.holdings().stream())
        .filter(holding -> holding.collection().equals(collection))
        .toList()
        .getLast();
  }

  @Override
  public void send(String coordinator, FromPeer message) {
    sent.add(message);
  }

  @Override
  public void load(Load load) {
    loads.put(load.object().file(), load);
    decisions.add("load " + load.object().file());
  }

  @Override
  public void probe(StoredObject object) {
    probes.add(object);
  }

  @Override
  public void cancel(Load load) {
    decisions.add("cancel " + load.object().file());
  }

  @Override
  public void free(StoredObject object, boolean keepFile) {
    decisions.add((keepFile ? "file " : "free ") + object.file());
  }

  @Override
  public void delete(StoredObject object) {
    decisions.add("delete " + object.file());
  }

  @Override
  public long park(ParkedSlice slice, String opened) {
    decisions.add("park " + slice.id().viewVersion());
    return 0;
  }

  @Override
  public boolean parksAtOnce() {
    return !keeps;
  }

  @Override
  public void parkTails(TailsToPark<String> job) {
    parking.add(job);
    decisions.add("build " + job.slices().stream().map(ParkedSlice::length).toList());
  }

  @Override
  public void append(Append<String> append) {
    appending.add(append);
    String kind = append.buffer() == null ? "replay " : "append ";
    decisions.add(kind + append.slice().id().viewVersion() + contentsAfter(append));
  }

  /** Each shard has as many rows as the length says. */
  @Override
  public SliceRows count(SliceAt<String> at) {
    return new SliceRows(at.slice().id(), List.of(at.length(), at.length()), IgnoredLines.NONE);
  }

  @Override
  public void unpark(ParkedSlice slice) {
    decisions.add("unpark " + slice.id().viewVersion());
  }

  @Override
  public void open(PinnedSnapshot<String> slice) {
    opening.add(slice);
    decisions.add("open " + slice.id().viewVersion());
  }

  @Override
  public void close(PinnedSnapshot<String> slice) {
    decisions.add("close " + slice.id().viewVersion());
  }

  @Override
  public void restore(StoredObject object) {
    decisions.add("restore " + object.file());
  }

  @Override
  public void post(Runnable event) {
    posted.add(event);
  }
}
