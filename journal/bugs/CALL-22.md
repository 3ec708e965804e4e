# CALL-22: a hedge could start beside a refusal that said nothing was saved

**Found by** a model that read the node for other races between event loops, after [CALL-21](CALL-21.md). It was shown in unit tests, and not on processes.

**How it showed.** A write's hedge started on one thread while its first attempt got `overloaded` on another, as a large write's reply does. In 805 of 20,000 such meetings the caller got that refusal although the hedge had been sent. `overloaded` says that nothing was saved, so the node fenced nothing, and the hedge could be saved over a later write.

Two smaller races came out of the same reading. An attempt that started just as its caller hung up was fenced but never called off, so a worker built it for nothing. And `Room` counted a request before it knew that it fitted, so while one loop refused a large request, another refused small ones that had room: 63,348 of 100,000 in a tight loop.

**Cause.** `Race` kept its state in two counters and a flag. Each was atomic, and the step across them was not.

**Fix.** Taking a candidate and giving a verdict are each one step under the race's lock. `Room` takes bytes only if they fit, in one atomic step.

**Test.** `RaceTest.noHedgeStartsBesideARefusalThatSaysThatNothingWasSaved`, the case before it, and `ByteBudgetTest`. Each failed before the fix.

**Read without finding a fault:** the search queues and pools, the entry's gates, confirmations and pinned cursors, the finder of cells, the greeter, tokens and metrics.
