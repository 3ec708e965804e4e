# A draft whose patched rows no node could build was never published

**Found by** a model that tested the fixes of [MEM-20](MEM-20.md) and [MEM-21](MEM-21.md). 0.4.0 has it too.

**How it showed.** An empty draft was filled to 42% of its nodes, beside a collection of that size, and one row in five got a price. It stayed `blocked` with "no room for the rows that patches give", and its publish got `unavailable` for the two minutes that it was watched.

**Cause.** A draft that lacks room makes its changes current without a node. Its copy was then admitted without the patched rows, and could not open current. The planner took a node's word on such rows only for next.

**Fix.** A draft's copy that cannot open current for that reason is evicted, and the bytes that it asked for are remembered as in [MEM-24](MEM-24.md). The draft is then rewritten in the store, which settles the patches.

**Test.** `EvictedPatchesTest.norIsOneWhoseNodeCannotBuildThem` found the node still loading without the fix. The tester's script, which had failed four times of four, published eight drafts of eight.

**Cost.** That of MEM-24.
