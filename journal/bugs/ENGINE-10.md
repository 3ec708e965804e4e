# ENGINE-10: a node whose engine was down failed every query that entered there

**Found by** a model that tested the clients and connectors, on real processes.

**How it showed.** Two nodes held every shard, and one's engine was stopped. All ten queries to that node waited out their timeout, though the other had searched the shards.

**Cause.** Only the entry's own engine merged. `OwnEngineTest` even asserted that timeout.

**Fix.** An engine that has just given a part merges, and after a failure the next one. That needs no timer, since an engine that hangs gives no part. Forwarding the whole query was weighed, but the entry learns of a hang only after 5 s.

**Test.** `OwnEngineTest.anEngineThatHangsIsNamedAndReplaced` now requires the answer, and failed without the fix.

**Cost.** A new call in wire protocol 4. An entry that searched no shard itself sends the parts to another node.
