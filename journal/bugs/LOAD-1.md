# LOAD-1: after an overload, nearly full nodes refused updates for good

**Found by** a model that tested 367849ef at thousands of writes a second, and by `bench prices`. Another model traced it.

**How it showed.** At 92% full, an overload cut saved writes from 250 a second to 37. Elsewhere they did not recover within a minute.

Most of that had gone with [the new choice of flushes](../tails-after-a-burst.md). We gave four nodes of 32 MiB, 92% full with 100 collections, 250 writes a second, then 4,000, then 250. Each row is one run on eight shared cores.

| saved a second | in the overload | 10 s after it |
| --- | --- | --- |
| 367849ef | 100 to 145 | 110 |
| b465b5af | 680 to 1,040 | all |

The simulator then showed what was left. Two collections filled nodes to 93.8%, and took 40 updates a second. After an overload they took under one, although no update added a row.

**Cause.** Both causes left the node at its line with nothing that compaction would do.

1. A node reported a segment's dead rows only once they were a thirty-second of it. That is up to 3% of a node, and writers have a headroom of 2%.
2. While writes were refused, each short tail was flushed by itself. That left a tiny segment in each collection, whose overhead was more than the tail had taken.

**Fix.** Room that writers lack is never kept by waste that the planner cannot see or will not free. Dead rows are reported from a 512th of a segment on, each time that they double. A flush for a refusal rewrites a small collection whole, as one for the tail's size did.

| in the simulator, saved a second | offered | before | after |
| --- | --- | --- | --- |
| two large collections, in the overload | 120 to 240 | falling to 3 | 22 to 65 |
| 10 s after it | 20 | 0 | 20 |
| 30 small ones at 94.9%, in the overload | 480 | 2 to 6 | 45 to 55 |
| 10 s after it | 40 | 0 | 35 |

**Wrong guesses.** That refusals filled the planner's thread: it was under half busy. That finer reports were enough: the small collections then saved 4 to 13.

**Cost.** A segment is reported up to four more times. While a node refuses writes, it may have a segment rewritten for a 512th of its bytes, where it was a thirty-second. Throughput in an overload still swings by half, as the fresh rows are split, so it does not always keep nine tenths of its peak. Nothing was run on 300 nodes.

**Tests.** `OverloadTest.smallCollectionsTakeWritesAgainOnceTheLoadHasFallen` and `soDoesOneThatIsTooLargeForAFlushToRewrite` fail without the fix.
