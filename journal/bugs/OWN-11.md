# OWN-11: a bad file in a lifted draft could not be replaced

**Found by** a model that tested the fix of [OWN-3](OWN-3.md).

**How it showed.** A draft that had carried a seal got a swap that its engine refused. The good swap, each withdrawal and the publish got 409. A bad compaction could be replaced, but a publish straight afterwards got a final 409.

**Cause.** OWN-3's fix puts all of a draft's segments into one waiting seal, and swaps were refused until that was served. The engine's refusal was remembered by the seal's number, also once its files had changed.

**Fix.** The segments of the seal that fills an opaque draft can be swapped, reindexed and removed while it waits. A seal whose files change loses its verdict.

**Cost.** None.

**Test.** `RefusedFilesTest.aBadFileBeneathCarriedSealsIsReplacedAndNoLongerBlamed`.
