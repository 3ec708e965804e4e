# STATUS-4: A slow write that was saved made status say that writes fail

**Found by** a model that traced one failure of `ShopSearchTest` on a busy machine. Rank 3.

**How it showed.** Two small writes were saved, and the command that followed said "page is refusing writes". The same problem fires the alert `TidemarkWritesFailing`.

**Cause.** The Java and TypeScript clients send a write that has had no answer for half a second to a second node too. When one answers, they hang up on the other. That node counted every hang-up as a failed write, and showed it for 10 s.

The failed run's logs were not kept, so this cause is inferred. A first guess, a `backlog` that the client had retried, fitted no path in the code, and 300 repeats of the test's steps showed nothing. With two nodes' way to the coordinator delayed by 0.7 s, 2 of 12 collections had a hedge counted, and with 1.3 s none of 8.

**Fix.** A node drops an attempt whose caller has gone, so it cannot learn what became of the write. It now says only what it knows. An attempt with a write token may have a twin, so a hang-up counts as `writes_unanswered`. A hang-up without one is still a failure.

Counting the fence that a client sends when it really gives up was passed over. It comes only before the client's next change, and also follows a call that its program cancelled.

**Cost.** If writes hang and a client's timeout is shorter than the node's own, status shows the milder problem, whose alert is a ticket.

**Test.** `WriteOutcomesTest.anAttemptThatMayHaveLostToItsHedgeIsOnlyUnanswered`, which failed before.
