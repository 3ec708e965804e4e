/*
 * A tail beside its base: bulk seals, flushes, compactions and trimming.
 *
 * There is one row. A put makes it, a delete removes it, a patch changes it if it exists, and a
 * create makes it if it does not. Its value is a bit for each write that went into it. Each write
 * is an entry of the tail or a bulk seal. Two flushes can run at once, as when one was given up for
 * dead. Any next may be abandoned, and a flush's output lost until it is current. A checkpoint is
 * cut at any time. It stands for all that read what was saved: drafts, backups and the archive.
 *
 * It asserts that every version has each write up to its last once, and gives the row that they
 * give in order, and that no entry is trimmed while current or the checkpoint needs it. When no
 * step is left, it asserts that all is served, on a lagging copy too, and that the tail is empty.
 *
 * With ORDER it has all four kinds of write. With TRIMMING it has only puts, and adds the checkpoint
 * and the lagging copy. Failover and shards are left to tail.pml.
 *
 * Defining one of the WITHOUT_ names below removes one rule. ./check shows that each removal fails.
 *
 * check with: -DORDER
 * check with: -DTRIMMING
 */

#define WRITES 3
mtype = { put, create, patch, delete };

/* A set of writes is a bit mask, by change number from 1. */
#define BIT(n)   (1 << ((n) - 1))
#define FIRST(n) ((1 << (n)) - 1)

mtype kind[WRITES + 1];
byte saved;                     /* the last change number */
byte entries;                   /* the writes that went into the tail. The rest are seals. */
byte trimmed;                   /* the coordinators have no entry up to this number */

/*
 * A version. Its base has the writes in `loose` one by one, and those in `settled` only as their
 * outcome, `row`. Its tail is the entries after `flushed`, up to `length`.
 */
typedef Version { byte loose; byte settled; byte row; byte flushed; byte length }
Version current, target;        /* `target` is next, a word that Promela reserves */
bool hasNext, nextFlushes;

typedef Flush { byte from; byte to }
Flush job[2], output;           /* `to` is 0 where there is none */

byte checkpoint;                /* the entries that it has yet to move to the store */
bool wasCut, failed;
byte copyFlushed, copyThrough;  /* a copy that lags: where its base ends, and its entries */

#define SEALS       (FIRST(saved) & ~entries)
#define BASE(v)     (v.loose | v.settled)
#define TAIL(v)     (entries & FIRST(v.length) & ~FIRST(v.flushed))
#define RANGE(f)    (entries & FIRST(f.to) & ~FIRST(f.from))
#define UNSERVED(v) ((SEALS & ~BASE(v)) | (entries & ~FIRST(v.length)))
#define LOWEST(set) ((set) & -(set))

/* No length passes a seal that is not served. */
#ifdef WITHOUT_WAITING_FOR_SEALS
#define MAY_LENGTHEN(n) (BIT(n) == LOWEST(UNSERVED(target) & entries))
#else
#define MAY_LENGTHEN(n) (BIT(n) == (LOWEST(UNSERVED(target)) & entries))
#endif

/* Nor does a seal pass an entry. */
#ifdef WITHOUT_WAITING_FOR_ENTRIES
#define MAY_SERVE(n) (BIT(n) == LOWEST(UNSERVED(target) & SEALS))
#else
#define MAY_SERVE(n) (BIT(n) == (LOWEST(UNSERVED(target)) & SEALS))
#endif

/* A flush takes only entries that are served, or its output could pass a seal. */
#ifdef WITHOUT_FLUSHING_ONLY_SERVED
#define FLUSHABLE saved
#else
#define FLUSHABLE current.length
#endif

/* An output is taken only if it starts where the base ends. */
#ifdef WITHOUT_ADJOINING_FLUSHES
#define ADJOINS(f) (f.to > current.flushed)
#else
#define ADJOINS(f) (f.from == current.flushed)
#endif

/* A flush does not read the base, so it cannot tell which write of an id takes effect. */
#ifdef WITHOUT_EVERY_WRITE
#define KEPT(set) ((set) & 4 -> 4 : ((set) & 2 -> 2 : (set)))
#else
#define KEPT(set) (set)
#endif

/* A compaction does not read the tail, so it settles no write that is newer than an entry there. */
#ifdef WITHOUT_SETTLING_ONLY_BEFORE_THE_TAIL
#define SETTLEABLE current.loose
#else
#define SETTLEABLE (current.loose & (LOWEST(TAIL(current)) - 1))
#endif

#ifdef WITHOUT_TRIMMING_ONLY_CURRENT
#define STORED (hasNext -> target.flushed : current.flushed)
#else
#define STORED current.flushed
#endif

#ifdef WITHOUT_HOLDS /* -DTRIMMING */
#define HELD 0
#else
#define HELD checkpoint
#endif

