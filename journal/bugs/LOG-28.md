# LOG-28: a lone coordinator's copy from before the upgrade acknowledged writes

**Found by** a model that tested the fix of [LOG-21](LOG-21.md), on real processes.

**How it showed.** A directory was copied before the upgrade from 0.4.0, and started once the cluster had gone on. It acknowledged 39 writes before its tally stopped it. In one run of two its worker also marked and stamped the store afresh, which the right directory then took for a copy.

**Cause.** Only a directory that knew of a store's mark waited for its first look in the store, and 0.4.0's know of none. The two calls that mark and stamp a store did not wait at all.

**Fix.** A new lone directory has a tally of 0 from its first moment. So one with none is an earlier release's, and waits for the look too, however often it is started. No stamp is turned until then, and a catalog without a mark does not say so.

Holding every restarted directory would also hold a cluster that has never had a store, and so has no rows and no note to find.

**Test.** `LoneStartTest`. Without the fix, a read and both calls were `"answered"`.

**Cost.** At the upgrade, a lone coordinator answers once a node or worker has read the store, as at every later start.
