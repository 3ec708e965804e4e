# HEAP-13: waiting writes had no bound in bytes

**Found by** a model that read the coordinator's queues.

**How it showed.** After a refused drop, the planner kept all of 20,000 writes of 100 KB, which is a whole heap of 2 GiB. By reading, the inbox could hold 4,096 appends of 128 KB, which is 512 MiB whatever the heap.

**Cause.** `HeldWrites` relied on the holds being short, and the inbox counted places, of which an append took at most eight.

**Fix.** `CallBytes` weighs a call by what it carries. The held writes, and each of the inbox's two lines, may take a sixteenth of the heap, of which no collection gets more than stays free. Past that a call gets a retryable `overloaded` at once. The inbox keeps its places too, since those bound the planner's work and not its heap. A call that carries nothing, such as a status or a confirmation, needs no bytes there.

**Cost.** With a heap of 2 GiB, one collection can have 64 MiB of writes held: 50,000 short ones, or 500 of the longest.

**Test.** `HeldWritesTest` and `InboxTest.longCallsStayWithinAShareOfTheHeapAndGiveItAllBack`.
