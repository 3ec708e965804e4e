/*
 * A tail on its way to a copy: Feeder and LocalTail.
 *
 * What is served is a base and a length of the tail. The planner decides ahead of the log, and a
 * failover keeps any start of what was not committed. The new leader then saves other rows under
 * the same numbers. An entry above a ceiling may become a seal, after the copy has been sent it.
 * A session may end at any time, and the copy gains or loses its second shard. Other copies
 * lead, so a promotion never waits for this one, and a search may reach it without a session.
 *
 * It asserts that at any length which may be in service and which the copy can read, it has each of
 * those writes once and no other. When no step is left, it asserts that the copy can read every
 * write, and admits searches at that length.
 *
 * Every write has rows of both shards. Commands keep their order, so each takes effect in one step.
 * Versions' numbers are left to position.pml, flushes to flush.pml, and memory to tail_memory.pml.
 *
 * Defining one of the WITHOUT_ names below removes one rule. ./check shows that each removal fails.
 */

#define WRITES    2
#define FAULTS    3             /* a failover, ended sessions, stalled entries and moves, in all */
#define IN_FLIGHT 4

/* A set of writes is a bit mask, by change number from 1. */
#define BIT(n)      (1 << ((n) - 1))
#define FIRST(n)    ((1 << (n)) - 1)
#define LOWEST(set) ((set) & -(set))
#define LAST(set)   ((set) > 1 -> 2 : (set))

/* `target` is the next base, a word that Promela reserves. `last` is the last number given out. */
typedef Catalog {
  byte saved; byte entries; byte placed; byte last;
  byte base; byte baseSeals; byte target; byte targetSeals;
  byte length; bool capped
}

/* States of the catalog in the order of their records. The first is committed, the last planned. */
Catalog log[IN_FLIGHT + 2];     /* those past the last are zero */
byte records;                   /* how many are not yet committed */
byte binding;                   /* how many of them an assignment must wait for */
byte late;                      /* the writes that the second leader has saved */
byte faults;
bool failedOver;

#define PLAN log[records]

/* The rows of some writes. Those of the two leaders differ. */
#define ROWS(set)     (((set) & ~late) | ((set) & late) << WRITES)
#define ROWS_UP_TO(n) (FIRST(n) | FIRST(n) << WRITES)

/* The planner's soft state. */
byte current, sent;             /* `current` is the length in service */
bool nextIsLoaded, inSession = true, assigned, flowing;

/* The copy. It has two bases, and all the entries of the shards in `fed` up to `received`. */
byte shards, number[2], sealRows[2];
byte fed, received, lines[2];
byte served;                    /* the length that it knows to be in service */
bool unsure;                    /* whether it has yet to hear anything in a new session */
byte admittedBase, admittedLength;

/* A copy without a session keeps what it was sent, so it is sent only what the log has. */
#ifdef WITHOUT_COMMITTED_ENTRIES
#define SENDABLE PLAN.saved
#else
#define SENDABLE log[0].saved
#endif

/* No node loads an entry as a seal before the log has that. The copy would be sent the tail without
   that entry, and a failover would put it back. */
#ifdef WITHOUT_COMMITTING_A_REPLACEMENT
#define REPLACEMENT_BINDS false
#else
#define REPLACEMENT_BINDS true
#endif

/* The copy discards unserved entries before it can hear that a length beyond them is served. */
#ifdef WITHOUT_DISCARDING_IN_A_NEW_SESSION
#define DISCARDS_IN_A_NEW_SESSION false
#else
#define DISCARDS_IN_A_NEW_SESSION unsure
#endif

#ifdef WITHOUT_DISCARDING_AT_ONCE
#define DISCARDS_AT_ONCE false
#else
#define DISCARDS_AT_ONCE inSession
#endif

/* It keeps a length that was promoted meanwhile, unless a new base may have some of its entries. */
#ifdef WITHOUT_THE_SAME_BASE
#define TRUSTS_LENGTH true
#else
#define TRUSTS_LENGTH (number[0] == PLAN.base)
#endif

/* Entries continue a run only if they are for its shards. */
#ifdef WITHOUT_A_RUN_FOR_ITS_SHARDS
#define CONTINUES true
#else
#define CONTINUES (fed == PLAN.placed)
#endif

#ifdef WITHOUT_EXACT_LENGTH
#define VISIBLE(length) ROWS_UP_TO(WRITES)
#else
#define VISIBLE(length) ROWS_UP_TO(length)
#endif

/* News of a length is lost with its session, so every assignment names the length too. */
#ifdef WITHOUT_LENGTH_IN_ASSIGNMENTS
#define TAKES_LENGTH (admittedBase != PLAN.base)
#else
#define TAKES_LENGTH true
#endif

byte at;                        /* scratch, which is zero between steps */

inline copy(to, from) {
  log[to].saved = log[from].saved; log[to].entries = log[from].entries;
  log[to].placed = log[from].placed; log[to].last = log[from].last;
  log[to].base = log[from].base; log[to].baseSeals = log[from].baseSeals;
  log[to].target = log[from].target; log[to].targetSeals = log[from].targetSeals;
  log[to].length = log[from].length; log[to].capped = log[from].capped
}

inline record(binds) {
  copy(records + 1, records); records++; binding = (binds -> records : binding)
}

inline keepUpTo(n) {
  received = (received > n -> n : received);
  lines[0] = lines[0] & ROWS_UP_TO(received); lines[1] = lines[1] & ROWS_UP_TO(received)
}

inline makeSure() {
  if :: DISCARDS_IN_A_NEW_SESSION -> keepUpTo(served) :: else fi;
  unsure = false
}

inline endFeed() {
  flowing = false; sent = 0
}

