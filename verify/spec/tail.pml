/*
 * A tail whose entries reach a copy before the log has them.
 *
 * A version is a length of the tail. The planner decides ahead of the log, and a failover keeps any
 * start of what was not committed. The new leader then saves other rows at the same positions. A
 * next may be abandoned for a shorter one, a session may end at any time, and the copy gains or
 * loses its second shard. Other copies lead, so a promotion never waits for this one, and a search
 * may reach it whether or not it has a session.
 *
 * It asserts that a version number is offered with one content, that a view with that number has
 * exactly those rows, and that a new session takes no view of current away. When no step is left,
 * it asserts that the copy serves the whole tail.
 *
 * Every entry has rows of both shards. Commands keep their order, so each takes effect in one step,
 * at any time. The base is left to flush.pml, and memory to credit.pml.
 *
 * Defining one of the WITHOUT_ names below removes one rule. ./check shows that each removal fails.
 */

#define LENGTH    2
#define FAULTS    2             /* failovers, ended sessions, abandoned nexts and moves, in all */
#define IN_FLIGHT 4

/* A set of entries is a bit mask, with a bit for each term and position. */
#define ENTRY(term, position) (1 << ((position - 1) * (FAULTS + 1) + term))
#define FIRST(n)              ((1 << ((n) * (FAULTS + 1))) - 1)
#define AT(position)          (FIRST(position) & ~FIRST(position - 1))
#define IN(shards, s)         (((shards) >> (s)) & 1)

/* `target` is next, a word that Promela reserves. `last` is the last number given out. */
typedef Catalog {
  byte length; byte last; byte placed;
  byte current; byte currentLength; byte target; byte targetLength
}

/* States of the catalog in the order of their records. The first is committed, the last planned. */
Catalog log[IN_FLIGHT + 2];     /* those past the last are zero */
byte records;                   /* how many are not yet committed */
byte binding;                   /* how many of them an assignment must wait for */
short tail;                     /* the planned entries */
byte term, faults;
bool inSession = true;
byte sent;                      /* how far this session's appends have gone */

#define PLAN log[records]

/* The copy. It has each shard's entries through some position, and views of two versions. */
typedef View { byte number; byte length; byte open; short rows[2] }
View view[2];
#define CURRENT 0
#define NEXT    1
byte shards, through[2];
short held[2];
byte merged;                    /* it can open no length below this one */

/* What only the checker knows: the rows with which each version was offered. */
short meaning[3 * LENGTH + 2 * FAULTS + 2];

/* An assignment waits for the last promotion's commit, so its current is one that stays. */
#ifdef WITHOUT_COMMITTED_CURRENT
#define MAY_ASSIGN true
#else
#define MAY_ASSIGN (binding == 0)
#endif

/* A version is offered only once the log has its promotion. */
#ifdef WITHOUT_RECORDED_PROMOTIONS
#define OFFERED PLAN
#else
#define OFFERED log[0]
#endif

/* A new term leaves out the one number that a copy may have heard of ahead of the log. */
#ifdef WITHOUT_SKIPPED_NUMBER
#define SKIP 0
#else
#define SKIP 1
#endif

/* The next that the copy had may have become current since. Searches are then using it. */
#ifdef WITHOUT_KEEPING_A_PROMOTED_NEXT
#define WAS_PROMOTED (inSession && view[NEXT].number == PLAN.current)
#else
#define WAS_PROMOTED (view[NEXT].number == PLAN.current)
#endif

/* What a new session keeps ends with the copy's own current. The leader's may have other rows. */
#ifdef WITHOUT_OWN_CURRENT
#define SURE PLAN.currentLength
#else
#define SURE view[CURRENT].length
#endif

#ifdef WITHOUT_DISCARDING
#define DISCARDS false
#else
#define DISCARDS (!inSession)
#endif

/* An append counts for the shards that it names, which need not be those last assigned. */
#ifdef WITHOUT_NAMED_SHARDS
#define NAMED(carried) shards
#else
#define NAMED(carried) (carried)
#endif

/* It counts for a shard only if the copy has that shard's entry before it. */
#ifdef WITHOUT_PREDECESSOR
#define FOLLOWS(s, position) (through[s] < position)
#else
#define FOLLOWS(s, position) (through[s] == position - 1)
#endif

#ifdef WITHOUT_EXACT_LENGTH
#define VISIBLE(v) FIRST(LENGTH)
#else
#define VISIBLE(v) FIRST(view[v].length)
#endif

/* A merge forgets the rows that its entries replace, so it stops at current. */
#ifdef WITHOUT_MERGING_ONLY_CURRENT
#define MERGEABLE view[NEXT].length
#else
#define MERGEABLE view[CURRENT].length
#endif

byte s, at;                     /* scratch, which is zero between steps */

inline copy(to, from) {
  log[to].length = log[from].length; log[to].last = log[from].last;
  log[to].placed = log[from].placed;
  log[to].current = log[from].current; log[to].currentLength = log[from].currentLength;
  log[to].target = log[from].target; log[to].targetLength = log[from].targetLength
}

inline record(binds) {
  copy(records + 1, records); records++; binding = (binds -> records : binding)
}

inline chooseNext(n) {
  record(false); PLAN.last++; PLAN.target = PLAN.last; PLAN.targetLength = n
}

inline endNext() {
  PLAN.target = 0; PLAN.targetLength = 0
}

inline append(carried, position) {
  at = position;
  for (s : 0 .. 1) {
    if
    :: IN(NAMED(carried) & shards, s) && FOLLOWS(s, at) ->
         through[s] = at; held[s] = held[s] | (IN(carried, s) -> tail & AT(at) : 0)
    :: else
    fi
  }
  s = 0; at = 0
}

