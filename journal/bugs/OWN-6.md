# OWN-6: one large result took a node far past its memory

**Found by** a model that tested own engines and the object cache at 367849ef.

**How it showed.** A result of 500 MiB took a node to 2 GiB, where 714 MiB are allowed.

**Cause.** Each line of an engine's output was read whole. Merges that the engine had yet to read were queued as bytes, without a bound.

**Fix.** A node keeps 48 MiB of a line, which is all that an entry would take. It skims the rest for the call's id, and that query gets 413. Large results wait for the collector, the partials of unanswered merges are bounded, and calls are encoded as they are written.

**Cost.** A merged result of over 48 MiB is refused too. A line of an engine's log is cut at 64 KiB.

**Test.** `SupervisedEngineTest.aReplyPastTheLimitFailsOnlyItsCall` and `ProcessEngineTest.thePartialsOfUnansweredMergesAreBounded`. The node now peaks at 301 MiB.

**Still open.** With 64 queries for 30 MiB each at once, the entry peaked at 663, 709 and 740 MiB in three runs. Other nodes' replies are decoded before they are counted, which may be the rest.

`LargeResultsTest` sends such a flood, and is expected to fail.
