/*
 * Why a version can always turn: the argument of docs/memory.md.
 *
 * Two nodes hold the same shards. Sizes are in units, of which a node has BUDGET, and a segment has
 * up to SLOT. Writers, operators, optional claims and readers do whatever they may, for as long as
 * they like, and then stop. The planner and the nodes take their steps in any order.
 *
 * It asserts that no node passes its budget, and that no waiting replacement is overtaken without
 * end. When no step is left, it asserts that every acknowledged write is served, every replacement
 * has passed unless it grows and lacks the room, all waste and superseded data is freed, and a
 * delete would still be taken.
 *
 * It leaves out moves, budgets that shrink, stalled loads, patches, and the share of free room that
 * replacements leave to seals. Seals here never wait.
 *
 * A replacement that grows and lacks room is dropped. With LASTING it may also be stuck, as an
 * index swap or as a compaction that a user has ordered, and deletes may leave tombstones. Those
 * runs have smaller nodes and no optional claims, to keep their states few.
 *
 * With SLEEPERS, the last part takes the place of all this. There, on-demand collections sleep and
 * wake beside what is kept, for which the rest of the model vouches.
 *
 * Defining one of the WITHOUT_ names below removes one rule. ./check shows that each removal fails.
 *
 * check with: -DPLAIN
 * check with: -DLASTING
 * check with: -DSLEEPERS
 */

#ifdef LASTING
#define BUDGET 7
#define GAP    2
#else
#define BUDGET 8
#define GAP    1
#endif
#define LASTS  (GAP == 2)
#define SLOT   2
#define LANES  3

/* Nothing stays in the slot. */
#ifdef WITHOUT_SLOT
#define DELETES BUDGET
#else
#define DELETES (BUDGET - SLOT)
#endif

/* Rows stop short of the line that deletes may reach. */
#ifdef WITHOUT_SECOND_LINE
#define ROWS DELETES
#else
#define ROWS (DELETES - GAP)
#endif

/* So do deletes that may leave a tombstone and free nothing. */
#ifdef WITHOUT_LINE_FOR_TOMBSTONES /* -DLASTING */
#define TOMBSTONES DELETES
#else
#define TOMBSTONES (DELETES - 1)
#endif

/* Stuck swaps take no place among the outputs that may wait. */
#ifdef WITHOUT_PLACES_BESIDE_STUCK_SWAPS /* -DLASTING */
#define HAS_PLACE (!stuckSwaps)
#else
#define HAS_PLACE true
#endif

/* A stuck compaction gives up its inputs once they have deleted rows. */
#ifdef WITHOUT_GIVING_UP_INPUTS /* -DLASTING */
#define GIVES_UP false
#else
#define GIVES_UP (waste > 0)
#endif

/* A write is acknowledged only with its room in hand. */
#ifdef WITHOUT_ROOM_IN_HAND
#define MAY_SAVE(line) (KEPT < BUDGET + 1)
#else
#define MAY_SAVE(line) (KEPT < line)
#endif

/* A rewrite that grows stops where rows do. */
#ifdef WITHOUT_LINE_FOR_GROWTH
#define MAY_GROW true
#else
#define MAY_GROW (KEPT < ROWS)
#endif

/* Workers keep each step's outputs within the slot. */
#ifdef WITHOUT_SMALL_STEPS
#define LARGEST (SLOT + 2)
#else
#define LARGEST SLOT
#endif

/* An optional claim is evicted once kept claims want its room. */
#ifdef WITHOUT_EVICTION
#define EVICTS(n) false
#else
#define EVICTS(n) (optional[n] > 0 && KEPT + optional[n] > ROWS)
#endif

/* A pinned version goes to disk, so the barrier frees its memory however long it is read. */
#ifdef WITHOUT_PINS_ON_DISK
#define FREES(n) (superseded[n] > 0 && !pinned)
#else
#define FREES(n) (superseded[n] > 0)
#endif

/* A replacement leaves room for the oldest one that waits. */
#ifdef WITHOUT_OLDEST_FIRST
#define LEAVES(l) 0
#else
#define LEAVES(l) (oldest == l -> 0 : output[oldest])
#endif

#ifndef SLEEPERS

byte live, waste;               /* what current comes to */
byte taken;                     /* how much of that the replacements have as inputs */
byte rows, deletes;             /* saved, and not yet served */
byte growth;                    /* what reserved rewrites will add */
byte optional[2], superseded[2], staged[2];
byte stuckInputs;               /* how much of current an ordered compaction holds, for lack of room */
bool stuckSwaps;                /* whether as many swaps lack room as outputs may wait */
bool pinned, stopped;

