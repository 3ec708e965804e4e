package dev.tidemark.core.planner.barrier;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.state.HeldObjects;
import dev.tidemark.core.planner.state.Invariant;
import dev.tidemark.core.planner.state.Readers;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.ReplicaReport.Pin;
import dev.tidemark.core.protocol.Route;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One collection's version barrier: offers current to the entries, and lets a node drop a slice
 * only when no retained route uses it. Retained are current, next, and for each entry the route it
 * last acknowledged, the one offered to it since, and those its searches pin. Nothing between them
 * is, so a stalled reader holds its own version and no other.
 *
 * <p>The barrier only spares searches a refusal. That a search never reads freed data rests on the
 * node's own reference counts, which is why a silent entry's pins may expire.
 */
public final class Barrier {
  /** The id in a pin that stands for any route of an earlier planner. */
  private static final long UNKNOWN_ROUTE = 0;

  /** A route of this planner's. Most share their {@code copies} with the one before. */
  private record Offered(Route route, Set<Copy> copies, Pin pin) {
    Offered(Route route, Set<Copy> copies) {
      this(route, copies, new Pin(route.id(), route.version()));
    }
  }

  /** A version that a pin keeps, on these copies or, if they are null, on all that have it. */
  private record Kept(Version version, @Nullable Set<Copy> copies) {}

  private final ReplicaSet collection;
  private final RouteIds ids;
  private final Readers readers = new Readers();

  /** This planner's routes that are retained, by id. */
  private final Map<Long, Offered> routes = new HashMap<>();

  /** When each retained version was superseded, as far as this planner knows. */
  private final Map<Long, Long> supersededAt = new HashMap<>();

  private @Nullable Offered latest;
  private boolean latestIsOfThisPass;
  private boolean awaitsLength;

  /** Whether some object is held for nothing but a pin, as of the last pass. */
  private boolean pinsHoldMemory;

  /** After a failover, an entry counts as pinning every version until it reports or expires. */
  public Barrier(ReplicaSet collection, RouteIds ids) {
    this.collection = collection;
    this.ids = ids;
    CollectionState state = collection.state();
    List<Pin> all =
        state.versions().stream()
            .filter(version -> version.number() <= state.current().number())
            .map(version -> new Pin(UNKNOWN_ROUTE, version.number()))
            .toList();
    collection.replicas().forEach(entry -> readers.set(entry.reader(), null, null, all));
  }

  /**
   * Takes in an entry's report, which is null if it holds nothing of the collection. Only the last
   * entry to leave a route calls for a pass, and at once only if memory comes free.
   */
  public void reported(ReplicaState entry, @Nullable ReplicaReport holding) {
    Readers.Reader reader = entry.reader();
    // An entry that was stopped right after an offer never reports admitting at it.
    Pin offered = entry.node().applied() >= reader.offeredIn() ? null : reader.offered();
    boolean changed =
        holding == null
            ? readers.set(reader, null, offered, List.of())
            : readers.set(reader, holding.admitting(), offered, holding.pins());
    if (changed && pinsHoldMemory) {
      collection.wake();
    } else if (changed) {
      collection.wakeAtNextTick();
    }
  }

  /** Forgets an entry's pins: it has expired, or is about to report them all in a new session. */
  public void forget(ReplicaState entry) {
    readers.set(entry.reader(), null, null, List.of());
  }

  /**
   * Whether {@link #offer} may have a route for the entry. Until a wake has ended, searches wait
   * for it elsewhere, and would only be refused here.
   */
  public boolean mayOffer(ReplicaState entry) {
    Readers.Reader reader = entry.reader();
    Pin has = reader.admitting();
    return reader.offered() == null
        && entry.isEntry()
        && (has == null ? !collection.isWaking() : has.route() != latest().route().id());
  }

  /**
   * The route to offer an entry now, if it needs one: current with its routable copies. An entry
   * has one offer open at most, however slow it is. The route is retained from this moment.
   *
   * @param evenIfIncomplete whether the old route may be pinning the very room that would make the
   *     new one complete
   */
  public @Nullable Route offer(ReplicaState entry, boolean evenIfIncomplete) {
    if (!mayOffer(entry)) {
      return null;
    }
    Readers.Reader reader = entry.reader();
    Offered offer = latest();
    Route route = offer.route();
    Pin has = reader.admitting();
    if (has != null && !evenIfIncomplete && keepsItsRoute(has.version() >= route.version())) {
      return null;
    }
    readers.offer(reader, offer.pin());
    routes.put(route.id(), offer);
    return route;
  }

  /**
   * A node that the planner cannot hear may still serve the entry, so it keeps a route to that. And
   * an offer brings current's length, so it waits for the copies that are about to hold that.
   */
  private boolean keepsItsRoute(boolean isOfCurrent) {
    boolean reached = collection.lengths().isReached();
    awaitsLength |= !reached;
    return (isOfCurrent || !reached)
        && (collection.isCoveredBy(ReplicaState::isInSync) ? !reached : isOfCurrent);
  }

  /** Whether an entry may get a route once the copies have reached current's length. */
  public boolean awaitsLength() {
    return awaitsLength;
  }

