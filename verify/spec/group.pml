/*
 * A coordinator group: Raft, with members that come back on old or empty disks, the gate
 * (RejoinGuard, RollCall, Admission), absence (Attendance) and reads by heartbeat (ReadRounds).
 *
 * Checked: while any disk holds a confirmed entry, every leader of a later term holds it too; and a
 * read is never answered from less than had been confirmed when it arrived.
 *
 * Left out: an election, a round of polls and the copying of a log are one step each, though any of
 * them may never happen, which is how partitions and pauses appear. An old disk has any prefix of
 * the log and any earlier term. Every entry is an attendance, since data would add only length.
 *
 * A WITNESS is not built: see journal/recorded-absences.md. It holds one ticket, with which the gate
 * does without the last member, and it must give that up before the member returns.
 *
 * check with: -DCRASHES=2 -DTERMS=3 -DLENGTH=4
 * check with: -DCRASHES=2 -DTERMS=2 -DLENGTH=5 -DWITNESS
 * check with: -DCRASHES=3 -DTERMS=2 -DLENGTH=5
 * check with: -DCRASHES=2 -DTERMS=3 -DLENGTH=3 -DREADS
 * check with: -DN=5 -DCRASHES=2 -DTERMS=2 -DLENGTH=3 -DCRASHING=2 -DLEAVING=2
 */
#ifndef N
#define N 3
#endif
#ifndef CRASHES
#define CRASHES 2
#endif
#ifndef TERMS
#define TERMS 3
#endif
#ifndef LENGTH
#define LENGTH 4
#endif
#define MAJORITY (N / 2 + 1)
#define ALL ((1 << N) - 1)

#ifdef WITHOUT_HEARING_EVERYONE
#define MAY_BE_MISSED 1
#else
#define MAY_BE_MISSED 0
#endif

#ifdef WITHOUT_TERM_FLOOR
#define FLOOR_TERM(highest) 0
#else
#define FLOOR_TERM(highest) highest
#endif

#ifdef WITHOUT_LOG_FLOOR
#define FLOOR_END(highest) 0
#else
#define FLOOR_END(highest) highest
#endif

#ifdef WITHOUT_WITHHOLDING_ENTRIES
#define GETS_ENTRIES(leader, m) true
#else
#define GETS_ENTRIES(leader, m) PRESENT(leader, m)
#endif

#ifdef WITHOUT_CAUGHT_UP_VOUCHERS
#define MAY_VOUCH(m) true
#else
#define MAY_VOUCH(m) (stage[m] == OPEN)
#endif

#ifdef WITHOUT_COMMITTED_ABSENCE
#define VOUCH_FROM(m) last[m]
#else
#define VOUCH_FROM(m) commit[m]
#endif

#ifdef WITHOUT_COMMITTING_A_RETURN
#define RETURNING(m) 0
#else
#define RETURNING(m) (1 << m)
#endif

#ifdef WITHOUT_ENOUGH_VOUCHERS /* -DN=5 -DCRASHES=3 -DTERMS=2 -DLENGTH=5 -DCRASHING=3 -DLEAVING=2 */
#define VOUCHERS 1
#else
#define VOUCHERS (N / 2)
#endif

#ifdef WITHOUT_FORCE_FOR_A_BLANK
#define BLANKS 0
#else
#define BLANKS blank
#endif

#ifdef WITHOUT_A_NEW_ROUND_FOR_A_READ /* -DREADS */
#define FIRST_ANSWERS(leader) acks[leader]
#else
#define FIRST_ANSWERS(leader) (1 << leader)
#endif

#ifdef WITHOUT_THE_GATE_ON_HEARTBEATS /* -DREADS */
#define MAY_CONFIRM(m) true
#else
#define MAY_CONFIRM(m) (stage[m] == OPEN)
#endif

#ifdef WITHOUT_THE_TERM_ON_HEARTBEATS /* -DREADS */
#define ACCEPTS(m, leader) true
#else
#define ACCEPTS(m, leader) (term[m] <= term[leader])
#endif

#ifdef WITHOUT_A_COMMIT_BEFORE_READS /* -DREADS */
#define MAY_READ(leader) true
#else
#define MAY_READ(leader) READY(leader)
#endif

#ifdef WITHOUT_DISTRUSTING_THE_STORE /* -DWITNESS -DTERMS=2 -DLENGTH=5 */
#define WITNESS_HAS_COPIES true
#else
#define WITNESS_HAS_COPIES false
#endif

#ifdef WITHOUT_DISTRUSTING_A_CLEAN_STOP
#define STOPPED_CLEANLY(set) (COUNT((set) & HELD_ONES) >= MAJORITY) /* As any old disk may say. */
#else
#define STOPPED_CLEANLY(set) false
#endif

#ifndef CRASHING
#define CRASHING N /* Only the first so many restart or stand for election. */
#endif
#ifndef LEAVING
#define LEAVING N /* Only the last so many are marked absent. */
#endif