/* The replacements. One that cleans drops a unit of waste; one that grows adds a unit of rows. */
mtype = { none, same, cleans, grows };
mtype kind[LANES] = none;
byte output[LANES];
byte reserved[LANES];           /* on which nodes, as a mask */
byte oldest = LANES;            /* of those that wait, or LANES */
byte overtaken;

#define KEPT     (live + waste + rows + deletes + growth)
#define HELD(n)  (live + waste + optional[n] + superseded[n] + staged[n])
#define FITS(size) (HELD(0) + size <= BUDGET && HELD(1) + size <= BUDGET)
#define INPUT(l) (kind[l] == cleans -> output[l] + 1 : (kind[l] == grows -> output[l] - 1 : output[l]))
#define WAITS(l) (kind[l] != none && reserved[l] != 3)
#define CLEANING ((kind[0] == cleans) + (kind[1] == cleans) + (kind[2] == cleans))

inline nextOldest() {
  overtaken = 0;
  oldest = (WAITS(0) -> 0 : (WAITS(1) -> 1 : (WAITS(2) -> 2 : LANES)))
}

inline build(l, what, size) {
  kind[l] = what; output[l] = size; taken = taken + INPUT(l);
  oldest = (oldest == LANES -> l : oldest)
}

inline reserve(l, mask) {
  staged[0] = staged[0] + (mask & 1) * output[l];
  staged[1] = staged[1] + (mask >> 1) * output[l];
  growth = growth + (kind[l] == grows && reserved[l] == 0);
  reserved[l] = reserved[l] | mask;
  if
  :: reserved[l] == 3 && oldest == l -> nextOldest()
  :: reserved[l] == 3 && oldest != l && !FITS(output[oldest] - output[l]) -> overtaken++; assert(overtaken < 3)
  :: else
  fi
}

inline finish(l) {
  taken = taken - INPUT(l); kind[l] = none; output[l] = 0; reserved[l] = 0
}

inline promote(l) {
  staged[0] = staged[0] - output[l]; superseded[0] = superseded[0] + INPUT(l);
  staged[1] = staged[1] - output[l]; superseded[1] = superseded[1] + INPUT(l);
  live = live + (kind[l] == grows); growth = growth - (kind[l] == grows);
  waste = waste - (kind[l] == cleans);
  finish(l)
}

#define FREE(l)     (kind[l] == none)
#define UNTAKEN     (live + waste - taken)
#define ASKS(l)     (kind[l] != none && reserved[l] == 0 && (kind[l] != grows || MAY_GROW))

/* A change is reserved on all its nodes or on none. */
#ifdef WITHOUT_ALL_OR_NONE
#define RESERVES(l) \
  :: d_step { WAITS(l) && !(reserved[l] & 1) && (reserved[l] || ASKS(l)) && HELD(0) + output[l] <= BUDGET -> \
       staged[0] = staged[0] + output[l]; growth = growth + (kind[l] == grows && reserved[l] == 0); reserved[l] = reserved[l] | 1 } \
  :: d_step { WAITS(l) && !(reserved[l] & 2) && (reserved[l] || ASKS(l)) && HELD(1) + output[l] <= BUDGET -> \
       staged[1] = staged[1] + output[l]; growth = growth + (kind[l] == grows && reserved[l] == 0); reserved[l] = reserved[l] | 2 }
#else
#define RESERVES(l) \
  :: d_step { ASKS(l) && FITS(output[l] + LEAVES(l)) -> reserve(l, 3) }
#endif

#define LANE(l) \
  :: d_step { !stopped && FREE(l) && UNTAKEN >= 1 -> build(l, same, 1) } \
  :: d_step { !stopped && FREE(l) && UNTAKEN >= LARGEST -> build(l, same, LARGEST) } \
  :: d_step { !stopped && FREE(l) && UNTAKEN >= SLOT - 1 -> build(l, grows, SLOT) } \
  :: d_step { FREE(l) && HAS_PLACE && waste > CLEANING && UNTAKEN >= 1 -> build(l, cleans, (UNTAKEN >= SLOT -> SLOT - 1 : 0)) } \
  RESERVES(l) \
  :: d_step { kind[l] == grows && reserved[l] == 0 && !MAY_GROW -> finish(l); if :: oldest == l -> nextOldest() :: else fi } \
  :: d_step { reserved[l] == 3 -> promote(l) }

#define NODE(n) \
  :: d_step { !LASTS && !stopped && optional[n] == 0 && KEPT + 3 <= ROWS && HELD(n) + 3 <= BUDGET -> optional[n] = 3 } \
  :: d_step { EVICTS(n) -> superseded[n] = superseded[n] + optional[n]; optional[n] = 0 } \
  :: d_step { FREES(n) -> superseded[n] = 0 }

