/*
 * Why a version can still turn, and a full node be emptied, when writes spend credit.
 *
 * A collection has a copy on node 0, and may gain one on node 1. Other collections fill both.
 * Sizes are in units, as in memory.pml. An entry takes one on each copy, and one in the output of
 * its flush, which is loaded beside it. Writers, moves, optional claims and a failover do what they
 * may, and then stop. A write that spends credit consults no ledger and causes no pass.
 *
 * It asserts that no node passes its budget, that what is kept stays under the second line, and
 * that nothing is refused for the sake of unspent credit. When no step is left, it asserts that
 * every write is served and flushed, all waste is freed, and a delete would still be taken.
 *
 * There is one flush and one compaction at a time. Their order is left to memory.pml.
 *
 * Defining one of the WITHOUT_ names below removes one rule. ./check shows that each removal fails.
 */

#define BUDGET  9
#define SLOT    1
#define DELETES (BUDGET - SLOT)
#define ROWS    (DELETES - 2)
#define OPTIONAL 6              /* the size of an optional claim */

/* An entry is charged for its part of the flush too, which can be larger than the slot. */
#ifdef WITHOUT_ROOM_FOR_THE_FLUSH
#define CHARGE 1
#else
#define CHARGE 2
#endif

/* Rows can spend credit, so it stops where they do. */
#ifdef WITHOUT_LINE_FOR_CREDIT
#define CREDIT DELETES
#else
#define CREDIT ROWS
#endif

/* Every other claim counts credit as if it were spent. */
#ifdef WITHOUT_COUNTING_CREDIT
#define PROMISED(n) COUNTED(n)
#else
#define PROMISED(n) (COUNTED(n) + credit[n])
#endif

/* A write needs credit on each node, also on one that got its copy after the grant. */
#ifdef WITHOUT_CREDIT_FOR_EACH_NODE
#define HAS_CREDIT (credit[0] > 0)
#else
#define HAS_CREDIT (credit[0] > 0 && (!moved || credit[1] > 0))
#endif

/* A new copy is charged for the tail as the others are. */
#ifdef WITHOUT_TAIL_IN_MOVES
#define MOVED (live + waste)
#else
#define MOVED OWN
#endif

/* A new leader has granted nothing, and counts the tail from the log. */
#ifdef WITHOUT_RECOUNT
#define RECOUNTED 0
#else
#define RECOUNTED ENTRIES
#endif

#ifdef WITHOUT_TAKING_BACK
#define TAKES_BACK false
#else
#define TAKES_BACK (credit[0] + credit[1] > 0)
#endif

/* A write without credit is weighed against the lines, as a seal is. */
#ifdef WITHOUT_ADMISSION_BESIDE_CREDIT
#define ADMITS(line) false
#else
#define ADMITS(line) (PROMISED(0) + CHARGE <= line && (!moved || PROMISED(1) + CHARGE <= line))
#endif

/* A tail that is too small to be due is flushed all the same, by age or because of a refusal. */
#ifdef WITHOUT_FLUSHING_SMALL_TAILS
#define DUE 2
#else
#define DUE 1
#endif

byte live, waste;               /* the base */
byte rows, deletes;             /* entries that are saved, and not yet served */
byte servedRows, servedDeletes; /* entries in current */
byte flushRows, flushDeletes;   /* those of them that the flush has */
bool flushLoaded, compacting;
byte charged;                   /* how many entries the ledger knows of */
byte credit[2], others[2], optional[2], superseded[2];
bool passDue;                   /* only a pass evicts */
bool moved, failedOver, stopped;

#define ON(n)      (n == 0 || moved)
#define SERVED     (servedRows + servedDeletes)
#define ENTRIES    (rows + deletes + SERVED)
#define OUTPUT     (flushRows + flushDeletes)
#define OWN        (live + waste + ENTRIES * CHARGE)
#define KEPT(n)    (others[n] + ON(n) * OWN)
#define COUNTED(n) (others[n] + ON(n) * (live + waste + charged * CHARGE))
#define RESIDENT   (live + waste + SERVED + flushLoaded * OUTPUT + compacting * SLOT)
#define HELD(n)    (others[n] + optional[n] + superseded[n] + ON(n) * RESIDENT)
#define FITS(size) (HELD(0) + size <= BUDGET && (!moved || HELD(1) + size <= BUDGET))
#define DELETABLE  (live + servedRows > deletes + servedDeletes)

