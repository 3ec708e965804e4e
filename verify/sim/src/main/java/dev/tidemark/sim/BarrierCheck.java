package dev.tidemark.sim;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.keeper.PinnedSnapshot;
import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Route;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.Version;
import dev.tidemark.sim.Violation.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks the barrier from outside, without waiting for a search to be unlucky: no node may close a
 * view that a route in use sends searches to, unless that node or the route's entry has been silent
 * for long enough to expire. It also checks that every shard had opened a version before its
 * promotion.
 */
final class BarrierCheck {
  /** A planner may have stopped taking the reports of a session that long before it says so. */
  private static final long EXPIRY_MS = Timing.PIN_EXPIRY_MS - Timing.SILENCE_MS;

  /** One node, as the planners have heard it. */
  private static final class Voice {
    Session session = Session.NONE;
    long sequence;
    long reportedAtMs;
    long heardAtMs;

    /**
     * Routes up to this one were offered before a silence or a restart, and may have been given up.
     */
    long expiredRoutes;
  }

  /** One collection name. */
  private static final class Watch {
    final Map<Long, Route> routes = new HashMap<>();

    /** By entry, the routes that it last said it admits at or pins. */
    final Map<String, List<Long>> used = new LinkedHashMap<>();

    /** By node: what its present process has open, has reported ready, and has closed since. */
    final Map<String, List<PinnedSnapshot<?>>> open = new HashMap<>();

    final Map<String, Set<SliceId>> ready = new HashMap<>();
    final Map<String, Set<SliceId>> closed = new HashMap<>();

    /**
     * By node, the closed slices that it has been asked for again, with the last route before that.
     * A later route may name it on trust while it loads them.
     */
    final Map<String, Map<SliceId, Long>> reopening = new HashMap<>();

    /** What any process has opened of current or later. */
    final Set<SliceId> everOpened = new HashSet<>();
  }

  private final Simulation sim;
  private final Map<String, Watch> watches = new HashMap<>();
  private final Map<String, Voice> voices = new HashMap<>();
  private final Map<String, Map<String, ReplicaReport>> holdings = new HashMap<>();
  private long lastRoute;

  BarrierCheck(Simulation sim) {
    this.sim = sim;
  }

  void restarted(String node) {
    for (Watch watch : watches.values()) {
      watch.used.remove(node);
      watch.open.remove(node);
      watch.ready.remove(node);
      watch.closed.remove(node);
      watch.reopening.remove(node);
    }
    holdings.put(node, new HashMap<>());
    voices.computeIfAbsent(node, _ -> new Voice()).expiredRoutes = lastRoute;
  }

  void commanded(ToPeer.Command command) {
    for (Assignment assignment : command.assignments()) {
      Route route = assignment.offer();
      if (route != null) {
        watch(assignment.collection()).routes.put(route.id(), route);
        lastRoute = Math.max(lastRoute, route.id());
      }
    }
  }

  /** A report has reached a planner. It counts unless it is stale or follows a gap. */
  void heard(String node, FromPeer.Report report) {
    Voice voice = voice(node);
    int order = report.session().compareTo(voice.session);
    if (order > 0
        ? report.sequence() == 0
        : order == 0 && report.sequence() == voice.sequence + 1) {
      voice.session = report.session();
      voice.sequence = report.sequence();
      voice.reportedAtMs = sim.clock.nowMs();
    }
  }

  /** A command shows that the planner has taken the reports of its session. */
  void answered(String node, Session session) {
    Voice voice = voice(node);
    if (session.equals(voice.session)) {
      voice.expiredRoutes = silent(voice) ? lastRoute : voice.expiredRoutes;
      voice.heardAtMs = voice.reportedAtMs;
    }
  }

  /** A planner whose clock has jumped takes every entry to have been silent. */
  void plannerClockJumped() {
    voices.values().forEach(voice -> voice.heardAtMs = voice.reportedAtMs = -EXPIRY_MS);
  }

