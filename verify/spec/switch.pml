/*
 * A publish of a draft that began empty, beside a stream of writes.
 *
 * There is one row. A put makes it, a delete removes it, and a patch changes it if it exists. Its
 * value is a bit for each write that went into it. The draft notes the collection's later writes,
 * and is laid on the draft's own row for a publish, which may then be refused and tried again. A
 * rollback can come at any time before the publish. The published row may be lost from the store
 * until a node has it, and a node may lose it until it is served. The switch is then rolled back.
 *
 * It asserts that a publish gives the draft's own row with every write that took effect in the
 * collection on top, that it never undoes a rollback, that it is saved only while a node holds its
 * row, and that rolling a blocked switch back loses no acknowledged write.
 *
 * Defining one of the WITHOUT_ names below removes one rule. ./check shows that each removal fails.
 */

#define WRITES 4
#define PUT    0
#define PATCH  1
#define DELETE 2

#define AFTER(row, kind, n) (kind == PUT -> 1 << (n) : (kind == PATCH && row -> row | 1 << (n) : 0))

byte live;                      /* the collection's row */
byte writes;                    /* how many numbers have been given out */

/* The writes since the fork, and whether each took effect in the collection. */
byte kinds[WRITES], numbers[WRITES], noted;
bool effective[WRITES];

byte draft, beneath, carried;
bool overlaid, held;
byte own;                       /* what the draft's own writes come to */
bool rolledBack;

bool published, served;
bool writtenBehind;

/* A line that the collection ignored stays ignored. */
#ifdef WITHOUT_OUTCOMES
#define CARRIES(at) true
#else
#define CARRIES(at) effective[at]
#endif

/* The draft's own rows go beneath what it has carried. */
#ifdef WITHOUT_LIFTING
#define LIFTS false
#else
#define LIFTS overlaid
#endif

#ifdef WITHOUT_WHOLE_CARRY
#define CAUGHT_UP true
#else
#define CAUGHT_UP (carried == noted)
#endif

#ifdef WITHOUT_SAME_EDITION
#define SAME_EDITION true
#else
#define SAME_EDITION (!rolledBack)
#endif

#ifdef WITHOUT_LOADING_FIRST
#define LOADED true
#else
#define LOADED held
#endif

/* No write is saved behind a switch that is not served. */
#ifdef WITHOUT_HELD_WRITES
#define TAKES_WRITES true
#else
#define TAKES_WRITES (!published || served)
#endif

byte at, wanted;

inline write(kind) {
  if
  :: published -> writtenBehind = writtenBehind || !served
  :: else ->
       kinds[noted] = kind; numbers[noted] = writes; effective[noted] = kind != PATCH || live;
       noted++
  fi;
  live = AFTER(live, kind, writes); writes++
}

active proctype Planner() {
  if :: live = 1 << WRITES :: skip fi;
end:
  do
  :: d_step { writes < WRITES && TAKES_WRITES -> write(PUT) }
  :: d_step { writes < WRITES && TAKES_WRITES -> write(PATCH) }
  :: d_step { writes < WRITES && TAKES_WRITES -> write(DELETE) }
  :: d_step { writes < WRITES && !published ->                     /* a put of the draft's own */
       if
       :: LIFTS -> draft = beneath; carried = 0; overlaid = false
       :: else -> skip
       fi;
       draft = AFTER(draft, PUT, writes); own = draft & 1 << writes; writes++; held = false
     }
  :: d_step { carried < noted && !published ->                     /* one write is carried */
       if :: !overlaid -> beneath = draft; overlaid = true :: else -> skip fi;
       if
       :: CARRIES(carried) -> draft = AFTER(draft, kinds[carried], numbers[carried])
       :: else -> skip
       fi;
       carried++
     }
  :: d_step { !published && !rolledBack -> rolledBack = true; live = 1 << (WRITES + 1) }
  :: d_step { !held && !served -> held = true }
  :: d_step { held && !served -> held = false }
  :: d_step { !published && CAUGHT_UP && SAME_EDITION && LOADED ->
       wanted = own;
       do
       :: at < noted ->
            if
            :: effective[at] -> wanted = AFTER(wanted, kinds[at], numbers[at])
            :: else -> skip
            fi;
            at++
       :: else -> break
       od;
       assert(draft == wanted && !rolledBack && held);
       published = true; live = draft; at = 0; wanted = 0
     }
  :: d_step { published && held && !served -> served = true }
  :: published && !held && !served -> assert(!writtenBehind); break  /* it is rolled back */
  od
}
