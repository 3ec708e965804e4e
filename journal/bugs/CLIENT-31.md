# CLIENT-31: a Java write went on after a stage that waited for it had timed out

**Found by** a model that tested the fix of [CLIENT-24](CLIENT-24.md).

**How it showed.** A gateway gave one write 503. `other.thenCombine(write, …)`, `x.thenCompose(_ -> write)` or `allOf(write)` timed out, and the next write was acknowledged. The first went on retrying, and overwrote it.

**Cause.** A stage knew only the call of the future whose method had made it.

**Fix.** `CallStage` also keeps the calls that were combined or composed with it, and stops them all.

`allOf`, `anyOf` and the methods of other futures tell a future nothing of the stage that they make, so such a write cannot be stopped. It no longer needs to be. `WriteOrder` gives each asynchronous write its place when it is called, and the client's later changes of the same ids wait until it has been saved, refused or fenced. A call that can change any row waits for all. To have every write wait for every earlier one was weighed, but one stuck write would then hold up a whole collection.

The TypeScript client had the same fault with `Promise.race`, and now keeps the same order, as its tests of "a write that nobody waits for any more" show. Blocking calls, which are all that Python has, are not ordered across threads.

**Cost.** Timing out a joined stage cancels each of its calls. Asynchronous writes that share a row go one at a time, so a busy row gets one for each round trip. Time in that queue does not count against the timeout while the collection's writes are being saved. `writeAsync` reads its body for ids on the caller's thread.

**Test.** `GivingUpTest` and `WriteOrderTest`. The test that was expected to fail asked that the write be stopped, which no client can do, and the new one asks that it come first. Two tests that send many writes at once now use separate rows or threads, so that they still do.
