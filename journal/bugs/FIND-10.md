# FIND-10: a limit on searched keywords depended on segments and placement

**Found by** the model that fixed [FIND-9](FIND-9.md).

**How it showed.** Ninety segments each had the same 400 KB of values. A `query` in that field got 400, and would have been answered if they were one. A copy with one of 64 shards also refused 800 KB, which a copy of all shards answered.

**Cause.** Each segment's values got one index on the heap, and a limit of 32 MiB bounded that. Each copy judged the limit by its own segments and its share of the shards.

**Fix.** There is no limit any more. Values are indexed in runs of 1 MiB, and a search holds one run at a time, looks at its deadline before each, and gathers the rows of all its words as it goes (`KeywordWords`, `KeywordMatches`). It keeps indexes only until they nearly fill the cache, so the next search builds just the rest.

**Not chosen.** An exact limit on different values needs all nodes to compare theirs, and would still let through indexes that do not fit the cache. Storing the words with the segment needs a format, and charges every keyword for what few need.

**Cost.** A search that got 400 at once is now slow, or times out, on the two threads of large searches. On real nodes without the optimising compiler, 70 MB of values with ten million different words did not finish in the 10 s that a search may run. Eight such searches at once ended by their timeouts, and the node peaked at 471 MiB. The values of dead rows are indexed again until a compaction, as before FIND-9.

**Tests.** In `KeywordQueryTest`, `aValueThatManySegmentsHaveCountsOnce` and `aCopyAnswersHoweverManyOfTheValuesItsShardsHave` failed before. `valuesOfManyRunsMatchAndScoreAsThoseOfOne` holds the answers.