active proctype cell() {
  do
  :: d_step { !stopped && MAY_SAVE(ROWS) -> rows++ }
  /* A tombstone of an id that never had a row takes room like one. */
  :: d_step { LASTS && !stopped && MAY_SAVE(TOMBSTONES) -> rows++ }
  :: d_step { !stopped && live > deletes && MAY_SAVE(DELETES) -> deletes++ }
  :: d_step { !stopped && !pinned -> pinned = true }
  :: d_step { !stopped -> stopped = true }
  :: d_step { rows > 0 && FITS(1) -> rows--; live++ }
  /* A delete takes a unit, and makes waste of itself and of its row. */
  :: d_step { deletes > 0 && FITS(1) -> deletes--; live--; waste = waste + 2 }
  /* What is stuck goes on, as the lanes' rewrites that grow, once it has room. */
  :: d_step { LASTS && !stopped && !stuckSwaps && !MAY_GROW -> stuckSwaps = true }
  :: d_step { stuckSwaps && MAY_GROW -> stuckSwaps = false }
  :: d_step { LASTS && !stopped && stuckInputs == 0 && !MAY_GROW && UNTAKEN > 0 -> stuckInputs = UNTAKEN; taken = taken + stuckInputs }
  :: d_step { stuckInputs > 0 && (MAY_GROW || GIVES_UP) -> taken = taken - stuckInputs; stuckInputs = 0 }
  NODE(0)
  NODE(1)
  LANE(0)
  LANE(1)
  LANE(2)
  :: else -> break
  od;
  assert(rows + deletes == 0);
  assert(FREE(0) && FREE(1) && FREE(2));
  assert(waste + superseded[0] + superseded[1] == 0);
  assert(KEPT < DELETES)
}

active proctype budgets() {
  end: atomic { HELD(0) > BUDGET || HELD(1) > BUDGET -> assert(false) }
}

#else

/*
 * Three on-demand collections, of which the first is written to. It asserts that no node passes its
 * budget, that no rewrite loses rows, that no wake is undone before its search, and that none is
 * overtaken without end. When no step is left, every kept write is served and every search answered.
 */

/* What is kept leaves the largest on-demand collection its room. */
#ifdef WITHOUT_WAKE_ROOM /* -DSLEEPERS */
#define WAKE_ROOM 0
#else
#define WAKE_ROOM (size[0] > 1 -> size[0] : 1)
#endif

/* An on-demand collection takes rows only if it could still wake. */
#ifdef WITHOUT_BOUND_ON_SLEEPERS /* -DSLEEPERS */
#define TAKES_ROW (size[0] < ROWS)
#else
#define TAKES_ROW (KEPT + size[0] < ROWS)
#endif

/* A sleeper is compacted without a node. */
#ifdef WITHOUT_COMPACTING_SLEEPERS /* -DSLEEPERS */
#define COMPACTS false
#else
#define COMPACTS (dead > 0)
#endif

/* Such an output replaces its inputs only once it has been read back. */
#ifdef WITHOUT_READ_BACK /* -DSLEEPERS */
#define REPLACES (rewrite != none)
#else
#define REPLACES (rewrite == verified)
#endif

/* A wake holds its collection until the search has been answered. */
#ifdef WITHOUT_HOLD /* -DSLEEPERS */
#define MAY_SLEEP(c) (placed[c] == 3)
#else
#define MAY_SLEEP(c) (placed[c] == 3 && turn[c] == 0)
#endif

/* Collections sleep once their room is wanted. */
#ifdef WITHOUT_SLEEP /* -DSLEEPERS */
#define CROWDED false
#else
#define CROWDED (KEPT + AWAKE(1) > ROWS || KEPT + AWAKE(2) > ROWS)
#endif

/* A sleeper's room counts as free only once the barrier has freed it. */
#ifdef WITHOUT_WAITING_FOR_FREES /* -DSLEEPERS */
#define LOADS(units) (RESIDENT - leaving + units <= BUDGET)
#else
#define LOADS(units) (RESIDENT + units <= BUDGET)
#endif

/* A wake leaves room for those that have waited longer. */
#ifdef WITHOUT_OLDEST_WAKE_FIRST /* -DSLEEPERS */
#define AHEAD(d, c) false
#else
#define AHEAD(d, c) (turn[d] < turn[c])
#endif

