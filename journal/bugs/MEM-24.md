# A patched draft was loaded and evicted without end

**Found by** a model that tested the fixes of [MEM-20](MEM-20.md) and [MEM-21](MEM-21.md). 0.4.0 has it too.

**How it showed.** A copy of a collection that took 42% of its nodes got a price for its 300 largest rows. In five tries of seven it stayed `rolling` at one version, each node's memory went up and down several times a second, and the publish got `unavailable`.

**Cause.** A copy is admitted by what its node has built from patches, which is nothing before it loads. It built the rows, no longer fitted, and was evicted. The lack never lasted long enough for the draft to be compacted in the store.

**Fix.** The planner remembers what an evicted copy had built, until a segment with those edits is compacted. Those bytes also count as new in a draft that none holds, and it is rewritten once as many bytes are new as it lacks.

Remembering alone was tried first, and failed in two ways. The draft then stayed at 56%, since MEM-21's fix counted patched rows and not their bytes, and a twentieth of the rows held most of those. And small patches were never settled, since it is a node's report of their rows that starts that.

**Test.** `EvictedPatchesTest` saw the copy begun 49 times in 5 s without the fix. The tester's script published 12 drafts of 12, twice.

**Cost.** A draft that lacks only a little room is rewritten more often while it takes writes.
