# ENGINE-4: one query can kill the engines of all copies

**Open.**

**Found by** models that built the engine protocol and tried the manual as new users.

**How it shows.** A query that crashes an engine gets a retryable error there. The entry tries the next copy, whose engine it crashes too, and a client's retries go on doing so. Two lesser gaps stand beside it: a compaction or swap that the engine refuses cannot be withdrawn, and copies are placed on nodes that lack the engine.

**Cause.** A node cannot tell which of the calls that were open ended the process.

**Why it is open.** Two cures were reasoned about, and neither was built. Not retrying a search whose engine ended would fail every innocent search at each crash. Banning a query that was open at two crashes would ban a popular one after two unrelated crashes. A sound cure runs the suspects one at a time after a restart, and tells the other nodes the culprit, which needs a new message. The two gaps need a new call and a new field in each node's report. No answer is wrong, and nothing is lost.

**Test.** `OwnEngineTest.aQueryThatKillsOneEngineLeavesTheOtherCopyAlone` is expected to fail. The two gaps have no test.