mtype = { none, stored, swallowed, verified };
mtype rewrite = none;           /* the first collection's, and what the store has made of it */
byte live, rows;                /* kept: served, and only saved */
byte size[3] = 1;
byte dead;                      /* how much of the first collection is waste */
byte placed[3];                 /* on which nodes, as a mask */
byte loaded[3];
byte leaving;                   /* what sleepers have on each node until their last search ends */
byte turn[3];                   /* the place of its waiting search, from 1, or 0 for none */
byte overtaken;
bool stopped;

#define KEPT           (live + rows)
#define RESIDENT       (live + loaded[0] + loaded[1] + loaded[2] + leaving)
#define ON(c, n)       ((placed[c] & n) -> size[c] : 0)
#define AWAKE(n)       (ON(0, n) + ON(1, n) + ON(2, n))
#define HOLDS(d, c, n) (d != c && turn[d] > 0 && ((placed[d] & n) || AHEAD(d, c)) -> size[d] : 0)
#define HAS_ROOM(c, n) (KEPT + HOLDS(0, c, n) + HOLDS(1, c, n) + HOLDS(2, c, n) + size[c] <= ROWS)
#define MOVE_UP(d, c)  turn[d] = turn[d] - (turn[d] > turn[c])

/* A wake claims its room on all its nodes or on none. */
#ifdef WITHOUT_WAKE_ON_ALL_NODES /* -DSLEEPERS */
#define PLACES(c) \
  :: d_step { turn[c] > 0 && !(placed[c] & 1) && HAS_ROOM(c, 1) -> placed[c] = placed[c] | 1 } \
  :: d_step { turn[c] > 0 && !(placed[c] & 2) && HAS_ROOM(c, 2) -> placed[c] = placed[c] | 2 }
#else
#define PLACES(c) \
  :: d_step { turn[c] > 0 && placed[c] == 0 && HAS_ROOM(c, 1) && HAS_ROOM(c, 2) -> \
       overtaken = (c == 0 -> 0 : overtaken + (turn[0] == 1 && placed[0] == 0 && !HAS_ROOM(0, 1))); \
       assert(overtaken < 3); placed[c] = 3 }
#endif

#define COLLECTION(c) \
  :: d_step { !stopped && turn[c] == 0 && placed[c] == 0 -> turn[c] = 1 + (turn[0] > 0) + (turn[1] > 0) + (turn[2] > 0) } \
  PLACES(c) \
  :: d_step { placed[c] == 3 && loaded[c] < size[c] && LOADS(size[c] - loaded[c]) -> loaded[c] = size[c] } \
  :: d_step { turn[c] > 0 && placed[c] == 3 && (loaded[c] > 0 || size[c] == 0) -> \
       MOVE_UP((c + 1) % 3, c); MOVE_UP((c + 2) % 3, c); turn[c] = 0 } \
  :: d_step { MAY_SLEEP(c) && CROWDED -> assert(turn[c] == 0); sleep(c) } \
  :: d_step { GIVES_WAY(c) -> sleep(c) }

/* Later writes can take the room of a wake that has loaded nothing yet. It then waits again. */
#define GIVES_WAY(c) (placed[c] == 3 && loaded[c] == 0 && KEPT + size[c] > ROWS)

inline sleep(c) {
  leaving = leaving + loaded[c]; loaded[c] = 0; placed[c] = 0
}

active proctype cell() {
  do
  :: d_step { !stopped && KEPT + WAKE_ROOM < ROWS -> rows++ }
  :: d_step { rows > 0 && LOADS(1) -> rows--; live++ }
  :: d_step { !stopped && TAKES_ROW -> size[0]++ }
  /* A delete is always taken. */
  :: d_step { !stopped && size[0] > dead -> size[0]++; dead = dead + 2 }
  :: d_step { !stopped -> stopped = true }
  :: d_step { placed[0] == 0 && rewrite == none && COMPACTS -> rewrite = stored }
  :: d_step { !stopped && rewrite == stored -> rewrite = swallowed }
  :: d_step { rewrite == stored -> rewrite = verified }
  :: d_step { rewrite == swallowed -> rewrite = none }
  :: d_step { placed[0] == 0 && REPLACES -> assert(rewrite != swallowed); size[0] = size[0] - dead; dead = 0; rewrite = none }
  :: d_step { leaving > 0 -> leaving = 0 }
  COLLECTION(0)
  COLLECTION(1)
  COLLECTION(2)
  :: else -> break
  od;
  assert(rows == 0);
  assert(turn[0] + turn[1] + turn[2] == 0)
}

active proctype budgets() {
  end: atomic { RESIDENT > BUDGET -> assert(false) }
}

#endif
