# HEAP-11: One write with a huge id ended a query node

**Found by** a model that tested a node's memory. Rank 2. It came with `PlainWriteOrder`, and no release has it.

**How it showed.** On a machine of `docs/sizing.md`, a plain write with an id of 32 MB overlapped a small write to a draft of its collection. The node ended with `OutOfMemoryError`.

**Cause.** To order overlapping writes, the node reads their ids before any worker has checked them. `LineIds` made a string of an id of any length, which took about ten times the body and was not charged. `RevisedDeletes` read ids in the same way.

**Fix.** `Json.UNCHECKED_LINES`, which both use, builds no string of more than 4,096 characters. An id may take 512 bytes, so the worker refuses such a write anyway. Values that are skipped may have any length.

The node's other readers of request text were read for the same mistake. They take at most 1 MiB, except a pipeline's change, whose strings `JsonSkim` bounds at 1 MiB.

**Cost.** None.

**Test.** `LineIdsTest.noStringIsMadeOfAnIdFarPastTheLimit`, which failed before. `LineIdsTest.theLongestIdIsFoundAmongLongValues` and `RevisedDeletesTest.noLongStringIsBuilt` show that long values beside an id are still passed over.