  /** It is worked out once in each pass, however many entries ask. */
  private Offered latest() {
    long current = collection.state().current().number();
    if (latest == null || !latestIsOfThisPass || latest.route().version() != current) {
      List<Copy> copies = collection.withoutStopping(collection.routable());
      boolean whole = collection.state().isWhole(collection.state().current());
      if (latest == null || !latest.route().copies().equals(copies)) {
        latest = new Offered(new Route(ids.next(), current, copies, whole), new HashSet<>(copies));
      } else if (latest.route().version() != current) {
        latest =
            new Offered(
                new Route(ids.next(), current, latest.route().copies(), whole), latest.copies());
      }
      latestIsOfThisPass = true;
    }
    return latest;
  }

  /**
   * The latest route is known even while nobody pins it. An entry whose pins had expired can come
   * back admitting at it, and is then offered no other (BarrierTest).
   */
  private @Nullable Offered routeOf(Pin pin) {
    return latest != null && latest.pin().equals(pin) ? latest : routes.get(pin.route());
  }

  /** The open offer has gone out with this command. */
  public void offeredIn(ReplicaState entry, long command) {
    entry.reader().offeredIn(command);
  }

  /**
   * Has each node hold exactly what is retained or staged, and retires the versions that are not.
   */
  public void retain(List<Waiting> staged) {
    latestIsOfThisPass = false;
    awaitsLength &= !collection.lengths().isReached();
    Set<Pin> pins = readers.pinned();
    routes.values().removeIf(each -> !pins.contains(each.pin()));
    CollectionState state = collection.state();
    var kept = new ArrayList<Kept>(pins.size());
    pinsHoldMemory = !state.placement().leaving().isEmpty();
    for (Pin pin : pins) {
      Version version = state.retained(pin.version()).orElse(null);
      if (version != null) {
        Offered route = routeOf(pin);
        kept.add(new Kept(version, route == null ? null : route.copies()));
        pinsHoldMemory = pinsHoldMemory || !version.piecesNotIn(state.current()).isEmpty();
      }
    }
    Set<Long> numbers = staged.isEmpty() ? Set.of() : new HashSet<>();
    staged.forEach(change -> numbers.add(change.number()));
    for (ReplicaState replica : collection.replicas()) {
      hold(replica, kept, staged, numbers);
    }
    if (!state.superseded().isEmpty()) {
      retire(kept);
    }
  }

  /** Takes the new references before it drops the old. */
  private void hold(
      ReplicaState replica, List<Kept> pinned, List<Waiting> staged, Set<Long> numbers) {
    HeldObjects held = replica.held();
    var kept = new ArrayList<HeldObjects.Slice>(4);
    for (Copy copy : replica.active()) {
      kept.addAll(replica.hold(copy));
    }
    for (Waiting change : staged) {
      held.stage(change, replica.activeShards());
    }
    // An older slice is kept, but never loaded again: a node that has lost it refuses instead.
    for (HeldObjects.Slice slice : held.slices()) {
      if (!kept.contains(slice) && isPinned(replica, slice, pinned)) {
        kept.add(slice);
        pinsHoldMemory |= !replica.activeShards().containsAll(slice.id().shards());
      }
    }
    held.keepOnly(kept, numbers);
  }

  private static boolean isPinned(ReplicaState replica, HeldObjects.Slice slice, List<Kept> all) {
    for (Kept each : all) {
      if (slice.isOf(each.version())
          && (each.copies() == null
              || each.copies().contains(new Copy(replica.node().id(), slice.id().shards())))) {
        return true;
      }
    }
    return false;
  }

  private void retire(List<Kept> kept) {
    var pinned = new HashSet<Long>();
    kept.forEach(each -> pinned.add(each.version().number()));
    var unused = new ArrayList<Long>();
    for (Version version : collection.state().superseded()) {
      if (pinned.contains(version.number())) {
        supersededAt.putIfAbsent(version.number(), collection.now());
      } else {
        supersededAt.remove(version.number());
        unused.add(version.number());
      }
    }
    if (!unused.isEmpty()) {
      collection.record(new CatalogRecord.Retired(collection.name(), unused));
    }
  }

  /** Every route that an entry may be using. */
  public List<Pin> pinsOf(ReplicaState entry) {
    return entry.reader().all();
  }

  /** The route that an entry has acknowledged, if it is one of this planner's. */
  public Optional<Route> admittedBy(ReplicaState entry) {
    return Optional.ofNullable(entry.reader().admitting()).map(this::routeOf).map(Offered::route);
  }

  public boolean hasOpenOffer(ReplicaState entry) {
    return entry.reader().offered() != null;
  }

  /** For how long a retained version has been superseded. */
  public long supersededMs(long version) {
    return collection.now() - supersededAt.getOrDefault(version, collection.now());
  }

  public void checkInvariants() {
    CollectionState state = collection.state();
    for (Copy copy : collection.active()) {
      HeldObjects held = collection.of(copy).held();
      ShardSet next = state.shardsIn(state.newest(), copy.shards());
      Invariant.check(
          held.find(state.current(), copy.shards()) != null
              && (next.isEmpty() || held.find(state.newest(), next) != null),
          "an active copy holds current and next");
    }

    var pins = new HashSet<Pin>();
    collection.replicas().forEach(entry -> pins.addAll(pinsOf(entry)));
    Invariant.check(pins.equals(readers.pinned()), "exactly the entries' routes are counted");
  }
}
