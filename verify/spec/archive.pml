/*
 * The archive in the store: Archiver, UnarchivedLog, Retention and ArchiveRecovery.
 *
 * A state is a position on a line. A new line begins whenever the log may have lost its end: at a
 * start on old disks, or a restore. Each entry replaces the one file in use by a new one. Leaders
 * follow each other, and a deposed one runs on for as long as it likes, so any of its requests can
 * reach the store late. A restore evicts them instead, and goes back to any state that is whole.
 *
 * A leader goes on with the generation that it has heard of, or claims a new one and begins it
 * with a snapshot. A reader takes the highest generation that has a snapshot.
 *
 * It asserts that a generation has one line, that the state which a reader takes has its file and
 * never goes back on its line, and that the one which it would have taken at each break has too.
 *
 * It assumes that old disks name a file that still exists, and that no delete of a stopped group
 * is carried out after the next has started. ArchiveFaultsTest has time, --history and pruning.
 *
 * Defining one of the WITHOUT_ names below removes one rule. ./check shows that each removal fails.
 */

#define LEADERS 3
#define FILES 3

byte leader, line, position;    /* the committed log */
byte file[FILES];               /* the file in use at each position of this line */
byte made = 1;
byte stored = 1;                /* a bit for each file in the store */
byte silenced;                  /* leaders below this one delete nothing more */
byte evicted;                   /* leaders below this one write nothing more */
bool empty_group;               /* the coordinators have lost their disks, and await a restore */
byte heard;                     /* the generation that the followers have heard of, or 0 */

byte claimed;                   /* the highest claim in the store */
typedef Generation { bool begun; byte on; byte last; byte needs; byte ever }
Generation g[LEADERS + 1];

byte kept;                      /* a bit for the last file of each earlier history */
byte seen_line, seen_position;

#define HAS(f)  (stored & (1 << (f)))
#define LATEST  (g[3].begun -> 3 : (g[2].begun -> 2 : (g[1].begun -> 1 : 0)))
#define LEADS   (leader == me && !empty_group)

inline check() {
  assert(LATEST == 0 || HAS(g[LATEST].needs));
  assert((stored & kept) == kept);
  assert(g[LATEST].on != seen_line || g[LATEST].last >= seen_position);
  seen_line = g[LATEST].on;
  seen_position = g[LATEST].last
}

/* A snapshot or a part of the log arrives. Parts of one line may overlap. */
inline write() {
  assert(!g[own].begun || g[own].on == my_line);
  if
  :: !g[own].begun || at > g[own].last -> g[own].last = at; g[own].needs = uses
  :: else
  fi;
  g[own].begun = true;
  g[own].on = my_line;
  g[own].ever = g[own].ever | (1 << uses);
  archived = uses;
  check()
}

proctype Leader(byte me; byte my_line; byte own) {
  byte listed, at, uses, archived, spared;

  end1: atomic {
    me >= evicted;
#ifdef WITHOUT_CLAIMS
    listed = LATEST;
#else
    listed = claimed;
#endif
  }
  if
#ifdef WITHOUT_LOOKING_FOR_A_LATER_GENERATION
  :: own != 0
#else
  :: own != 0 && own == listed
#endif
  :: true ->                    /* It may always have dropped entries that the archive lacks. */
    end2: atomic { me >= evicted; own = listed + 1; claimed = (own > claimed -> own : claimed) }
#ifdef WITHOUT_CONFIRMING_THE_LEAD
    atomic { if :: LEADS -> at = position; uses = file[position] :: else fi }
#else
    end3: atomic { LEADS; at = position; uses = file[position] }
#endif
    end4: atomic { me >= evicted; write() }
  fi;

  atomic {                      /* Retention reads what the other histories need. */
    for (listed : 1 .. LEADERS) {
      if
      :: g[listed].begun && g[listed].on != my_line && listed < own ->
        spared = spared | g[listed].ever
      :: else
      fi
    }
  }
end:
  do
  :: atomic { LEADS && position > at; at = position; uses = file[position] }
     end5: atomic { me >= evicted; write() }
  :: atomic { LEADS && heard != own; heard = own }
  :: atomic {
       me >= silenced;
#ifdef WITHOUT_WAITING_FOR_THE_ARCHIVE
       archived = (LEADS -> file[position] : archived);
#endif
#ifdef WITHOUT_SPARING_EARLIER_HISTORIES
       spared = 0;
#endif
       /* Files are numbered as they are made, so all below the archived one are released. */
       stored = stored & (~((1 << archived) - 1) | spared);
       check()
     }
  od
}

inline begin_line() { line++; kept = kept | (LATEST -> 1 << g[LATEST].needs : 0) }
inline elect() { leader++; run Leader(leader, line, heard) }

init {
  run Leader(0, 0, 0);
end:
  do
  :: atomic { made < FILES && !empty_group;
       position++; file[position] = made; stored = stored | (1 << made); made++ }
  :: atomic { leader + 1 < LEADERS && !empty_group; elect() }
  :: atomic {                   /* All start on old disks. */
       leader + 1 < LEADERS && !empty_group && position > 0 && HAS(file[position - 1]);
       position--; begin_line(); silenced = leader + 1;
#ifdef WITHOUT_FORGETTING_AT_A_START
#else
       heard = 0;
#endif
       elect()
     }
  :: atomic { leader + 1 < LEADERS && !empty_group; empty_group = true; heard = 0 }
#ifdef WITHOUT_SILENCE_OF_EMPTY_COORDINATORS
  :: atomic { empty_group; stored = 0; check() }
#endif
  :: atomic {                   /* A restore, to the latest state or an earlier one. */
       empty_group && LATEST != 0;
       if
       :: g[1].begun && HAS(g[1].needs) -> file[0] = g[1].needs
       :: file[0] = g[LATEST].needs
       fi;
       empty_group = false; position = 0; begin_line();
#ifdef WITHOUT_EVICTION
#else
       evicted = leader + 1; silenced = leader + 1;
#endif
       elect()
     }
  od
}
