# FIND-9: dead rows counted towards the limit on searched keywords

**Found by** a model, by reading the code.

**How it showed.** A `query` in a keyword field gets 400 past 32 MiB of values. After most of those rows were deleted or replaced it still did, until a compaction.

**Cause.** The limit was judged by what the segments store.

**Fix.** Past the limit in stored values, the node counts the values of live rows, and only those are indexed. Otherwise a segment that is nearly all dead could have filled the heap. The counts and the indexes share the one bounded cache.

**Test.** `KeywordQueryTest.deadRowsDoNotCountTowardsTheLimit`. With dead rows counted, its search of 100 live rows got "words are looked for in at most 33554432 bytes".

**Cost.** Until such a field is compacted, the first search of each version reads its column, and indexes a segment anew if more of its values have died. A value still counted once in each segment, which was [FIND-10](FIND-10.md).
