# OWN-4: a withdrawal in a draft took too much, or nothing

**Found by** a model that tested own engines and the object cache at 367849ef.

**How it showed.** A copy's pipeline compacted a served segment with one of a waiting seal, and the seal's withdrawal took both. In a draft that had lacked memory, a refused seal could not be withdrawn.

**Cause.** A copy is filled by one seal, so any of its segments could be compacted together, and the output took the waiting seal's number. A draft without memory made its changes current unloaded, which also deleted the inputs of a compaction that no engine had seen.

**Fix.** That compaction gets 409, as it does in the collection. An opaque draft's changes wait for its engine, as a sleeper's do (`Unloaded`).

**Cost.** An opaque draft needs memory for each of its steps, and not only for its outcome. While it lacks that, its seals wait and can be pushed back.

**Test.** `OpaqueHistoryTest.aCopyDoesNotJoinServedRowsWithThoseOfASealThatItCanWithdraw` and `aDraftThatLacksMemoryCanStillWithdrawASeal`.