#define HELD 0
#define CATCHING_UP 1
#define OPEN 2
#define HELD_ONES ((stage[0] == HELD) | ((stage[1] == HELD) << 1) | ((stage[2] == HELD) << 2))

#define TICKET 128 /* Among an entry's absent members. */
#define UNISSUED 0
#define VALID 1
#define GIVEN_UP 2

#define IN(set, m) (((set) >> (m)) & 1)
#define COUNT(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3) + IN(set, 4))
#define AT(m, i) ((m) * (LENGTH + 1) + (i))
#define END(m) (entryTerm[AT(m, last[m])] * 8 + last[m])
#define AWAY(m) (absent[AT(m, last[m])] | returning[AT(m, last[m])])
#define PRESENT(m, other) (!IN(AWAY(m), other))
#define READY(m) (entryTerm[AT(m, commit[m])] == term[m])
#define HOLDS(m) (entryTerm[AT(m, confirmed)] == confirmedTerm)

/* On disk. Entry 0 is the founding one, and slots past the end are zero. */
byte term[N], last[N];
byte entryTerm[N * (LENGTH + 1)], absent[N * (LENGTH + 1)], returning[N * (LENGTH + 1)];
byte blank;

/* In memory. A leader's acks are the members that have had its whole log. */
byte stage[N], floorEnd[N], commit[N], acks[N], leaders;
byte reader = N, answers;
byte ticket, issued;

/* What only the checker knows. */
byte confirmed, confirmedTerm, readMustSee, crashes;
byte shelved; /* Blank members whose dead machine's own disk holds the confirmed entry. */

/* Scratch, which is zero between steps. */
byte a, b, set, i, j, k, x, y;

inline pick(v, low, high) {
  v = low;
  do
  :: v < high -> v++
  :: break
  od;
  skip
}

inline depose(m) {
  leaders = leaders & ~(1 << m);
  acks[m] = 0;
  if
  :: reader == m -> reader = N; answers = 0; readMustSee = 0
  :: else
  fi
}

inline cut(m, length) {
  for (i : length + 1 .. LENGTH) {
    entryTerm[AT(m, i)] = 0; absent[AT(m, i)] = 0; returning[AT(m, i)] = 0
  }
  last[m] = length;
  commit[m] = (commit[m] > length -> length : commit[m])
}

inline append(m, away, back) {
  entryTerm[AT(m, last[m] + 1)] = term[m];
  absent[AT(m, last[m] + 1)] = away;
  returning[AT(m, last[m] + 1)] = back;
  last[m]++;
  acks[m] = 1 << m
}

inline openIfCaughtUp(m) {
  if
  :: stage[m] == CATCHING_UP && END(m) >= floorEnd[m] ->
     stage[m] = OPEN; floorEnd[m] = 0; blank = blank & ~(1 << m); shelved = shelved & ~(1 << m)
  :: else
  fi
}

/* a stands in the next term, and the members in set vote for it. */
inline elect() {
  x = stage[a] == OPEN;
  for (i : 0 .. N - 1) {
    x = x && (!IN(set, i) || (stage[i] != HELD && term[i] <= term[a] && END(a) >= END(i) &&
                              END(a) >= floorEnd[i] && PRESENT(a, i)))
  }
  if
  :: x ->
     y = term[a] + 1;
     for (j : 0 .. N - 1) {
       if
       :: IN(set, j) -> depose(j); term[j] = y
       :: else
       fi
     }
     assert(y < confirmedTerm || HOLDS(a));
     leaders = leaders | (1 << a);
     append(a, absent[AT(a, last[a])], returning[AT(a, last[a])])
  :: else
  fi
}

/* The leader a brings b up to date. */
inline replicate() {
  depose(b);
  term[b] = term[a];
  for (i : 0 .. LENGTH) {
    entryTerm[AT(b, i)] = entryTerm[AT(a, i)];
    absent[AT(b, i)] = absent[AT(a, i)];
    returning[AT(b, i)] = returning[AT(a, i)]
  }
  last[b] = last[a];
  commit[b] = commit[a];
  openIfCaughtUp(b);
  acks[a] = acks[a] | (1 << b);
  if
  :: COUNT(acks[a]) >= MAJORITY && commit[a] < last[a] ->
     commit[a] = last[a];
     /* No two confirmed entries are on different branches of history. */
     assert(HOLDS(a) || (last[a] < confirmed && term[a] < confirmedTerm));
     for (j : 0 .. N - 1) {
       assert(!IN(leaders, j) || term[j] <= term[a] || entryTerm[AT(j, last[a])] == term[a])
     }
     if
     :: last[a] > confirmed -> confirmed = last[a]; confirmedTerm = term[a]; shelved = 0
     :: else
     fi
  :: else
  fi
}