/* No write will cause the pass that evicts an optional claim, so credit takes none of its room. */
#ifdef WITHOUT_LEAVING_OPTIONAL_CLAIMS
#define OCCUPIED(n) (COUNTED(n) + credit[n])
#else
#define OCCUPIED(n) (COUNTED(n) + credit[n] + optional[n])
#endif

inline spend(count) {
  count++; charged++;
  credit[0] = credit[0] - CHARGE; credit[1] = (credit[1] -> credit[1] - CHARGE : 0)
}

inline admit(count) {
  count++; charged++; passDue = true
}

/* A claim lacks room. `wouldFit` is whether only credit is in its way. */
inline refuse(wouldFit) {
  if
  :: TAKES_BACK -> credit[0] = 0; credit[1] = 0
  :: else -> assert(!(wouldFit))
  fi
}

#define NODE(n) \
  :: d_step { !stopped && ON(n) && OCCUPIED(n) + CHARGE <= CREDIT -> credit[n] = credit[n] + CHARGE } \
  :: d_step { !stopped && PROMISED(n) + 2 <= ROWS && HELD(n) + 2 <= BUDGET -> \
       others[n] = others[n] + 2; passDue = true } \
  :: d_step { !stopped && PROMISED(n) + 2 > ROWS -> refuse(KEPT(n) + 2 <= ROWS) } \
  :: d_step { !stopped && !optional[n] && PROMISED(n) + OPTIONAL <= ROWS && HELD(n) + OPTIONAL <= BUDGET -> \
       optional[n] = OPTIONAL } \
  :: d_step { superseded[n] -> superseded[n] = 0 }

inline evict(n) {
  if
  :: PROMISED(n) + optional[n] > ROWS -> superseded[n] = superseded[n] + optional[n]; optional[n] = 0
  :: else
  fi
}

inline supersede(size) {
  superseded[0] = superseded[0] + size; superseded[1] = superseded[1] + moved * (size)
}

active proctype Cell() {
  do
  :: d_step { !stopped && HAS_CREDIT -> spend(rows) }
  :: d_step { !stopped && HAS_CREDIT && DELETABLE -> spend(deletes) }
  :: d_step { !stopped && !HAS_CREDIT && ADMITS(ROWS) -> admit(rows) }
  :: d_step { !stopped && !HAS_CREDIT && ADMITS(DELETES) && DELETABLE -> admit(deletes) }
  :: d_step { !stopped && !moved && PROMISED(1) + MOVED <= ROWS && HELD(1) + RESIDENT <= BUDGET ->
       moved = true; passDue = true
     }
  :: d_step { !stopped && !failedOver ->
       failedOver = true; credit[0] = 0; credit[1] = 0; charged = RECOUNTED; passDue = true
     }
  :: d_step { !stopped -> stopped = true }
  NODE(0)
  NODE(1)
  :: d_step { passDue -> evict(0); evict(1); passDue = false }

  :: d_step { rows && FITS(1) -> rows--; servedRows++ }
  :: d_step { deletes && FITS(1) -> deletes--; servedDeletes++ }
  :: d_step { !OUTPUT && SERVED >= DUE -> flushRows = servedRows; flushDeletes = servedDeletes }
  :: d_step { OUTPUT && !flushLoaded && FITS(OUTPUT) -> flushLoaded = true }
  /* In the base, a delete makes waste of itself and of its row. */
  :: d_step { flushLoaded ->
       live = live + flushRows - flushDeletes; waste = waste + 2 * flushDeletes;
       servedRows = servedRows - flushRows; servedDeletes = servedDeletes - flushDeletes;
       charged = (charged > OUTPUT -> charged - OUTPUT : 0);
       supersede(OUTPUT); flushRows = 0; flushDeletes = 0; flushLoaded = false
     }
  :: d_step { waste && !compacting && FITS(SLOT) -> compacting = true }
  :: d_step { compacting -> compacting = false; waste--; supersede(SLOT + 1) }
  :: else -> break
  od;
  assert(ENTRIES + waste == 0);
  credit[0] = 0; credit[1] = 0;
  assert(ADMITS(DELETES) || (KEPT(0) + CHARGE <= CREDIT && KEPT(1) + CHARGE <= CREDIT))
}

#define OVER(n) (HELD(n) > BUDGET || KEPT(n) > DELETES)

active proctype Budgets() {
end:
  d_step { OVER(0) || OVER(1) -> assert(false) }
}
