# OWN-1: a publish took a file that the engine refused

**Found by** a model that tested own engines and the object cache at 367849ef.

**How it showed.** A publish got 200 over a compaction that the engine refused. The good inputs were deleted, and all writes got 429. Over a refused seal, neither a withdrawal nor a rollback got out.

**Cause.** A publish waited only for the draft's own seals, but took all its waiting changes. And a worker asked to admit a compaction or withdrawal as it does a write, so the stalled switch refused those too.

**Fix.** A publish waits until the nodes have loaded every change of an opaque draft, and gets 409 if one is known to be bad. With the built-in engine it waits for a pipeline's compactions, and for seals that have lost an object. Only seals are pushed back.

**Cost.** Beside a stream of opaque seals, a publish holds writes until those under way are loaded, for at most 10 s. If seals never pause and each takes longer to load, it gets 503 until the pipeline pauses.

**Test.** `OpaqueHistoryTest.noPublishTakesAFileThatIsNotLoaded` and `aSwitchThatIsNotServedHoldsBackOnlySeals`.