/* A copy that lacks trimmed entries starts again where its new base ends. */
#ifdef WITHOUT_STARTING_AT_THE_BASE /* -DTRIMMING */
#define RESUMES copyThrough
#else
#define RESUMES (copyThrough < copyFlushed -> copyFlushed : copyThrough)
#endif

byte at, got, wanted;           /* scratch, which is zero between steps */

/* Applies some writes in order. The outcome of the settled ones has the number of their last. */
inline replay(value, writes, settledWrites, outcome) {
  value = 0;
  for (at : 1 .. WRITES) {
    if
    :: (settledWrites) >> (at - 1) == 1 && outcome -> value = outcome
    :: (writes) & BIT(at) && kind[at] == put -> value = BIT(at)
    :: (writes) & BIT(at) && kind[at] == create && !value -> value = BIT(at)
    :: (writes) & BIT(at) && kind[at] == patch && value -> value = value | BIT(at)
    :: (writes) & BIT(at) && kind[at] == delete -> value = 0
    :: else
    fi
  }
  at = 0
}

inline assign(to, from) {
  to.loose = from.loose; to.settled = from.settled; to.row = from.row;
  to.flushed = from.flushed; to.length = from.length
}

inline clear(f) {
  f.from = 0; f.to = 0
}

inline endNext() {
  assign(target, current); hasNext = false; nextFlushes = false
}

inline promote() {
  assign(current, target);
  if :: nextFlushes -> clear(output) :: else fi;
  endNext();
  wanted = (FIRST(saved) & ~UNSERVED(current)) | BASE(current);
  assert((wanted & (wanted + 1)) == 0 && !(BASE(current) & TAIL(current)));
  replay(got, wanted, 0, 0);
  replay(wanted, current.loose | TAIL(current), current.settled, current.row);
  assert(got == wanted);
  got = 0; wanted = 0
}

#define SAVES(what) \
  :: d_step { saved < WRITES -> saved++; kind[saved] = what } \
  :: d_step { saved < WRITES -> saved++; kind[saved] = what; entries = entries | BIT(saved) }

/* A next is put together in several steps. Until the first, `target` equals current. */
#define JOINS_NEXT(n) \
  :: d_step { MAY_LENGTHEN(n) -> hasNext = true; target.length = n } \
  :: d_step { MAY_SERVE(n) -> hasNext = true; target.loose = target.loose | BIT(n) }

#define FLUSHES(f) \
  :: d_step { !f.to && !output.to && entries & FIRST(FLUSHABLE) & ~FIRST(current.flushed) -> \
       f.from = current.flushed; f.to = FLUSHABLE } \
  :: d_step { f.to && !output.to -> \
       if :: ADJOINS(f) -> output.from = f.from; output.to = f.to :: else fi; clear(f) }

active proctype Cell() {
  do
  SAVES(put)
  JOINS_NEXT(1)
  JOINS_NEXT(2)
  JOINS_NEXT(3)
  FLUSHES(job[0])
  FLUSHES(job[1])
  :: d_step { output.to && !nextFlushes ->
       assert(!(BASE(target) & RANGE(output)));
       hasNext = true; nextFlushes = true;
       target.loose = target.loose | KEPT(RANGE(output)); target.flushed = output.to
     }
  :: d_step { !hasNext && SETTLEABLE ->                            /* a compaction of the base */
       replay(target.row, SETTLEABLE, current.settled, current.row);
       hasNext = true;
       target.settled = current.settled | SETTLEABLE; target.loose = current.loose & ~SETTLEABLE
     }
  :: d_step { hasNext -> promote() }
  :: d_step { hasNext && !failed -> failed = true; endNext() }     /* next is abandoned */
  :: d_step { output.to && !failed -> failed = true; endNext(); clear(output) }
  :: d_step { trimmed < STORED && !(HELD & BIT(trimmed + 1)) -> trimmed++ }
#ifdef TRIMMING
  :: d_step { !wasCut -> wasCut = true; checkpoint = entries & ~FIRST(current.flushed) }
  :: d_step { checkpoint -> checkpoint = 0 }
  :: d_step { copyFlushed < current.flushed -> copyFlushed = current.flushed }
  :: d_step { RESUMES < current.length && RESUMES >= trimmed -> copyThrough = RESUMES + 1 }
#else
  SAVES(create)
  SAVES(patch)
  SAVES(delete)
#endif
  :: else -> break
  od;
#ifdef TRIMMING
  assert(RESUMES >= current.length);
#endif
  assert(!UNSERVED(current) && !(entries & ~FIRST(trimmed)))
}

active proctype Readers() {
end:
  d_step { (TAIL(current) | checkpoint) & FIRST(trimmed) -> assert(false) }
}
