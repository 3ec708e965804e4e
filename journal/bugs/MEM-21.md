# A patched copy was never published, though it fitted

**Found by** a model that tested the core with recorded histories.

**How it showed.** A copy of a collection that took 44% of its nodes got a small patch for each row. It gave way for lack of room, and then stayed at 79%, so its publish got `no_room` for good.

**Cause.** No node reports the waste of a draft that none holds. Such a draft is rewritten once a quarter of it is new, and only writes counted as new. But compactions store each patched row, once for the patch and once for its old segment ([MEM-20](MEM-20.md)).

**Fix.** Edits also count as new rows, with the bytes that the draft grew by, when they have been settled and no compaction of the draft is under way. Counting every compaction's output would have let a rewrite call for the next, without end. Edits are settled only once.

**Test.** `PatchedCopyTest`, with four shards, got `no_room` for three minutes without the fix. The tester's script passes.

**Cost.** One more rewrite, in the store, of a draft that lacks room and has had a quarter of its rows patched.