inline name(v, itsNumber, itsLength) {
  view[v].open = (view[v].number == itsNumber -> view[v].open & shards : 0);
  view[v].number = itsNumber; view[v].length = itsLength;
  view[v].rows[0] = view[v].rows[0] * IN(view[v].open, 0);
  view[v].rows[1] = view[v].rows[1] * IN(view[v].open, 1)
}

#define OPEN_AT(v, n) (view[v].number == n -> view[v].open : 0)

inline assign() {
  at = (OPEN_AT(CURRENT, PLAN.current) | OPEN_AT(NEXT, PLAN.current)) & PLAN.placed;
  if
  :: WAS_PROMOTED ->
       view[CURRENT].number = view[NEXT].number; view[CURRENT].length = view[NEXT].length;
       view[CURRENT].open = view[NEXT].open;
       view[CURRENT].rows[0] = view[NEXT].rows[0]; view[CURRENT].rows[1] = view[NEXT].rows[1]
  :: else
  fi;
  shards = PLAN.placed;
  for (s : 0 .. 1) {
    through[s] = (DISCARDS && through[s] > SURE -> SURE : through[s]) * IN(shards, s);
    held[s] = held[s] & FIRST(through[s])
  }
  s = 0;
  view[NEXT].open = (DISCARDS -> 0 : view[NEXT].open);
  name(CURRENT, PLAN.current, PLAN.currentLength);
  name(NEXT, PLAN.target, PLAN.targetLength);
  assert(view[CURRENT].open == at); at = 0
}

#define HAS_ROOM (records < IN_FLIGHT)
#define MAY_FAIL (faults < FAULTS)
#define IS_NEWS  (view[CURRENT].number != PLAN.current || view[NEXT].number != PLAN.target \
                  || shards != PLAN.placed)

#define OPENS(v, s) \
  :: d_step { view[v].number && IN(shards & ~view[v].open, s) \
              && through[s] >= view[v].length && merged <= view[v].length -> \
       view[v].open = view[v].open | (1 << s); view[v].rows[s] = held[s] & VISIBLE(v) }

/* What the copy reports that it lacks is sent again, beside the newer appends. */
#define CATCHES_UP(s) \
  :: d_step { inSession && IN(shards & PLAN.placed, s) && through[s] < sent -> \
       append(1 << s, through[s] + 1) }

active proctype Cell() {
  if :: shards = 1 :: shards = 3 fi;
  d_step { log[0].last = 1; log[0].current = 1; log[0].placed = shards; view[CURRENT].number = 1 }
  do
  :: d_step { HAS_ROOM && PLAN.length < LENGTH ->                  /* a write is saved */
       record(false); PLAN.length++; tail = tail | ENTRY(term, PLAN.length)
     }
  :: d_step { HAS_ROOM && !PLAN.target && PLAN.currentLength < PLAN.length ->
       chooseNext(PLAN.length)
     }
  :: d_step { HAS_ROOM && !PLAN.target && PLAN.currentLength + 1 < PLAN.length ->
       chooseNext(PLAN.length - 1)
     }
  :: d_step { HAS_ROOM && PLAN.target ->                           /* next becomes current */
       record(true); PLAN.current = PLAN.target; PLAN.currentLength = PLAN.targetLength; endNext()
     }
  :: d_step { records ->                                           /* one record commits */
       for (at : 1 .. records + 1) { copy(at - 1, at) }
       records--; binding = (binding -> binding - 1 : 0); at = 0
     }
  :: d_step { (OFFERED.currentLength <= log[0].length              /* current is offered */
               && meaning[OFFERED.current] != (tail & FIRST(OFFERED.currentLength))) ->
       assert(!meaning[OFFERED.current]);
       meaning[OFFERED.current] = tail & FIRST(OFFERED.currentLength)
     }

  :: d_step { MAY_FAIL && HAS_ROOM && PLAN.target -> faults++; record(true); endNext() }
  :: d_step { MAY_FAIL && HAS_ROOM -> faults++; record(true); PLAN.placed = PLAN.placed ^ 2 }
  :: d_step { MAY_FAIL && inSession -> faults++; inSession = false; sent = 0 }
  :: d_step { MAY_FAIL ->                                          /* a failover */
       faults++; term++; inSession = false; sent = 0;
       for (at : 1 .. records) { copy(at, IN_FLIGHT + 1) }
       records = 0; at = 0; tail = tail & FIRST(PLAN.length);
       record(true); PLAN.last = PLAN.last + SKIP
     }

  :: d_step { !inSession && MAY_ASSIGN -> assign(); inSession = true; sent = PLAN.length }
  :: d_step { inSession && MAY_ASSIGN && IS_NEWS -> assign() }
  :: d_step { inSession && sent < PLAN.length -> sent++; append(PLAN.placed, sent) }
  CATCHES_UP(0)
  CATCHES_UP(1)
  OPENS(CURRENT, 0)
  OPENS(CURRENT, 1)
  OPENS(NEXT, 0)
  OPENS(NEXT, 1)
  :: d_step { merged < MERGEABLE && through[0] >= MERGEABLE -> merged = MERGEABLE }
  :: else -> break
  od;
  assert(view[CURRENT].length == LENGTH && view[CURRENT].open == log[0].placed)
}

#define WRONG(v, s) (IN(view[v].open, s) && meaning[view[v].number] \
                     && view[v].rows[s] != meaning[view[v].number])
#define CANNOT_OPEN(v) (view[v].number && view[v].length < merged)

active proctype Searches() {
end:
  d_step {
    (WRONG(CURRENT, 0) || WRONG(CURRENT, 1) || WRONG(NEXT, 0) || WRONG(NEXT, 1)
     || CANNOT_OPEN(NEXT)) -> assert(false)
  }
}
