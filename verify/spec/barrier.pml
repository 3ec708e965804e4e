/*
 * Promotion and the version barrier, for two shards, three copies and one entry.
 *
 * Copy 0 holds the first shard. Copy 1 holds the second, which gains copy 2 and may then lose
 * copy 1: a move. Every version changes both shards, and any next may be abandoned. The planner
 * fails over once and expires the entry once, at any moment, even though the entry is alive.
 *
 * Promotion waits for one copy of each shard, its leader. A route may also name the followers on
 * trust, before they have loaded its version.
 *
 * It asserts that the entry's route, and a running search's, has a copy of each shard that holds
 * its view, and that no copy which it names drops that view. An expiry excuses the routes offered
 * before it: their searches may be refused, and safety then rests on the nodes' reference counts.
 *
 * Defining one of the WITHOUT_ names below removes one rule. ./check shows that each removal fails.
 */

#define VERSIONS 3

/* A set of (copy, version) pairs is a bit mask. A route is such a set, all of one version. */
#define AT(copies, v)  ((v) > 0 -> (copies) << (3 * ((v) - 1)) : 0)
#define COPY(c)        (73 << (c))                /* every version of one copy */
#define SHARD0         COPY(0)
#define SHARD1         (COPY(1) | COPY(2))
#define COVERS(views)  (((views) & SHARD0) && ((views) & SHARD1))

/* The catalog. It survives a failover. `target` is next, a word that Promela reserves. */
byte current = 1, target = 0, newest = 1;
byte placed = 3;

/* The planner's soft state. A failover and an expiry each open a new session with the entry. */
byte session = 0;
bool failedOver, entryKnown = true;
short ready = 3;                /* what the copies have reported */
short acknowledged = 3, offered, pinned;

/* Messages in flight, an offer for each session and one report. A later one replaces an earlier one. */
short offer[3];
short reportedRoute, reportedPin;

/* The copies. */
short held = 3;

/* The entry, with one search at a time. */
byte entrySession = 0;
short admitting = 3, searching;

/* Bookkeeping for the assertions: the session that the expiry opened, and what it excuses. */
byte expiredAt;
bool routeExcused, searchExcused;

#ifdef WITHOUT_PINS
#define PINS 0
#else
#define PINS pinned
#endif

#ifdef WITHOUT_OFFERED
#define OFFERED 0
#else
#define OFFERED offered
#endif

#ifdef WITHOUT_PLACEMENT_IN_ROUTES
#define ROUTED ((acknowledged | OFFERED | PINS) & (73 * placed))
#else
#define ROUTED (acknowledged | OFFERED | PINS)
#endif

#define TARGETS  (AT(placed, current) | AT(placed, target))
#define RETAINED (TARGETS | ROUTED)

#ifdef WITHOUT_FAILOVER_WAIT
#define MAY_RETIRE true
#else
#define MAY_RETIRE entryKnown
#endif

#ifdef WITHOUT_EXACT_NEXT
#define PROMOTABLE COVERS(ready & ~AT(7, current))  /* anything but current will do */
#else
#define PROMOTABLE COVERS(ready & AT(placed, target))
#endif

#ifdef WITHOUT_TERM_FENCE
#define HEEDS(s) ((s) <= entrySession)
#else
#define HEEDS(s) ((s) == entrySession)
#endif

/* A promotion is offered as it stands. Otherwise a route waits until every shard has reported. */
#define ROUTE (ready & AT(placed, current))
#define TRUSTING AT(placed, current)
bool promoted;

inline forgetEntry() {
  session++;
  acknowledged = 0; offered = 0; pinned = 0; promoted = false;
  reportedRoute = 0; reportedPin = 0      /* a report of an earlier session is ignored */
}

active proctype Planner() {
end:
  do
  :: d_step { newest < VERSIONS -> newest++; target = newest }       /* publish or replace next */
  :: d_step { target && PROMOTABLE -> current = target; target = 0; promoted = true }
  :: d_step { placed == 3 -> placed = 7 }                          /* add a copy */
  :: d_step { placed == 7 && (ROUTE & COPY(2)) && (!target || (ready & AT(4, target))) ->
       placed = 5                                                  /* finish the move */
     }
  :: d_step { (entrySession == session && acknowledged && !offered && ROUTE != acknowledged
               && (promoted || COVERS(ROUTE))) ->
       offered = ROUTE; offer[session] = ROUTE; promoted = false
     }
  :: d_step { (entrySession == session && acknowledged && !offered && TRUSTING != acknowledged
               && (promoted || COVERS(ROUTE))) ->
       offered = TRUSTING; offer[session] = TRUSTING; promoted = false
     }
  :: d_step { reportedRoute ->
       acknowledged = reportedRoute; pinned = reportedPin; entryKnown = true;
       offered = (offered == reportedRoute -> 0 : offered);
       reportedRoute = 0; reportedPin = 0
     }
  :: d_step { !failedOver -> failedOver = true; forgetEntry(); entryKnown = false; ready = 0 }
  :: d_step { !expiredAt ->
       forgetEntry(); entryKnown = true;
       expiredAt = session; routeExcused = true; searchExcused = (searching != 0)
     }
  od
}

#define MINE COPY(_pid - 1)

/* The routes that searches use, or will once an offer arrives, and that no expiry excuses. */
#define COMING(s) (HEEDS(s) && (s) >= expiredAt -> offer[s] : 0)
#define IN_USE ((routeExcused -> 0 : admitting) | (searchExcused -> 0 : searching) \
                | COMING(0) | COMING(1) | COMING(2))

/* Loads a view, if any, and reports all that the copy holds. */
#define LOAD(view) d_step { ((held & MINE) | (view)) & ~ready -> \
                            held = held | (view); ready = ready | (held & MINE) }

/* A copy's commands and reports keep their order, so each takes effect in one step, at any time. */
active [3] proctype Copy() {
end:
  do
  :: LOAD(AT(placed, target) & MINE)
  :: LOAD(AT(placed, current) & MINE)
  :: LOAD(0)
  :: d_step { MAY_RETIRE && (held & MINE & ~RETAINED) ->
       assert(!(held & MINE & ~RETAINED & IN_USE));
       held = held & (~MINE | RETAINED);
       ready = ready & held
     }
  od
}

inline take(s) {
  d_step {
    offer[s] && HEEDS(s) ->
    admitting = offer[s]; offer[s] = 0;
    routeExcused = routeExcused && s < expiredAt
  }
}

active proctype Entry() {
end:
  do
  :: d_step { entrySession < session ->
       entrySession = session;
       offer[0] = (HEEDS(0) -> offer[0] : 0); offer[1] = (HEEDS(1) -> offer[1] : 0)
     }
  :: take(0)
  :: take(1)
  :: take(2)
  :: d_step { entrySession == session -> reportedRoute = admitting; reportedPin = searching }
  :: d_step { !searching -> searching = admitting; searchExcused = routeExcused }
  :: d_step { searching -> searching = 0; searchExcused = false }
  od
}

#define SERVED (COVERS(admitting) && (routeExcused || COVERS(admitting & held)) \
                && (searchExcused || !searching || COVERS(searching & held)))

active proctype Monitor() {
end:
  d_step { !SERVED -> assert(false) }
}
