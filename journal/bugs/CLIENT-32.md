# CLIENT-32: a write could outlast the client's timeout

**Found by** a model that tested the fix of [CLIENT-31](CLIENT-31.md), which caused it. Rank 3.

**How it showed.** With a timeout of 2 s, five asynchronous writes of one row kept getting 503 while another row's were saved. A blocking write of the first row took 9.2 s. The TypeScript client had the same fault.

**Cause.** A write's time started anew whenever the client saved anything in that collection, so it sat out one timeout for each write ahead of it.

**Fix.** Its time starts anew only at the save of a write that it waits for, directly or through another. Each write hands that time on as it ends. Counting only saves of its own rows was weighed, but would fail a write behind a batch that is itself in a queue that moves.

**Cost.** None. A write behind a queue that is being saved still takes as long as that queue does.

**Test.** `WriteOrderTest.aWritesTimeStartsAnewOnlyWhenOneThatItWaitsForIsSaved`, and its like in `write-order.test.ts`. Both failed without the fix.
