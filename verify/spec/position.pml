/*
 * A length is promoted by position: Tail, Lengths, Feeder, Floors and Ceilings.
 *
 * Applying the log releases each entry that passes no waiting seal, definition or ceiling, and gives
 * it a version number. The leader offers a released length once every shard has a copy that holds
 * it, and logs nothing for that. The planner decides ahead of the log, and a failover may lose what
 * was not committed. The deposed leader goes on offering whatever it could, and the new one saves
 * other rows under the same numbers. An entry above a ceiling may become a seal.
 *
 * One node has shard 0, and a move gives it shard 1 too. It may lack room for a frame. It reports
 * only its position and whether its copy lags. Shard 1 also has a copy elsewhere.
 *
 * It asserts that an offer has all writes up to some one, under their definition; that a number has
 * one content, and a higher one no less; that every shard has a copy of what a leader offers; that
 * Confirm never answers below an offer; and that no entry becomes a seal once it has been offered.
 * When no step is left, it asserts that every write is offered, and that Confirm names that offer.
 *
 * What a copy keeps and discards is left to tail.pml, flushes to flush.pml, and the loading of a
 * base to barrier.pml.
 *
 * Defining one of the WITHOUT_ names below removes one rule. ./check shows that each removal fails.
 *
 * check with: -DWRITES=2 -DFAULTS=3
 * check with: -DWRITES=3 -DFAULTS=2
 */

#ifndef WRITES
#define WRITES 2
#define FAULTS 3                /* a failover, ceilings, a definition, a move and lags, in all */
#endif
#define NUMBERS 20

/* A set of writes is a bit mask, by change number from 1. */
#define BIT(n)      (1 << ((n) - 1))
#define FIRST(n)    ((1 << (n)) - 1)
#define LOWEST(set) ((set) & -(set))
#define LAST(set)   ((set) > 3 -> 3 : ((set) > 1 -> 2 : (set)))
#define MAX(a, b)   ((a) > (b) -> (a) : (b))
#define MIN(a, b)   ((a) < (b) -> (a) : (b))

/* `sealed` is what the base has. `named` are the writes that name a field which the base lacks. */
typedef Catalog {
  byte saved; byte entries; byte sealed; byte late;
  bool redefined; byte named;
  bool capped; byte length; byte version = 1; byte last = 1
}
Catalog log[2];
#define DONE log[0]
#define PLAN log[1]
bool uncommitted;

/* The leader's soft state: what it may have offered, and the numbers of the entries above that. */
byte length, version = 1, number[WRITES + 1];
byte floor;                     /* what it holds Confirm to, or 0 */
bool reached = true, failedOver;
byte faults;

/* Its feed of the node's copy, and what it knows of the other copy of shard 1. */
bool moved, lags;
byte sent, readable, elsewhere;

/* The node, and its report on the way: the end of the frame at its position, and a listed copy. */
byte held[2];
bool reporting, listed, ofOldFeed;
byte position, listedAt;

/* What only the checker knows. A deposed leader may yet offer the contents in `stale`. */
byte meaning[NUMBERS], stale[NUMBERS], staleFrom, offered = 1, offeredLength;
byte at, content;               /* scratch, which is zero between steps */

#define ROWS(of, set)  (128 | ((set) & ~of.late) | ((set) & of.late) << WRITES)
#define WRITTEN(of, n) (of.sealed | (of.entries & FIRST(n)))
#define SEALS(of)      (FIRST(of.saved) & ~of.entries & ~of.sealed)
#define WAITING        (PLAN.entries & ~FIRST(length))

#ifdef WITHOUT_STOPPING_AT_A_SEAL
#define BEFORE_SEALS 255
#else
#define BEFORE_SEALS (LOWEST(SEALS(PLAN)) - 1)
#endif

#ifdef WITHOUT_STOPPING_AT_A_DEFINITION
#define DEFINED true
#else
#define DEFINED (!PLAN.redefined)
#endif

#define OPEN     (DEFINED -> PLAN.entries & BEFORE_SEALS : 0)
#define SENDABLE LAST(OPEN & FIRST(DONE.saved))

/* A number is offered only once the log has given it. */
#ifdef WITHOUT_COMMITTED_NUMBERS
#define GIVEN PLAN.last
#else
#define GIVEN DONE.last
#endif

