# FIND-10: a keyword counted towards its limit once in each segment

**Found by** the model that fixed [FIND-9](FIND-9.md). Rank 2.

**How it showed.** Ninety segments each had the same 400 KB of values. A `query` in that field got 400, and was answered once they were one. A copy with one of 64 shards refused 800 KB.

**Cause.** Each segment's values got an index of their own, built on the node, and the limit bounded that work. A copy also judged all shards by its own, as if no two shards had a value in common.

**Fix.** Once the stored values pass the limit, `SharedValues` merges the segments' sorted columns, and gives each live value to the first segment that has it. Only that one indexes it. The others look their words up in its index, and find their own rows by the value. So a node indexes at most 32 MiB, and refuses only if it holds more different values than that. A copy has the whole limit, whatever its share of the shards.

| also weighed | why not |
| --- | --- |
| Remove the limit, and index in runs of 1 MiB. Built as c36e0029. | Two million product names timed out in 32 of 32 searches, where they had got a clear refusal at once. |
| Count each value once, and keep an index for each segment. | The indexes of a search that passes would not fit the cache, so it would time out too. |
| One index for all of a node's segments. | Each write with a new value would have it built again. |
| Sum the copies' counts at the entry, so that all placements refuse alike. | Shards share values, so that needs a sketch in every part, only to refuse searches that can be answered. |

**Cost.** Past 32 MiB of stored values, the first search of each version merges them, and a segment asks the index of each segment that it shares values with. A million rows with 7 MiB of different values in 27 segments took 1.8 s at the first search, 0.3 to 0.4 s after each write, and 10 to 40 ms otherwise, in one run on a busy machine. A collection that is past the limit is now answered while no node holds 32 MiB of it, which is [FIND-20](FIND-20.md).

**Test.** In `KeywordQueryTest`, `aValueThatManySegmentsHaveCountsOnce` compares hits and scores with those of the same rows under short values, and `aCopyWithFewOfTheShardsHasTheWholeLimit` is the second case. Both failed without the fix. The two million names are still refused at once.
