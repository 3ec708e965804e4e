# ROW-4: a patch of rows that share long keywords was built for ever

**Found by** a model that tested memory, hangs and crashes.

**How it showed.** One batch patched the price of 20,000 rows, which took 1 MB and each had one of five keywords of 1,000 bytes. Empty nodes filled to 99%, and the collection was blocked.

**Cause.** A node cut patched rows into segments by their length as sent, and joined segments that were small by their charge. These were full by one measure and small by the other, so eight were joined, cut into eight, and joined again. Each round was charged until the open ended.

**Fix.** Both go by [the heap that a build takes](../weighing-a-build.md), which each segment remembers. The loop also takes its candidates from a list that only shrinks, so it ends whatever the measure says.

**Test.** `PatchWorkTest.rowsThatShareLongKeywordsAreBuiltOnce`. Without the fix: `[patched rows built] Expecting actual: 20718 to be less than or equal to: 20000`, where the test stops the loop.

A cluster of 0.4.0 that had not served such a patch in 70 s was killed and started on the fix. It served all 20,001 rows 10 s later, and settled.

**Cost.** None beyond that of weighing.