#ifdef WITHOUT_EVERY_SHARD
#define COVERED readable
#else
#define COVERED (moved -> readable : MIN(readable, elsewhere))
#endif

#define CONFIRM (floor -> MIN(floor, DONE.version) : DONE.version)

inline copy(to, from) {
  to.saved = from.saved; to.entries = from.entries; to.sealed = from.sealed; to.late = from.late;
  to.redefined = from.redefined; to.named = from.named; to.capped = from.capped;
  to.length = from.length; to.version = from.version; to.last = from.last
}

inline publishFloor() {
  floor = (version < PLAN.version -> version : 0)
}

/* The end of applying any record. */
inline release() {
  do
  :: !PLAN.capped && OPEN & ~FIRST(PLAN.length) ->
       PLAN.length = LAST(LOWEST(OPEN & ~FIRST(PLAN.length)));
       PLAN.last++; PLAN.version = PLAN.last; number[PLAN.length] = PLAN.last
  :: else -> break
  od;
  uncommitted = true; publishFloor()
}

inline forgetNumbers() {
  for (at : 1 .. WRITES) { number[at] = 0 }
  at = 0
}

inline cap() {
  PLAN.capped = true; PLAN.length = length; PLAN.version = version; forgetNumbers(); release()
}

/* An entry of some node begins to answer with `content` as version `v`. */
inline announce(v) {
  for (at : 1 .. NUMBERS - 1) {
    assert(!meaning[at] || (at > v || !(meaning[at] & ~content)) && (at < v || !(content & ~meaning[at])))
  }
  meaning[v] = content; offered = MAX(offered, v); at = 0; content = 0
}

inline offer() {
  content = WRITTEN(PLAN, length);
  assert(!(content & (content + 1)) && !(content & PLAN.named));
  assert(held[0] >= length && MAX(held[1], elsewhere) >= length);
  offeredLength = MAX(offeredLength, length); content = ROWS(PLAN, content); announce(version)
}

inline findStale() {
  staleFrom = 0;
  for (at : 1 .. NUMBERS - 1) { staleFrom = (!staleFrom && stale[at] -> at : staleFrom) }
  at = 0
}

inline restartFeed() {
  sent = 0; readable = 0; lags = true; ofOldFeed = reporting
}

#define MAY_FAIL (faults < FAULTS)

