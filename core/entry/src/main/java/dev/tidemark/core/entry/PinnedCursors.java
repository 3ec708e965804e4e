package dev.tidemark.core.entry;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Lease;
import dev.tidemark.core.protocol.Shares;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The pinned cursors of one entry. Those that were opened at one version share its leases. */
final class PinnedCursors {
  /**
   * See {@link Shares}. Most readers just stop paging, so a cursor stays for its idle minute. It is
   * a few words, and a bound that suited its route refused first pages at 17 a second ({@code
   * QueryRouterTest}).
   */
  static final int MAX_OPEN = 16_384;

  /** Each has its leases to renew, and a version that the nodes keep. */
  static final int MAX_ROUTES = 2_048;

  static final long IDLE_MS = 60_000;
  static final long LONGEST_MS = 3_600_000;

  /** How long a cursor outlasts its last page, so that a lost reply can be asked for again. */
  static final long FINISHED_MS = 1_000;

  private static final class Cursor {
    final long openedAtMs;
    PinnedRoute route;
    long expiresAtMs;

    Cursor(PinnedRoute route, long nowMs) {
      this.route = route;
      this.openedAtMs = nowMs;
      this.expiresAtMs = nowMs + IDLE_MS;
    }

    String collection() {
      return route.at.spec.name();
    }
  }

  private final String self;
  private final QueryRouter.Io io;
  private final Map<Long, Cursor> open = new LinkedHashMap<>();

  /** One route serves many versions, if they differ only in their tails. */
  private record Key(long collection, long version) {
    static Key of(Admission at) {
      return new Key(at.spec.id(), at.served.version());
    }
  }

  private final Map<Key, PinnedRoute> routes = new LinkedHashMap<>();

  private final Shares room = new Shares(MAX_OPEN);
  private long lastId;
  private long directoryChanges;
  private long asksAgainAtMs = Long.MIN_VALUE;

  /** Ids follow {@code seed}, so that a restarted process does not give out the same ones. */
  PinnedCursors(String self, long seed, QueryRouter.Io io) {
    this.self = self;
    this.io = io;
    lastId = seed >>> 2;
  }

  /** Opens a cursor at a route to which the caller holds a reference. */
  synchronized long open(Admission admission, long nowMs) {
    String collection = admission.spec.name();
    if (!hasRoomForRoute(admission) || !room.tryTake(collection, 1)) {
      throw new TidemarkException(
          ErrorCode.OVERLOADED,
          "too many pinned cursors of " + collection + " are open on this node");
    }
    var cursor = new Cursor(join(admission, nowMs), nowMs);
    open.put(++lastId, cursor);
    return lastId;
  }

  private boolean hasRoomForRoute(Admission admission) {
    if (routes.containsKey(Key.of(admission))) {
      return true;
    }
    String collection = admission.spec.name();
    long own = routes.values().stream().filter(it -> it.at.spec.name().equals(collection)).count();
    return Shares.allows(own + 1, routes.size() + 1L, MAX_ROUTES);
  }

  private PinnedRoute join(Admission admission, long nowMs) {
    PinnedRoute route = routes.get(Key.of(admission));
    if (route == null) {
      route = new PinnedRoute(admission, new Lease.Id(self, ++lastId), io);
      routes.put(Key.of(admission), route);
      route.follow(admission, nowMs);
    }
    route.cursors++;
    return route;
  }

  private void leave(PinnedRoute route) {
    if (--route.cursors == 0) {
      routes.remove(Key.of(route.at));
      route.close();
    }
  }

  /** Admits one more page of a cursor. The caller releases what it is given. */
  synchronized Admission resume(String collection, Read.NextPage page, long nowMs) {
    Cursor cursor = open.get(page.cursor());
    if (cursor == null
        || cursor.route.at.served.version() != page.version()
        || !cursor.collection().equals(collection)) {
      throw expired();
    }
    cursor.expiresAtMs = nowMs + IDLE_MS;
    cursor.route.at.references.acquire();
    return cursor.route.at;
  }

  static TidemarkException expired() {
    return new TidemarkException(
        ErrorCode.CURSOR_EXPIRED, "the pinned cursor has expired; start from the first page");
  }

  synchronized void finish(long id, long nowMs) {
    Cursor cursor = open.get(id);
    if (cursor != null) {
      cursor.expiresAtMs = nowMs + FINISHED_MS;
    }
  }

  /** Moves cursors to a later route of the same version, so that they follow its copies. */
  synchronized void move(Admission to, long nowMs) {
    for (PinnedRoute route : routes.values()) {
      if (route.at.spec.id() == to.spec.id() && route.at.route.version() == to.route.version()) {
        route.follow(to, nowMs);
      }
    }
  }

  synchronized void directoryChanged(long nowMs) {
    directoryChanges++;
    confirm(nowMs);
  }

  /**
   * Asks whether the cursors' collections still exist. Every drop changes the directory, but may
   * not show in it: a node can miss it, or hear only of the next collection of that name. A cursor
   * then went on serving the dropped rows ({@code StalledReaderTest}). No page waits for the
   * answer.
   */
  private void confirm(long nowMs) {
    long after = directoryChanges;
    List<PinnedRoute> unsure =
        routes.values().stream().filter(route -> route.confirmedAfter < after).toList();
    if (!unsure.isEmpty()) {
      asksAgainAtMs = nowMs + Confirmations.RESEND_MS;
      List<String> names = unsure.stream().map(route -> route.at.spec.name()).distinct().toList();
      io.confirm(new Call.Confirm(names), reply -> confirmed(unsure, after, reply.ids()));
    }
  }

  /** Ids are never given out twice, so one list of them answers for all the names. */
  private synchronized void confirmed(List<PinnedRoute> asked, long after, List<Long> ids) {
    var gone = new HashSet<Long>();
    for (PinnedRoute route : asked) {
      route.confirmedAfter = Math.max(route.confirmedAfter, after);
      gone.add(route.at.spec.id());
    }
    ids.forEach(gone::remove);
    closeIf(cursor -> gone.contains(cursor.route.at.spec.id()));
  }

  /** Ends the cursors that are due, and keeps up the leases of the rest. */
  synchronized void advance(long nowMs) {
    closeIf(cursor -> nowMs >= Math.min(cursor.expiresAtMs, cursor.openedAtMs + LONGEST_MS));
    routes.values().forEach(route -> route.advance(nowMs));
    if (!routes.isEmpty() && nowMs >= asksAgainAtMs) {
      confirm(nowMs);
    }
  }

  synchronized int size() {
    return open.size();
  }

  private synchronized void closeIf(Predicate<Cursor> ended) {
    for (Iterator<Cursor> all = open.values().iterator(); all.hasNext(); ) {
      Cursor cursor = all.next();
      if (ended.test(cursor)) {
        all.remove();
        room.release(cursor.collection(), 1);
        leave(cursor.route);
      }
    }
  }
}
