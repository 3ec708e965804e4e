/*
 * A pinned version's way from the barrier to a node's disk, and the pages that read it there.
 *
 * One entry pins a version of one object on one node. It sends the node a lease, and lets go of the
 * barrier once that is taken. The planner then has the node drop the slice. The node parks it if it
 * is leased, and frees the object. Pages load the object again from its file. At any time the quota
 * may end the pin.
 *
 * It asserts that a page is refused only after the quota has ended the pin, that a page finds the
 * file that it loads, and that it reads only what is in memory.
 *
 * Defining one of the WITHOUT_ names below removes one rule. ./check shows that each removal fails.
 */

mtype = { assigned, parked, ending, gone, loaded, freeing, absent };

mtype slice = assigned, object = loaded;
bool leaseSent, leased, barrier = true, overQuota, file;
byte pages, claims = 1;         /* the slice's own claim is the first */

inline unpark() {
#ifdef WITHOUT_WAITING_FOR_PAGES
  slice = gone; file = false
#else
  if
  :: pages > 0 -> slice = ending
  :: else -> slice = gone; file = false
  fi
#endif
}

active proctype entry() {
  leaseSent = true;
#ifdef WITHOUT_BARRIER_UNTIL_LEASED
  skip;
#else
  leased;
#endif
  barrier = false
}

active proctype node() {
end:
  do
  :: atomic { leaseSent && !leased -> leased = true }
  :: atomic { !barrier && slice == assigned -> slice = (leased -> parked : gone); claims-- }
  :: atomic {
       object == loaded && claims == 0 -> object = freeing;
#ifdef WITHOUT_KEEPING_FILES
       skip
#else
       file = slice != gone
#endif
     }
  :: atomic { object == freeing -> object = absent }
  :: atomic { slice == parked -> overQuota = true; unpark() }
  od
}

active [2] proctype page() {
  atomic {
    if
    :: slice == assigned || slice == parked -> pages++
    :: else -> assert(overQuota); goto done
    fi
  };
  atomic {
#ifdef WITHOUT_WAITING_FOR_FREES
    skip;
#else
    object != freeing;
#endif
    claims++;
    if
    :: object == absent -> assert(file); object = loaded
    :: else
    fi
  };
  assert(object == loaded);
  atomic {
    claims--; pages--;
    if
    :: slice == ending -> unpark()
    :: else
    fi
  };
done:
  skip
}
