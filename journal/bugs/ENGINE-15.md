# Two compactions that the engine refused at `open` stopped all later seals

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** With a bad compaction on each of two shards, a later seal was never served. A sound compaction was taken for one shard, and got 409 for the other for all of 40 s.

**Cause.** An engine does not say for which object it refuses a view, and its node blames the last new one ([ENGINE-13](ENGINE-13.md)). The other change went into the next version with the seal, and so they took turns.

**Fix.** Each replacement of a refused next is tried in a next of its own, and at most every other next is such a trial while seals wait (`Trials`). One that was refused alone gives way to another with its inputs.

**Test.** `RefusedOpensTest`, with one, two and eight bad compactions. Without the fix the seal was not served beside two or eight.

**Cost.** Beside a refused change, a seal can wait half a second for its trial.
