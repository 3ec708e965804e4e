package dev.tidemark.core.entry;

import dev.tidemark.core.protocol.Lease;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;

/** The pinned cursors of one entry. Those that were opened at one route share its leases. */
final class PinnedCursors {
  /** See {@link Shares}. */
  static final int MAX_OPEN = 2_048;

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

  /** By the route's id. */
  private final Map<Long, PinnedRoute> routes = new LinkedHashMap<>();

  private final Shares room = new Shares(MAX_OPEN);
  private long lastId;

  /** Ids follow {@code seed}, so that a restarted process does not give out the same ones. */
  PinnedCursors(String self, long seed, QueryRouter.Io io) {
    this.self = self;
    this.io = io;
    lastId = seed >>> 2;
  }

  /** Opens a cursor at a route to which the caller holds a reference. */
  synchronized long open(Admission admission, long nowMs) {
    String collection = admission.spec.name();
    if (!room.tryTake(collection, 1)) {
      throw new TidemarkException(
          ErrorCode.OVERLOADED,
          "too many pinned cursors of " + collection + " are open on this node");
    }
    var cursor = new Cursor(join(admission, nowMs), nowMs);
    open.put(++lastId, cursor);
    return lastId;
  }

  private PinnedRoute join(Admission admission, long nowMs) {
    PinnedRoute route = routes.get(admission.route.id());
    if (route == null) {
      route = new PinnedRoute(admission, new Lease.Id(self, ++lastId), io, nowMs);
      routes.put(admission.route.id(), route);
      route.sendLeases(nowMs);
    }
    route.cursors++;
    return route;
  }

  private void leave(PinnedRoute route) {
    if (--route.cursors == 0) {
      routes.remove(route.at.route.id());
      route.close();
    }
  }

  /** Admits one more page of a cursor. The caller releases what it is given. */
  synchronized Admission resume(String collection, Read.NextPage page, long nowMs) {
    Cursor cursor = open.get(page.cursor());
    if (cursor == null
        || cursor.route.at.version.number() != page.version()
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
  synchronized void move(Admission from, Admission to, long nowMs) {
    PinnedRoute old = routes.get(from.route.id());
    if (old == null) {
      return;
    }
    for (Cursor cursor : open.values()) {
      if (cursor.route == old) {
        cursor.route = join(to, nowMs);
        leave(old);
      }
    }
  }

  void closeAll(String collection) {
    closeIf(cursor -> cursor.collection().equals(collection));
  }

  /** Ends the cursors that are due, and keeps up the leases of the rest. */
  synchronized void advance(long nowMs) {
    closeIf(cursor -> nowMs >= Math.min(cursor.expiresAtMs, cursor.openedAtMs + LONGEST_MS));
    routes.values().forEach(route -> route.advance(nowMs));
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
