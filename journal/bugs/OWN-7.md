# OWN-7: a second removal of an index was dropped

**Found by** a model that tested own engines and the object cache at 367849ef.

**How it showed.** Without keys, an index was removed, added and removed again. The last seal got 200 and did nothing. A seal that removed a segment behind its swap got 200, where the manual says 409.

**Cause.** A keyless change was its own key, which holds only for one that adds a file or removes a segment. A seal was checked only against swaps of the same index.

**Fix.** A keyless seal that only removes indexes gets a new key each time. A seal may name no segment that waits for a swap.

**Cost.** A keyless repeat of such a seal gets 409, since the index is gone.

**Test.** `KeylessWritesTest` and `OpaqueHistoryTest.aSealNamesNoSegmentThatWaitsForASwap`.