active proctype Cell() {
  meaning[1] = ROWS(PLAN, 0);
  do
  :: atomic { PLAN.saved < WRITES ->                               /* a write is saved */
       PLAN.saved++; PLAN.late = PLAN.late | failedOver * BIT(PLAN.saved);
       PLAN.named = PLAN.named | PLAN.redefined * BIT(PLAN.saved);
       if :: PLAN.entries = PLAN.entries | BIT(PLAN.saved) :: skip /* as a seal */ fi;
       d_step { release() }
     }
  :: d_step { MAY_FAIL && !PLAN.redefined -> faults++; PLAN.redefined = true; release() }
  :: d_step { uncommitted -> copy(DONE, PLAN); uncommitted = false }

  :: atomic { !reporting && MAX(length, SENDABLE) > sent ->        /* a frame, and its report */
       sent = MAX(length, SENDABLE); reporting = true; position = sent; listed = lags;
       if
       :: MAY_FAIL -> faults++;
#ifdef WITHOUT_LISTING_COPIES_THAT_LAG
#else
          listed = true
#endif
       :: held[0] = MAX(held[0], sent); held[1] = MAX(held[1], moved * sent)
       fi;
       listedAt = listed * MIN(sent, (moved -> held[1] : held[0]))
     }
  :: d_step { !reporting && readable < sent && lags ->             /* a copy has caught up */
       held[0] = MAX(held[0], sent); held[1] = MAX(held[1], moved * sent);
       reporting = true; position = sent; listed = true; listedAt = sent
     }
  :: d_step { reporting ->
       if
#ifdef WITHOUT_HOLDING_THROUGHOUT
       :: ofOldFeed -> readable = position
#else
       :: ofOldFeed
#endif
       :: !ofOldFeed && listed -> readable = listedAt; lags = listedAt < position
       :: else -> readable = position
       fi;
       reporting = false; listed = false; ofOldFeed = false; position = 0; listedAt = 0
     }
  :: d_step { elsewhere < MAX(length, SENDABLE) -> elsewhere = MAX(length, SENDABLE) }
  :: d_step { MAY_FAIL && !moved -> faults++; moved = true; restartFeed() }

  :: d_step { WAITING && COVERED >= LAST(LOWEST(WAITING)) && number[LAST(LOWEST(WAITING))] &&
              number[LAST(LOWEST(WAITING))] <= GIVEN ->            /* a length becomes current */
       length = LAST(LOWEST(WAITING)); version = number[length]; number[length] = 0; reached = true;
#ifdef WITHOUT_RAISING_THE_FLOOR_FIRST
       skip
#else
       publishFloor()
#endif
     }
  :: d_step { floor && floor < version -> publishFloor() }
#ifdef WITHOUT_REACHING_THE_FLOOR
  :: d_step { !reached -> reached = true }
#else
  :: d_step { !reached && COVERED >= length -> reached = true }
#endif
  :: d_step { reached && version <= GIVEN && !meaning[version] -> offer() }

  /* A base enters service at the length that its copies hold, and so under a ceiling. */
  :: d_step { reached && (PLAN.redefined || LOWEST(SEALS(PLAN) | WAITING) & SEALS(PLAN)) ->
       content = PLAN.capped;
#ifdef WITHOUT_A_CEILING_FOR_A_BASE
       length = PLAN.length; forgetNumbers();
#endif
       cap();
       PLAN.sealed = PLAN.sealed | (LOWEST(SEALS(PLAN) | WAITING) & SEALS(PLAN));
       PLAN.redefined = false; PLAN.named = 0;
       PLAN.last++; PLAN.version = PLAN.last; version = PLAN.last;
       PLAN.capped = content; content = 0; release()
     }

  :: d_step { MAY_FAIL && !PLAN.capped && WAITING -> faults++; cap() }       /* a length stalls */
#ifdef WITHOUT_A_CEILING_AT_THE_FLOOR
  :: d_step { !reached && !PLAN.capped -> length = 0; version = 1; cap() }
#endif
  :: d_step { PLAN.capped && (!WAITING || COVERED > length) -> PLAN.capped = false; release() }
#ifdef WITHOUT_A_CEILING_FOR_A_SEAL
  :: d_step { WAITING & FIRST(DONE.saved) ->
#else
  :: d_step { PLAN.capped && WAITING & FIRST(DONE.saved) ->        /* an entry becomes a seal */
#endif
       assert(LAST(LOWEST(WAITING)) > offeredLength);
       PLAN.entries = PLAN.entries & ~LOWEST(WAITING); restartFeed();
       held[0] = MIN(held[0], length); held[1] = MIN(held[1], length);
       elsewhere = MIN(elsewhere, length); release()
     }

  :: atomic { MAY_FAIL && !failedOver ->
       d_step {
         faults++; failedOver = true;
         for (at : 1 .. WRITES) {
           if
           :: number[at] && number[at] <= GIVEN -> stale[number[at]] = ROWS(PLAN, WRITTEN(PLAN, at))
           :: else
           fi
         }
         stale[version] = (version <= GIVEN -> ROWS(PLAN, WRITTEN(PLAN, length)) : 0);
         forgetNumbers(); findStale()
       }
       if :: copy(DONE, PLAN) :: copy(PLAN, DONE) fi;              /* its last batch, or not */
       d_step {
         length = PLAN.length; version = PLAN.version; reached = false; restartFeed();
         PLAN.last++; release();
#ifdef WITHOUT_THE_LOG_AS_THE_FIRST_FLOOR
         floor = offered
#endif
       }
     }
  :: d_step { staleFrom ->                                         /* the deposed leader offers */
       content = stale[staleFrom]; stale[staleFrom] = 0; announce(staleFrom); findStale()
     }
  :: else -> break
  od;
  assert(WRITTEN(PLAN, length) == FIRST(WRITES) && meaning[version] && CONFIRM == version)
}

active proctype Searches() {
end:
  d_step { CONFIRM < offered -> assert(false) }
}
