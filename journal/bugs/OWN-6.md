# OWN-6: one large result took a node far past its memory

**Found by** a model that tested own engines and the object cache at 367849ef.

**How it showed.** A result of 500 MiB took a node to 2 GiB, where 714 MiB are allowed.

**Cause.** Each line of an engine's output was read whole. Merges that the engine had yet to read were queued as bytes, without a bound.

**Fix.** A node keeps 48 MiB of a line, which is all that an entry would take. It skims the rest for the call's id, and that query gets 413. Large results wait for the collector, the partials of unanswered merges are bounded, and calls are encoded as they are written.

**Cost.** A merged result of over 48 MiB is refused too. A line of an engine's log is cut at 64 KiB.

**Test.** `SupervisedEngineTest.aReplyPastTheLimitFailsOnlyItsCall` and `ProcessEngineTest.thePartialsOfUnansweredMergesAreBounded`. The node now peaks at 301 MiB.

**The rest.** With 64 queries for 30 MiB each at once, the entry still peaked at 663 to 740 MiB on two nodes. There were two causes.

- A result that is one string was decoded and encoded again, which allocated 329 MiB for 30. It is now cut out of its line, as other results were. That alone gave 644 to 693 MiB, which looked like enough, but on five nodes the entry took 1,056.
- Each connection buffered a whole reply before anything counted it. A search's reply of over 64 KiB now takes its room at the entry once its header has come, and is skipped unread if there is none (`FrameDecoder`). So is any large reply whose call has ended.

The fullest of five nodes then peaked at 536, 577 and 617 MiB in three runs. The cost is that a reply holds its room while it arrives, so a flood gets its 429s a little sooner.

`LargeResultsTest` sends that flood, and now has five nodes in place of two. `SupervisedEngineTest.aLargeResultIsCopiedButNotDecoded` failed before, and `WireTest` has the skipping.