inline restartFeed() {
  if :: flowing && DISCARDS_AT_ONCE -> keepUpTo(served) :: else fi;
  endFeed()
}

inline endSession() {
  faults++; inSession = false; assigned = false; endFeed()
}

inline commit() {
  for (at : 1 .. records + 1) { copy(at - 1, at) }
  records--; binding = (binding -> binding - 1 : 0); at = 0
}

#define HAS_ROOM      (records < IN_FLIGHT)
#define MAY_FAIL      (faults < FAULTS)
#define UNSERVED      (PLAN.entries & ~FIRST(current))
#define WAITING_SEALS (FIRST(PLAN.saved) & ~PLAN.entries & ~PLAN.baseSeals)
#define OPEN          (PLAN.entries & (LOWEST(WAITING_SEALS) - 1))
#define LONGEST       LAST(OPEN & FIRST(SENDABLE))
#define RELEASED      (PLAN.capped || !OPEN -> PLAN.length : LAST(OPEN))
#define IS_NEWS       (number[0] != PLAN.base || number[1] != PLAN.target || shards != PLAN.placed)

active proctype Cell() {
  if :: log[0].placed = 1 :: log[0].placed = 3 fi;
  d_step { log[0].last = 1; log[0].base = 1 }
  do
  :: d_step { HAS_ROOM && PLAN.saved < WRITES ->                   /* a write is saved */
       record(false); PLAN.saved++; PLAN.entries = PLAN.entries | BIT(PLAN.saved);
       late = late | failedOver * BIT(PLAN.saved); PLAN.length = RELEASED
     }
  :: d_step { !binding && log[0].length > current ->               /* a length is put in service */
       current = log[0].length;
       if
       :: inSession -> makeSure(); served = current;
            admittedLength = (admittedBase == PLAN.base -> current : admittedLength)
       :: else
       fi
     }
  :: d_step { HAS_ROOM && !PLAN.target && LOWEST(WAITING_SEALS | UNSERVED) & WAITING_SEALS ->
       record(false); PLAN.last++; PLAN.target = PLAN.last;
       PLAN.targetSeals = PLAN.baseSeals | LOWEST(WAITING_SEALS)
     }
  :: d_step { PLAN.target && !binding && !nextIsLoaded -> nextIsLoaded = true }
  :: d_step { HAS_ROOM && nextIsLoaded ->                          /* and so is a base */
       record(true); PLAN.base = PLAN.target; PLAN.baseSeals = PLAN.targetSeals;
       PLAN.target = 0; PLAN.targetSeals = 0; nextIsLoaded = false; PLAN.length = RELEASED
     }
  :: d_step { records -> commit() }

  :: d_step { MAY_FAIL && HAS_ROOM && UNSERVED & FIRST(log[0].saved) ->  /* an entry becomes a seal */
       faults++; record(REPLACEMENT_BINDS); PLAN.entries = PLAN.entries & ~LOWEST(UNSERVED);
       PLAN.capped = true; PLAN.length = current; restartFeed()
     }
  :: d_step { HAS_ROOM && PLAN.capped -> record(true); PLAN.capped = false; PLAN.length = RELEASED }
  :: d_step { MAY_FAIL && HAS_ROOM ->                              /* a move */
       faults++; record(true); PLAN.placed = PLAN.placed ^ 2; assigned = false; restartFeed()
     }
  :: d_step { MAY_FAIL && inSession -> endSession() }
  :: d_step { MAY_FAIL && !failedOver ->
       failedOver = true; endSession();
       for (at : 1 .. records) { copy(at, IN_FLIGHT + 1) }
       records = 0; at = 0; current = PLAN.length; nextIsLoaded = false;
       record(true); PLAN.last++                                   /* as early_load.pml requires */
     }

  :: d_step { !inSession -> inSession = true; unsure = true }
  :: d_step { inSession && !binding && (!assigned || IS_NEWS) ->   /* an assignment */
       served = (TRUSTS_LENGTH -> current : served); makeSure();
       shards = PLAN.placed; served = current;
       number[0] = PLAN.base; sealRows[0] = ROWS(PLAN.baseSeals);
       number[1] = PLAN.target; sealRows[1] = ROWS(PLAN.targetSeals);
       admittedLength = (TAKES_LENGTH -> current : admittedLength); admittedBase = PLAN.base;
       assigned = true
     }
  :: d_step { assigned && !flowing && PLAN.entries ->              /* a feed begins */
       keepUpTo(served * CONTINUES); fed = PLAN.placed; flowing = true; sent = received
     }
  :: d_step { flowing && sent < LONGEST ->                         /* it brings one entry */
       sent = LAST(LOWEST(PLAN.entries & ~FIRST(sent))); received = sent;
       lines[0] = lines[0] | ROWS(BIT(sent)); lines[1] = lines[1] | (fed >> 1) * ROWS(BIT(sent))
     }
  :: else -> break
  od;
  assert(admittedBase == log[0].base && admittedLength == log[0].length && received >= admittedLength);
  assert((log[0].baseSeals | log[0].entries & FIRST(admittedLength)) == FIRST(WRITES))
}

#define LENGTH         (received < log[0].length -> received : log[0].length)
#define CONTENT        ROWS(log[0].baseSeals | (log[0].entries & FIRST(LENGTH)))
#define CAN_READ(b, s) (number[b] == log[0].base && (shards & fed) >> s & 1)
#define READ(s)        (lines[s] & VISIBLE(LENGTH))
#define WRONG(b, s)    (CAN_READ(b, s) && (sealRows[b] & READ(s) || (sealRows[b] | READ(s)) != CONTENT))

active proctype Searches() {
end:
  d_step { WRONG(0, 0) || WRONG(0, 1) || WRONG(1, 0) || WRONG(1, 1) -> assert(false) }
}
