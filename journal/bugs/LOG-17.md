# LOG-17: a lone coordinator without its roster became another cluster

**Found by** a model that tested the fixes of the log. Another reproduced it on real processes.

**How it showed.** With the file `roster` deleted, the coordinator became ready with its old catalog and a new identity. Its node answered 503, and after a restart node and worker refused the store. No row was lost, but no message named the cause.

**Cause.** The cluster's number is only in that file, and a lone member without one founds a group whatever its log holds. A member of a larger group takes the number from the others.

**Fix.** A lone member that has the file `applied` and no roster counts that as a loss, and refuses to start. With `accept-loss` it goes on with its whole catalog as a new cluster. A new member saves a roster before that file, so that no kill can look like this.

The first try refused any log without a roster. `StoredFormatsTest` then failed, as its sample of format 1 has none. So a directory that lost its roster before this release first opened it still becomes another cluster.

**Test.** `OpeningTest.aLoneMemberWithoutItsRosterBecomesAnotherClusterOnlyIfToldTo` and `aNewLoneMemberHasARosterBeforeItHasALog`. Without the fix: `Expecting code to raise a throwable`.

**Cost.** One more synced file at a lone member's first start.
