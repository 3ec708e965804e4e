# OWN-14: a result with long keys took a node far past its memory

**Found by** a model that tested the fix of [OWN-6](OWN-6.md).

**How it showed.** One result of 300 MiB with keys of 16 KB took both nodes to between 1 and 2.2 GiB, and the query got 503.

**Cause.** The parser that skimmed the line for its id kept every key. By reading, it would also have kept a long number or deep nesting, and the shared factory kept the keys of smaller results from one reply to the next.

**Fix.** `JsonOutline` skims with a fixed 64 KiB, whatever the shape. Each other reply is parsed with a table of keys of its own.

**Cost.** A small table for each reply. This was not timed.

**Test.** `JsonOutlineTest`, which a second model saw fail with the shared table of keys. It never calls the code that reads replies, so `SupervisedEngineTest.aReplyPastTheLimitFailsOnlyItsCall` got a case with a long key, and counts what the reader allocates. That fails with the old skimming.
