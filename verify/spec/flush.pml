/*
 * A tail beside its base: Tail, FlushRules, and the order of seals, flushes and compactions.
 *
 * There is one row. A put makes it, a delete removes it, a patch changes it if it exists, and a
 * create makes it if it does not. Its value is a bit for each write that went into it. Each write
 * is an entry of the tail or a bulk seal. Lengths are put in service while a next base loads. A
 * flush's output replaces served entries, or else becomes a seal. Two flushes can run at once, as
 * when one was given up for dead. Any next may be abandoned, and an output lost until it is current.
 *
 * It asserts that what is served has each write up to its last once, gives the row that they give
 * in order, and has a higher number than what was served before. When no step is left, it asserts
 * that all is served and the tail is empty.
 *
 * Failover and copies are left to tail.pml, and ceilings to position.pml.
 * A checkpoint takes its own copy of the entries, so it
 * holds none.
 *
 * Defining one of the WITHOUT_ names below removes one rule. ./check shows that each removal fails.
 */

#define WRITES 3
mtype = { put, create, patch, delete };

/* A set of writes is a bit mask, by change number from 1. */
#define BIT(n)      (1 << ((n) - 1))
#define FIRST(n)    ((1 << (n)) - 1)
#define LOWEST(set) ((set) & -(set))
#define LAST(set)   ((set) > 3 -> 3 : ((set) > 1 -> 2 : (set)))

mtype kind[WRITES + 1];
byte saved;                     /* the last change number */
byte tail, length;              /* the entries that the catalog has, and the last that is served */
byte seals;                     /* those that wait */
byte joined;                    /* the entries that have become one seal with the one after them */
byte forgotten;                 /* the writes that a flush has left out for a later one */

/* A base has the writes in `loose` one by one, and those in `settled` as their outcome, `row`. */
typedef Base { byte loose; byte settled; byte row }
Base current, target;           /* `target` is next, a word that Promela reserves */
byte last, nextNumber, version; /* the last number given out, next's, and the one that is served */

byte job[2], output;            /* the entries of each running flush, and of the one that is saved */
bool failed;

#define WRITES_OF(base) (base.loose | base.settled)
#define SERVED          (tail & FIRST(length))
#define UNSERVED        (tail & ~FIRST(length))
#define BEFORE(set)     (LOWEST(set) - 1)
#define IS_OPEN         (!nextNumber || nextNumber == last)
#define NOT_IN_NEXT     (seals & ~WRITES_OF(target))

/* The first of some entries, and those that follow it with no seal between. */
#define STRETCH(set) ((set) & ~((set) + LOWEST(set)))

/* All the writes of the seal that begins with this one. */
#define WHOLE(first) (joined ^ (joined + first))

/* No length passes a seal that is not served. */
#ifdef WITHOUT_WAITING_FOR_SEALS
#define NEXT_ENTRY LOWEST(UNSERVED)
#else
#define NEXT_ENTRY (LOWEST(UNSERVED) & BEFORE(seals))
#endif

/* Nor does a seal pass an entry. */
#ifdef WITHOUT_WAITING_FOR_ENTRIES
#define NEXT_SEAL LOWEST(NOT_IN_NEXT)
#else
#define NEXT_SEAL (LOWEST(NOT_IN_NEXT) & BEFORE(UNSERVED))
#endif

/* An output replaces the start of the tail only if all its entries are served. */
#ifdef WITHOUT_REPLACING_ONLY_SERVED
#define ARE_SERVED(set) ((set) & SERVED && !((set) & ~tail))
#else
#define ARE_SERVED(set) (!((set) & ~SERVED))
#endif

/* It becomes a seal only if none is, and no other flush has taken any. */
#ifdef WITHOUT_SEALING_ONLY_UNSERVED
#define ARE_UNSERVED(set) ((set) & UNSERVED)
#else
#define ARE_UNSERVED(set) (!((set) & ~UNSERVED))
#endif

/* A flush does not read the base, so it forgets a write only for one that depends on nothing. */
#ifdef WITHOUT_KEEPING_FOR_EDITS
#define HIDES(n) true
#else
#define HIDES(n) (kind[n] == put || kind[n] == delete)
#endif

/* A compaction reads the entries that came before one of its base's seals. */
#ifdef WITHOUT_THE_TAIL_AS_CONTEXT
#define CONTEXT 0
#else
#define CONTEXT (tail & FIRST(LAST(WRITES_OF(current))))
#endif

#ifdef WITHOUT_TRIMMING_ONLY_CURRENT
#define TRIMMED_FOR_NEXT output
#else
#define TRIMMED_FOR_NEXT 0
#endif