  void reported(String entry, FromPeer.Report report) {
    Map<String, ReplicaReport> held = Objects.requireNonNull(holdings.get(entry));
    for (String collection : report.emptied()) {
      watch(collection).used.remove(entry);
      watch(collection).reopening.remove(entry);
      held.remove(collection);
    }
    for (ReplicaReport holding : report.holdings()) {
      held.put(holding.collection(), holding);
      watch(holding.collection())
          .ready
          .computeIfAbsent(entry, _ -> new HashSet<>())
          .addAll(holding.ready());
      Watch watch = watch(holding.collection());
      Map<SliceId, Long> reopening = watch.reopening.computeIfAbsent(entry, _ -> new HashMap<>());
      reopening.keySet().retainAll(holding.unready());
      holding.unready().forEach(id -> reopening.putIfAbsent(id, lastRoute));
      var routes = new ArrayList<Long>();
      holding.pins().forEach(pin -> routes.add(pin.route()));
      if (holding.admitting() != null) {
        routes.add(holding.admitting().route());
      }
      if (!routes.equals(watch(holding.collection()).used.put(entry, routes))) {
        check(holding.collection(), entry, routes);
      }
    }
  }

  /** What a node last reported of a collection. */
  @Nullable ReplicaReport holding(String node, String collection) {
    return Objects.requireNonNull(holdings.get(node)).get(collection);
  }

  void opened(String node, PinnedSnapshot<?> slice) {
    Watch watch = watch(slice.spec().name());
    watch.open.computeIfAbsent(node, _ -> new ArrayList<>()).add(slice);
    watch.everOpened.add(slice.id());
  }

  void closed(String node, PinnedSnapshot<?> slice) {
    String collection = slice.spec().name();
    Watch watch = watch(collection);
    Objects.requireNonNull(watch.open.get(node)).remove(slice);
    if (watch.ready.computeIfAbsent(node, _ -> new HashSet<>()).remove(slice.id())) {
      watch.closed.computeIfAbsent(node, _ -> new HashSet<>()).add(slice.id());
      watch.used.forEach((entry, routes) -> check(collection, entry, routes));
    }
  }

  private void check(String collection, String entry, List<Long> routes) {
    CollectionState state = sim.log.catalog.collection(collection).orElse(null);

    if (state == null || !sim.node(entry).up() || sim.restored) {
      return;
    }
    Watch watch = watch(collection);
    for (long id : routes) {
      Route route = Objects.requireNonNull(watch.routes.get(id));
      Version version = sim.history.published(state.spec(), route.version());
      if (expired(entry, id) || version == null) {
        continue; // Expired, or of a dropped collection with the same name.
      }
      for (Copy copy : route.copies()) {
        var views = SliceId.of(version, copy.shards());
        if (watch.closed.getOrDefault(copy.node(), Set.of()).contains(views)
            && !serves(watch, copy, version)
            && id <= watch.reopening.getOrDefault(copy.node(), Map.of()).getOrDefault(views, id)
            && !expired(copy.node(), id)) {
          throw new Violation(
              Kind.BARRIER,
              "%s closed %s of %s, to which %s routes by %s"
                  .formatted(copy.node(), views, collection, entry, route));
        }
      }
    }
  }

  /** Whether a copy's node has its views of current open. */
  boolean hasOpen(Copy copy, CollectionState state) {
    return serves(watch(state.spec().name()), copy, state.current());
  }

  private static boolean serves(Watch watch, Copy copy, Version version) {
    return watch.open.getOrDefault(copy.node(), List.of()).stream()
        .map(PinnedSnapshot::id)
        .anyMatch(id -> id.shards().containsAll(copy.shards()) && id.isOf(version));
  }

  void promoted(CollectionState state) {
    Version current = state.current();
    Set<SliceId> opened = watch(state.spec().name()).everOpened;
    opened.removeIf(id -> !id.isOf(current));
    ShardSet missing = state.spec().allShards();
    for (SliceId id : opened) {
      missing = missing.minus(id.shards());
    }
    if (!missing.isEmpty()) {
      throw new Violation(
          Kind.EARLY_PROMOTION,
          "version %d of %s became current without shards %s"
              .formatted(current.number(), state.spec().name(), missing));
    }
  }

  private boolean expired(String node, long route) {
    Voice voice = voice(node);
    return silent(voice) || route <= voice.expiredRoutes;
  }

  private boolean silent(Voice voice) {
    return sim.clock.nowMs() - voice.heardAtMs >= EXPIRY_MS;
  }

  private Voice voice(String node) {
    return Objects.requireNonNull(voices.get(node));
  }

  private Watch watch(String collection) {
    return watches.computeIfAbsent(collection, _ -> new Watch());
  }
}
