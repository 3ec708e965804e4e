/*
 * Why a version can still turn, and a full node be emptied, beside a tail: TailAdmission.
 *
 * A collection has a copy on node 0, and may gain one on node 1. Other collections fill both. Sizes
 * are in units, as in memory.pml. A write takes one, as an entry or as a seal, and a flush's output
 * is loaded beside its entries. Writers, moves, optional claims and a failover do what they may,
 * and then stop. An entry that has ample room causes no pass, and only a pass evicts.
 *
 * It asserts that no node passes its budget, and that what is kept stays under the second line.
 * When no step is left, it asserts that every write is served and flushed, all waste is freed, and
 * a delete would still be taken.
 *
 * There is one flush and one compaction at a time, whose order is left to memory.pml. Charges are
 * exact: it leaves out an entry that outgrows its estimate, and a segment's overhead.
 *
 * Defining one of the WITHOUT_ names below removes one rule. ./check shows that each removal fails.
 */

#define BUDGET   7
#define SLOT     1
#define DELETES  (BUDGET - SLOT)
#define ROWS     (DELETES - 1)
#define OPTIONAL 4              /* the size of an optional claim */

/* Ample room ends short of the headroom. */
#ifdef WITHOUT_LINE_FOR_ENTRIES
#define TAILS DELETES
#else
#define TAILS (ROWS - 1)
#endif

/* It has no room that an optional claim would have to give up. */
#ifdef WITHOUT_LEAVING_OPTIONAL_CLAIMS
#define IS_AMPLE(n) (COUNTED(n) < TAILS)
#else
#define IS_AMPLE(n) (COUNTED(n) + optional[n] < TAILS)
#endif

#ifdef WITHOUT_ROOM_ON_EACH_NODE
#define APPENDS IS_AMPLE(0)
#else
#define APPENDS (IS_AMPLE(0) && (!moved || IS_AMPLE(1)))
#endif

/* Any other write is weighed against the lines, as an entry or as a seal, and causes a pass. */
#ifdef WITHOUT_WEIGHING_THE_REST
#define ADMITS(line) false
#else
#define ADMITS(line) (!APPENDS && COUNTED(0) < line && (!moved || COUNTED(1) < line))
#endif

/* A new copy is charged for the tail as the others are. */
#ifdef WITHOUT_TAIL_IN_MOVES
#define MOVED (OWN - ENTRIES)
#else
#define MOVED OWN
#endif

/* A new leader counts the tail from the catalog. */
#ifdef WITHOUT_RECOUNT
#define RECOUNTED 0
#else
#define RECOUNTED ENTRIES
#endif

/* An entry's charge does not cover its flush, so a flush must fit the slot. */
#ifdef WITHOUT_SMALL_FLUSHES
#define FLUSHED(count) count
#else
#define FLUSHED(count) (count > SLOT - flushRows -> SLOT - flushRows : count)
#endif

/* A tail that is not large is flushed all the same, by age or because its node lacks room. */
#ifdef WITHOUT_FLUSHING_SMALL_TAILS
#define DUE 2
#else
#define DUE 1
#endif

byte live, waste;               /* the base */
byte sealedRows, sealedDeletes; /* seals that are saved, and not yet served */
byte rows, deletes;             /* entries, likewise */
byte servedRows, servedDeletes; /* entries in service */
byte flushRows, flushDeletes;   /* those of them that the flush has */
bool flushLoaded, compacting;
byte charged;                   /* how many entries the ledger knows of */
byte others[2], optional[2], superseded[2];
bool passDue, moved, failedOver, stopped;