/* a polls, and the members in set answer. */
inline poll() {
  y = 0; /* The required members. */
  for (j : 0 .. N - 1) {
    k = 0;
    for (b : 0 .. N - 1) {
      x = IN(set, b) && MAY_VOUCH(b);
      for (i : VOUCH_FROM(b) .. last[b]) {
        x = x && IN(absent[AT(b, i)], j)
      }
      k = k + x
    }
    y = y | ((k < VOUCHERS) << j)
  }
  y = (ticket == VALID -> y & ~(1 << (N - 1)) : y);
  y = (STOPPED_CLEANLY(set) -> y & set : y);
  k = 0; /* Those of them that have restarted. */
  for (j : 0 .. N - 1) {
    k = k | ((IN(y, j) && stage[j] != OPEN) << j)
  }
  if
  :: COUNT(y & ~set) <= MAY_BE_MISSED && (COUNT(k) < MAJORITY || (k & BLANKS) == 0) ->
     x = 0; k = 0;
     for (j : 0 .. N - 1) {
       x = (IN(y & set, j) && END(j) > x -> END(j) : x);
       k = (IN(y & set, j) && term[j] > k -> term[j] : k)
     }
     if
     :: stage[a] == HELD ->
        term[a] = (FLOOR_TERM(k) > term[a] -> k : term[a]);
        floorEnd[a] = FLOOR_END(x);
        stage[a] = CATCHING_UP
     :: else -> floorEnd[a] = (x < floorEnd[a] -> x : floorEnd[a])
     fi;
     openIfCaughtUp(a)
  :: else
  fi
}

/* a restarts with x entries in term y, or on a new machine. Some disk keeps what was confirmed. */
inline restart(anew) {
  k = shelved || (HOLDS(a) && (anew || x >= confirmed));
  for (j : 0 .. N - 1) {
    k = k || (j != a && HOLDS(j))
  }
  if
  :: k ->
     crashes++;
     shelved = shelved | ((anew && HOLDS(a)) << a);
     blank = blank | (anew << a);
     depose(a);
     cut(a, x);
     term[a] = y;
     stage[a] = HELD;
     floorEnd[a] = 0
  :: else
  fi
}

active proctype group() {
  d_step {
    for (a : 0 .. N - 1) {
      term[a] = 1; entryTerm[AT(a, 0)] = 1; stage[a] = OPEN
    }
    leaders = 1; acks[0] = ALL; confirmedTerm = 1; a = 0
  }
  do
  :: atomic {
       pick(a, 0, N - 1);
       if
       :: term[a] < TERMS && last[a] < LENGTH && !IN(leaders, a) && a < CRASHING ->
          pick(set, 1, ALL);
          if
          :: COUNT(set) == MAJORITY && IN(set, a) -> d_step { elect(); skip }
          :: else
          fi
       :: IN(leaders, a) ->
          pick(b, 0, N - 1);
          if
          :: b != a && stage[b] != HELD && term[b] <= term[a] && GETS_ENTRIES(a, b) ->
             d_step { replicate(); skip }
          :: b != a && commit[a] == last[a] && last[a] < LENGTH ->
             x = absent[AT(a, last[a])];
             y = returning[AT(a, last[a])];
             if
             :: !IN(x, b) && COUNT(x | y | (1 << b)) < MAJORITY && b >= N - LEAVING ->
                append(a, x | (1 << b), y & ~(1 << b))
             :: IN(x, b) && (!(x & TICKET) || ticket == GIVEN_UP) ->
                append(a, x & ~(1 << b) & ~TICKET, y | RETURNING(b))
#ifdef WITNESS
             :: IN(x, N - 1) && !(x & TICKET) -> append(a, x | TICKET, y)
             :: (x & TICKET) && ticket == UNISSUED -> ticket = VALID; issued = true
#endif
             :: IN(y, b) -> append(a, x, y & ~(1 << b))
             :: else
             fi
#ifdef READS
          :: reader == N && MAY_READ(a) ->
             reader = a; answers = FIRST_ANSWERS(a); readMustSee = confirmed
          :: reader == a && MAY_CONFIRM(b) && ACCEPTS(b, a) -> answers = answers | (1 << b)
          :: reader == a && COUNT(answers) >= MAJORITY ->
             assert(commit[a] >= readMustSee);
             reader = N; answers = 0; readMustSee = 0
#endif
          :: else
          fi
       :: stage[a] != OPEN ->
          pick(set, 0, ALL);
          if
          :: IN(set, a) -> d_step { poll(); skip }
          :: else
          fi
#ifdef WITNESS
       :: ticket != GIVEN_UP -> ticket = GIVEN_UP /* It is asked to, or it restarts. */
       :: ticket == GIVEN_UP && issued && WITNESS_HAS_COPIES -> ticket = VALID
#endif
       :: crashes < CRASHES && a < CRASHING ->
          if
          :: pick(x, 0, last[a]); pick(y, entryTerm[AT(a, x)], term[a]);
             d_step { restart(false); skip }
          :: N == 3 -> d_step { x = 0; y = 1; restart(true); skip }
          fi
       :: else
       fi;
       a = 0; b = 0; set = 0; i = 0; j = 0; k = 0; x = 0; y = 0
     }
  od
}