/* A base is served under a new number if lengths have taken higher ones while it loaded. */
#ifdef WITHOUT_A_NEW_NUMBER
#define RENUMBERS false
#else
#define RENUMBERS (version > nextNumber)
#endif

byte at, got, wanted;           /* scratch, which is zero between steps */

/*
 * Applies some writes in order, beside a base's settled ones. Their outcome has the number of their
 * last. If it is no row, the delete that says so is kept only for a context that has the id.
 */
#define KEPT_DELETE 255
inline replay(value, writes, compacted, outcome) {
  value = 0;
  for (at : 1 .. WRITES) {
    if
    :: at == LAST(compacted) && outcome -> value = (outcome == KEPT_DELETE -> 0 : outcome)
    :: (writes) & BIT(at) && kind[at] == put -> value = BIT(at)
    :: (writes) & BIT(at) && kind[at] == create && !value -> value = BIT(at)
    :: (writes) & BIT(at) && kind[at] == patch && value -> value = value | BIT(at)
    :: (writes) & BIT(at) && kind[at] == delete -> value = 0
    :: else
    fi
  }
  at = 0
}

#define IN_SERVICE (WRITES_OF(current) | SERVED)

inline check() {
  assert((IN_SERVICE & (IN_SERVICE + 1)) == 0 && !(WRITES_OF(current) & SERVED));
  assert(LAST(IN_SERVICE) >= length);
  replay(wanted, IN_SERVICE, 0, 0);
  replay(got, (current.loose & ~forgotten) | SERVED, current.settled, current.row);
  assert(got == wanted);
  got = 0; wanted = 0
}

inline assign(to, from) {
  to.loose = from.loose; to.settled = from.settled; to.row = from.row
}

inline beginNext() {
  last = last + !nextNumber; nextNumber = last
}

inline add(writes) {
  got = writes; assert(!(WRITES_OF(target) & got));
  beginNext(); target.loose = target.loose | got; got = 0
}

inline endNext() {
  assign(target, current); nextNumber = 0
}

inline forget(flushed) {
  for (at : 2 .. WRITES) {
    forgotten = forgotten | (flushed & BIT(at) && HIDES(at) -> flushed & BIT(at - 1) : 0)
  }
  at = 0
}

#define SAVES(what) \
  :: d_step { saved < WRITES -> saved++; kind[saved] = what; seals = seals | BIT(saved) } \
  :: d_step { saved < WRITES -> saved++; kind[saved] = what; tail = tail | BIT(saved) }

#define FLUSHES(taken) \
  :: d_step { !taken && !output && SERVED -> taken = SERVED } \
  :: d_step { !taken && UNSERVED -> taken = STRETCH(UNSERVED) } \
  :: d_step { taken -> \
       if \
       :: ARE_SERVED(taken) && LOWEST(taken) == LOWEST(tail) && !output -> output = taken \
       :: ARE_UNSERVED(taken) -> \
            tail = tail & ~taken; seals = seals | taken; joined = joined | (taken & taken >> 1); \
            forget(taken) \
       :: else \
       fi; \
       taken = 0; check() }

active proctype Cell() {
  do
  SAVES(put)
  SAVES(create)
  SAVES(patch)
  SAVES(delete)
  FLUSHES(job[0])
  FLUSHES(job[1])
  :: d_step { NEXT_ENTRY -> length = LAST(NEXT_ENTRY); last++; version = last; check() }

  /* A next is put together in several steps. Until the first, `target` equals current. */
  :: d_step { IS_OPEN && NEXT_SEAL -> add(WHOLE(NEXT_SEAL)) }
  :: d_step { IS_OPEN && output & ~WRITES_OF(target) ->
       add(output); tail = tail & ~TRIMMED_FOR_NEXT; check()
     }
  :: d_step { !nextNumber && current.loose ->                         /* a compaction of the base */
       replay(got, (current.loose & ~forgotten) | CONTEXT, current.settled, current.row);
       target.row = (!got && CONTEXT -> KEPT_DELETE : got); got = 0;
       target.settled = WRITES_OF(current); target.loose = 0; beginNext()
     }
  :: d_step { nextNumber ->                                           /* next becomes current */
       last = last + RENUMBERS; got = (RENUMBERS -> last : nextNumber);
       assert(got > version); version = got;
       if :: output & WRITES_OF(target) -> forget(output); output = 0 :: else fi;
       assign(current, target); endNext();
       tail = tail & ~WRITES_OF(current); seals = seals & ~WRITES_OF(current);
       check()
     }
  :: d_step { nextNumber && !failed -> failed = true; endNext() }     /* it is abandoned */
  :: d_step { output && !failed -> failed = true; endNext(); output = 0 }
  :: else -> break
  od;
  assert(WRITES_OF(current) == FIRST(WRITES) && !tail)
}