#define ON(n)      (n == 0 || moved)
#define SERVED     (servedRows + servedDeletes)
#define ENTRIES    (rows + deletes + SERVED)
#define OUTPUT     (flushRows + flushDeletes)
#define OWN        (live + waste + sealedRows + sealedDeletes + ENTRIES)
#define KEPT(n)    (others[n] + ON(n) * OWN)
#define COUNTED(n) (others[n] + ON(n) * (OWN - ENTRIES + charged))
#define RESIDENT   (live + waste + SERVED + flushLoaded * OUTPUT + compacting * SLOT)
#define HELD(n)    (others[n] + optional[n] + superseded[n] + ON(n) * RESIDENT)
#define FITS(size) (HELD(0) + size <= BUDGET && (!moved || HELD(1) + size <= BUDGET))
#define DELETABLE  (live > sealedDeletes + deletes + servedDeletes)

#define NODE(n) \
  :: d_step { !stopped && COUNTED(n) < ROWS && HELD(n) < BUDGET -> others[n]++; passDue = true } \
  :: d_step { !stopped && !optional[n] && COUNTED(n) + OPTIONAL <= ROWS && HELD(n) + OPTIONAL <= BUDGET -> \
       optional[n] = OPTIONAL } \
  :: d_step { superseded[n] -> superseded[n] = 0 }

inline evict(n) {
  if
  :: COUNTED(n) + optional[n] > ROWS -> superseded[n] = superseded[n] + optional[n]; optional[n] = 0
  :: else
  fi
}

inline supersede(size) {
  superseded[0] = superseded[0] + size; superseded[1] = superseded[1] + moved * (size)
}

/* In the base, a delete makes waste of itself and of its row. */
inline store(someRows, someDeletes) {
  live = live + someRows - someDeletes; waste = waste + 2 * someDeletes
}

active proctype Cell() {
  do
  :: d_step { !stopped && APPENDS -> rows++; charged++ }
  :: d_step { !stopped && APPENDS && DELETABLE -> deletes++; charged++ }
  :: d_step { !stopped && ADMITS(ROWS) -> sealedRows++; passDue = true }
  :: d_step { !stopped && ADMITS(DELETES) && DELETABLE -> sealedDeletes++; passDue = true }
  :: d_step { !stopped && ADMITS(ROWS) -> rows++; charged++; passDue = true }
  :: d_step { !stopped && ADMITS(DELETES) && DELETABLE -> deletes++; charged++; passDue = true }
  :: d_step { !stopped && !moved && COUNTED(1) + MOVED <= ROWS && HELD(1) + RESIDENT <= BUDGET ->
       moved = true; passDue = true
     }
  :: d_step { !stopped && !failedOver -> failedOver = true; charged = RECOUNTED; passDue = true }
  :: d_step { !stopped -> stopped = true }
  NODE(0)
  NODE(1)
  :: d_step { passDue -> evict(0); evict(1); passDue = false }

  :: d_step { rows && FITS(1) -> rows--; servedRows++ }
  :: d_step { deletes && FITS(1) -> deletes--; servedDeletes++ }
  :: d_step { sealedRows && FITS(1) -> sealedRows--; store(1, 0) }
  :: d_step { sealedDeletes && FITS(1) -> sealedDeletes--; store(0, 1) }
  :: d_step { !OUTPUT && SERVED >= DUE ->
       flushRows = FLUSHED(servedRows); flushDeletes = FLUSHED(servedDeletes)
     }
  :: d_step { OUTPUT && !flushLoaded && FITS(OUTPUT) -> flushLoaded = true }
  :: d_step { flushLoaded ->
       store(flushRows, flushDeletes);
       servedRows = servedRows - flushRows; servedDeletes = servedDeletes - flushDeletes;
       charged = (charged > OUTPUT -> charged - OUTPUT : 0);
       supersede(OUTPUT); flushRows = 0; flushDeletes = 0; flushLoaded = false
     }
  :: d_step { waste && !compacting && FITS(SLOT) -> compacting = true }
  :: d_step { compacting -> compacting = false; waste--; supersede(SLOT + 1) }
  :: else -> break
  od;
  assert(OWN == live);
  assert(APPENDS || ADMITS(DELETES))
}

#define OVER(n) (HELD(n) > BUDGET || KEPT(n) > DELETES)

active proctype Budgets() {
end:
  d_step { OVER(0) || OVER(1) -> assert(false) }
}
