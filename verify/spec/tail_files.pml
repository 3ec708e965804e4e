/*
 * Tails' bytes in files on the coordinators' disks, which a snapshot names and does not contain.
 *
 * The log has two writes, and then the trim of the first. A member that applies a write puts its
 * bytes in a file, unsynced. It takes snapshots, purges its log, deletes trimmed files, and installs
 * another's snapshot if it lacks what that one has purged. A restart loses all that was not synced,
 * and replays the log from the snapshot. Any member can restart, at any time and again and again,
 * and one finds a file damaged. A member that lacks a byte counts as empty until it has caught up.
 *
 * It asserts that a member that may vote, and so lead, can read every untrimmed write that it has
 * applied, and that only damage makes a member count as empty. Otherwise a power cut could do that
 * to all three.
 *
 * Only committed entries reach the files, so terms and elections are left to group.pml.
 *
 * Defining one of the WITHOUT_ names below removes one rule. ./check shows that each removal fails.
 */

#define N      3
#define LENGTH 3

/* A set of writes is a bit mask. These are the ones that a catalog has after so many entries. */
#define UNTRIMMED(n) (n == 3 -> 2 : (1 << (n)) - 1)

/* On disk. The log has the entries after `purged`, up to `last`. */
byte last[N], purged[N], snapshot[N], synced[N], damaged[N];

/* In memory. */
byte applied[N], written[N];
bool blank[N];

byte committed;
byte victim = N;                /* whose file was damaged */

#define READABLE(m) (written[m] & ~damaged[m])

/* A restart replays nothing before the snapshot. So it is too late to sync when the log is purged. */
#ifdef WITHOUT_SYNC_BEFORE_SNAPSHOT
#define SYNCED_FOR_SNAPSHOT(m) synced[m]
#else
#define SYNCED_FOR_SNAPSHOT(m) written[m]
#endif

/* A trimmed file stays until the snapshot, which may be opened or sent, no longer names it. */
#ifdef WITHOUT_KEEPING_FOR_THE_SNAPSHOT
#define NEEDED(m) UNTRIMMED(applied[m])
#else
#define NEEDED(m) (UNTRIMMED(applied[m]) | UNTRIMMED(snapshot[m]))
#endif

#ifdef WITHOUT_FILES_IN_TRANSFERS
#define SENT(from) 0
#else
#define SENT(from) (written[from] & UNTRIMMED(snapshot[from]))
#endif

#ifdef WITHOUT_SYNC_BEFORE_INSTALLING
#define SYNCED_FOR_INSTALLING(m) 0
#else
#define SYNCED_FOR_INSTALLING(m) written[m]
#endif

/* A start reads every byte that the snapshot names. That the files are there is not enough. */
#ifdef WITHOUT_CHECKSUMS
#define FOUND(m) written[m]
#else
#define FOUND(m) READABLE(m)
#endif

/* It drops the rest unread, since the replay writes that again. */
#ifdef WITHOUT_REWRITING_AT_REPLAY
#define TRUSTED(m) synced[m]
#else
#define TRUSTED(m) (synced[m] & UNTRIMMED(snapshot[m]))
#endif

inline keepOnly(m, files) {
  written[m] = files; synced[m] = synced[m] & written[m]; damaged[m] = damaged[m] & written[m]
}

inline restart(m) {
  keepOnly(m, TRUSTED(m));
  if
  :: UNTRIMMED(snapshot[m]) & ~FOUND(m) ->
       assert(m == victim);
       blank[m] = true; last[m] = 0; purged[m] = 0; snapshot[m] = 0; keepOnly(m, 0)
  :: else
  fi;
  applied[m] = snapshot[m]
}

#define HAS(m) (last[m] > committed && !blank[m])

#define FOLLOWS(m, from) \
  :: d_step { last[m] < last[from] && last[m] >= purged[from] -> last[m]++ } \
  :: d_step { last[m] < purged[from] -> \
       written[m] = SENT(from); synced[m] = SYNCED_FOR_INSTALLING(m); damaged[m] = 0; \
       snapshot[m] = snapshot[from]; \
       last[m] = snapshot[m]; purged[m] = snapshot[m]; applied[m] = snapshot[m] }

#define MEMBER(m) \
  :: d_step { !blank[m] && last[m] == committed && committed < LENGTH -> last[m]++ } \
  FOLLOWS(m, (m + 1) % N) \
  FOLLOWS(m, (m + 2) % N) \
  :: d_step { applied[m] < last[m] && applied[m] < committed -> \
       applied[m]++; written[m] = written[m] | (applied[m] < 3 -> 1 << (applied[m] - 1) : 0) } \
  :: d_step { synced[m] = written[m] } \
  :: d_step { synced[m] = SYNCED_FOR_SNAPSHOT(m); snapshot[m] = applied[m] } \
  :: d_step { purged[m] = snapshot[m] } \
  :: d_step { keepOnly(m, written[m] & NEEDED(m)) } \
  :: d_step { restart(m) } \
  :: d_step { victim == N && m == 0 && synced[m] & 1 -> victim = m; damaged[m] = 1; restart(m) } \
  :: d_step { victim == N && m == 0 && synced[m] & 2 -> victim = m; damaged[m] = 2; restart(m) } \
  :: d_step { blank[m] && last[m] >= committed -> blank[m] = false }

active proctype Group() {
  do
  :: d_step { HAS(0) + HAS(1) + HAS(2) > N / 2 -> committed++ }
  MEMBER(0)
  MEMBER(1)
  MEMBER(2)
  od
}

#define LACKS(m) (!blank[m] && UNTRIMMED(applied[m]) & ~READABLE(m))

active proctype Voters() {
end:
  d_step { LACKS(0) || LACKS(1) || LACKS(2) -> assert(false) }
}
