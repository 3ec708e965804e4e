# OWN-12: a following copy made a refused seal current

**Found by** a model that tested the fix of [OWN-5](OWN-5.md).

**How it showed.** A copy was made while a refused seal waited. The collection swapped an older segment's index, and withdrew the seal. The copy's queries got 503, and its publish 409.

**Cause.** OWN-5's fix let a copy that could not take a change make all its followed changes current.

**Fix.** It stops at a seal that its collection has yet to load. It takes the change all the same, as in [OWN-11](OWN-11.md). A compaction may join a seal that waited when the copy was made, and that the collection has served since. From feature level 2 the copy takes that too, and can then no longer withdraw that seal.

**Cost.** Below level 2, a copy misses such a compaction if another of its first seals still waits, and must be made again.

**Test.** `RefusedFilesTest.aCopyThatWasMadeBesideABadSealFollowsItsWithdrawal` and the two cases after it.
