# OWN-2: a stream's position did not go with its rows

**Found by** a model that tested own engines and the object cache at 367849ef.

**How it showed.** After a following copy was published with `discard_changes`, one batch was served twice and another never. After a withdrawal, the rebuilt batch was dropped as a duplicate.

**Cause.** A copy took a seal that reindexes without its position, and went on following past a change that it had missed. A withdrawal left the position where it was.

**Fix.** An opaque draft stops following at the first change that it misses. From feature level 2, `FollowedPositions` gives a copy the positions of every change that it takes, and a waiting seal keeps the positions before it (`MovedPositions`). A withdrawal is refused where no position would be true: behind a later seal of the same source, and in a draft for a seal of its collection. Below level 2, the calls that need those records get 409.

**Cost.** A few bytes for each waiting seal. A source's seals are withdrawn newest first.

**Test.** `OpaqueHistoryTest.thePositionAlwaysSaysWhichBatchesAreSaved` compares the position with the saved batches after each random step. Three cases beside it have the refusals.

**Across the upgrade.** A seal from before level 2 that gives an older segment an index is still withdrawn without its position, since nothing else could remove a bad index. And a copy that missed a change before level 2 may have a wrong position, so it is to be made again.
