package dev.tidemark.core.planner.barrier;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.CollectionState;
import dev.tidemark.core.catalog.Waiting;
import dev.tidemark.core.planner.state.HeldObjects;
import dev.tidemark.core.planner.state.Invariant;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.planner.state.ReplicaState;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.ReplicaReport.Pin;
import dev.tidemark.core.protocol.Route;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.Version;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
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

  /**
   * What one entry may be reading. It outlasts a session, until it is reported again or expires.
   */
  private static final class Reader {
    @Nullable Pin admitting;
    @Nullable Pin offered;
    List<Pin> pins = List.of();

    /** The command that carried the offer, once one has. */
    long offeredIn;

    void addTo(Collection<Pin> all) {
      all.addAll(pins);
      if (admitting != null) {
        all.add(admitting);
      }
      if (offered != null) {
        all.add(offered);
      }
    }
  }

  private final ReplicaSet collection;
  private final RouteIds ids;
  private final Map<ReplicaState, Reader> readers = new LinkedHashMap<>();

  /** This planner's routes that are retained, by id. */
  private final Map<Long, Route> routes = new HashMap<>();

  /** When each retained version was superseded, as far as this planner knows. */
  private final Map<Long, Long> supersededAt = new HashMap<>();

  private @Nullable Route latest;
  private boolean latestIsOfThisPass;

  /** Whether every shard had an in-sync copy when {@link #latest} was last worked out. */
  private boolean complete;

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
    collection.replicas().forEach(entry -> reader(entry).pins = all);
  }

  /** Takes in an entry's report, which is null if it holds nothing of the collection. */
  public void reported(ReplicaState entry, @Nullable ReplicaReport holding) {
    Reader reader = reader(entry);
    reader.admitting = holding == null ? null : holding.admitting();
    reader.pins = holding == null ? List.of() : holding.pins();
    // An entry that was stopped right after an offer never reports admitting at it.
    if (entry.node().applied() >= reader.offeredIn) {
      reader.offered = null;
    }
  }

  /** Forgets an entry's pins: it has expired, or is about to report them all in a new session. */
  public void forget(ReplicaState entry) {
    readers.remove(entry);
  }

  /**
   * The route to offer an entry now, if it needs one: current with its routable copies. An entry
   * has one offer open at most, however slow it is. The route is retained from this moment.
   *
   * @param evenIfIncomplete whether the old route may be pinning the very room that would make the
   *     new one complete
   */
  public @Nullable Route offer(ReplicaState entry, boolean evenIfIncomplete) {
    Reader reader = reader(entry);
    if (reader.offered != null || !entry.isEntry()) {
      return null;
    }
    long current = collection.state().current().number();
    Route route = latest();
    Pin has = reader.admitting;
    // A node that the planner cannot hear may still serve the entry, so keep a route to it.
    boolean usable = evenIfIncomplete || complete;
    if (has != null && has.version() >= current && (!usable || has.route() == route.id())) {
      return null;
    }
    reader.offered = new Pin(route.id(), current);
    reader.offeredIn = Long.MAX_VALUE;
    routes.put(route.id(), route);
    return route;
  }

  /** It is worked out once in each pass, however many entries ask. */
  private Route latest() {
    long current = collection.state().current().number();
    if (latest == null || !latestIsOfThisPass || latest.version() != current) {
      List<Copy> copies = collection.routable();
      if (latest == null || latest.version() != current || !latest.copies().equals(copies)) {
        latest = new Route(ids.next(), current, copies);
      }
      complete = collection.isCoveredBy(collection.inSync());
      latestIsOfThisPass = true;
    }
    return latest;
  }

  /** The open offer has gone out with this command. */
  public void offeredIn(ReplicaState entry, long command) {
    reader(entry).offeredIn = command;
  }

  /**
   * Has each node hold exactly what is retained or staged, and retires the versions that are not.
   */
  public void retain(List<Waiting> staged) {
    latestIsOfThisPass = false;
    var pins = new HashSet<Pin>();
    readers.values().forEach(reader -> reader.addTo(pins));
    routes.values().removeIf(route -> !pins.contains(new Pin(route.id(), route.version())));
    for (ReplicaState replica : collection.replicas()) {
      hold(replica, pins, staged);
    }
    if (!collection.state().superseded().isEmpty()) {
      retire(pins);
    }
  }

  /** Takes the new references before it drops the old. */
  private void hold(ReplicaState replica, Set<Pin> pins, List<Waiting> staged) {
    HeldObjects held = replica.held();
    var kept = new ArrayList<HeldObjects.Slice>();
    for (Copy copy : replica.active()) {
      kept.addAll(replica.hold(copy));
    }
    staged.forEach(change -> held.stage(change, replica.activeShards()));
    // An older slice is kept, but never loaded again: a node that has lost it refuses instead.
    var older = new HashSet<ShardSet>();
    for (HeldObjects.Slice slice : held.slices()) {
      if (!kept.contains(slice) && older.add(slice.id().shards())) {
        keepPinned(replica, slice.id().shards(), pins, kept);
      }
    }
    held.keepOnly(kept, staged);
  }

  private void keepPinned(
      ReplicaState replica, ShardSet shards, Set<Pin> pins, List<HeldObjects.Slice> kept) {
    var copy = new Copy(replica.node().id(), shards);
    for (Pin pin : pins) {
      Route route = routes.get(pin.route());
      if (route == null || route.copies().contains(copy)) {
        collection
            .state()
            .retained(pin.version())
            .map(version -> replica.held().find(version, shards))
            .ifPresent(kept::add);
      }
    }
  }

  private void retire(Set<Pin> pins) {
    var pinned = new HashSet<Long>();
    pins.forEach(pin -> pinned.add(pin.version()));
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

  private Reader reader(ReplicaState entry) {
    return readers.computeIfAbsent(entry, _ -> new Reader());
  }

  /** Every route that an entry may be using. */
  public List<Pin> pinsOf(ReplicaState entry) {
    var pins = new ArrayList<Pin>();
    Optional.ofNullable(readers.get(entry)).ifPresent(reader -> reader.addTo(pins));
    return pins;
  }

  /** The route that an entry has acknowledged, if it is one of this planner's. */
  public Optional<Route> admittedBy(ReplicaState entry) {
    return Optional.ofNullable(readers.get(entry))
        .map(reader -> reader.admitting)
        .map(pin -> routes.get(pin.route()));
  }

  public boolean hasOpenOffer(ReplicaState entry) {
    return Optional.ofNullable(readers.get(entry)).map(reader -> reader.offered).isPresent();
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
    Invariant.check(
        collection.replicas().containsAll(readers.keySet()), "only replicas pin versions");
  }
}
