/*
 * The lease from the store, and replies that wait for the archive: StoreLease, Acknowledgements,
 * Archiver and Succession.
 *
 * A leader runs on where a restore cannot reach it. Its link to the store comes and goes, each of
 * its steps may be delayed for ever, and its steady clock stops while its machine is suspended. It
 * may borrow what is left of another member's lease. The restore leaves an eviction note, reads the
 * recorded lease, waits that long, and reads the archive. Without a record it does not go on.
 *
 * It asserts that nothing is acknowledged which arrived after the restore had read the archive.
 * With WAITS, as for a lone coordinator, it asserts that the archive, which is all that old disks
 * have to go by, and the restored cluster both have every write that was ever acknowledged.
 *
 * It assumes that at least one of the leader's two clocks keeps time.
 *
 * check with:
 * check with: -DWAITS
 *
 * Defining one of the WITHOUT_ names below removes one rule. ./check shows that each removal fails.
 */

#define SHORT 1 /* the lease that another member has recorded */
#define LONG 2  /* this leader's */
#define END 4

#ifdef WITHOUT_SECOND_CLOCK
#define CLOCK steady
#else
#define CLOCK now /* Whichever of the two has gone further. */
#endif

#ifdef WITHOUT_COUNTING_FROM_THE_QUESTION
#define SINCE CLOCK
#else
#define SINCE asked
#endif

#ifdef WITHOUT_THE_MARK
#define COUNTS(mounted) true
#else
#define COUNTS(mounted) mounted
#endif

#ifdef WITHOUT_RECORDING_FIRST
#define MAY_LOOK true
#else
#define MAY_LOOK (recorded == LONG)
#endif

#ifdef WITHOUT_WAITING_OUT
#define IS_OVER(at, lease) true
#else
#define IS_OVER(at, lease) (now >= at + lease)
#endif

#ifdef WITHOUT_WAITING_FOR_THE_ARCHIVE /* -DWAITS */
#define IS_ARCHIVED true
#elif defined(WAITS)
#define IS_ARCHIVED (archived >= logged)
#else
#define IS_ARCHIVED true
#endif

byte now, steady;
bool mounted = true;     /* Otherwise a look sees a bare mount point, with no note and no mark. */
bool evicted;            /* in the store */
byte recorded = SHORT;   /* in the store: the longest lease */
byte archived;           /* in the store */
byte until, peer_until;  /* the ends of the leader's lease, and of another member's */
byte logged, acknowledged, restored;
bool is_restored;

active proctype world() {
end: do
  :: d_step { now < END -> now++; steady++ }
  :: d_step { now < END -> now++ }
  :: mounted = !mounted
  :: d_step { mounted -> recorded = LONG }
  :: d_step { mounted -> archived = logged }
  :: d_step { mounted && !evicted -> peer_until = now + SHORT }
  od
}

active proctype renew() {
  byte asked, length;
end: do
  :: d_step { MAY_LOOK -> asked = CLOCK };
     d_step { length = (COUNTS(mounted) && !(mounted && evicted) -> LONG : 0) };
     d_step { until = (length > 0 -> SINCE + length : until); asked = 0; length = 0 }
  :: asked = CLOCK;
     d_step { length = (peer_until > now -> peer_until - now : 0) };
     d_step { until = (length > 0 -> SINCE + length : until); asked = 0; length = 0 }
  od
}

active proctype leader() {
  bool is_late, holds;
end: do
  :: d_step { logged < 2 -> logged++; is_late = is_restored };
#ifdef WITHOUT_CHECKING_LAST /* -DWAITS */
     holds = CLOCK < until;
end1: IS_ARCHIVED;
#else
end1: IS_ARCHIVED;
     holds = CLOCK < until;
#endif
     d_step { acknowledged = (holds -> logged : acknowledged); assert(!(holds && is_late)) }
  od
}

active proctype restore() {
  byte at, lease;
#ifdef WITHOUT_EVICTING_FIRST
  lease = recorded;
  d_step { evicted = true; at = now };
#else
  d_step { evicted = true; at = now };
  lease = recorded;
#endif
end: IS_OVER(at, lease);
  d_step { restored = archived; is_restored = true }
}

#ifdef WAITS
active proctype judge() {
end: atomic { acknowledged > archived || (is_restored && acknowledged > restored) -> assert(false) }
}
#endif
