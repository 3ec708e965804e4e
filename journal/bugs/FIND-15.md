# FIND-15: a deep page that was sorted by long keywords ended nodes

**Found by** a model that ran searches at their documented limits. Rank 2.

**How it showed.** One search with two sort keys of 4,000 bytes, a short `select` and an offset of 10,000 ended a node of 250 MB with `OutOfMemoryError`.

**Cause.** Only a page's rows were bounded and charged. Each candidate also holds its sort values twice, which at the limits is 360 MB on each search thread.

**Fix.** `TopHits` charges them to the search's allowance, and no part or merge holds over 8 MiB of them. A search that passes that runs again [in steps](../searches-in-steps.md), where `ShortPages` reaches its page by following the cursors of pages of 496 hits at one version. Those are ordinary searches, so no feature level is needed.

| also weighed | why not |
| --- | --- |
| Count sort values towards the page's 8 MiB. | It would refuse searches that the limits allow, and that can be answered. |
| Send only the start of each value. | The entry could not order values that share that start. |

**Cost.** Such a search takes up to 23 rounds: 0.5 to 2.2 s in the tester's script, where it had ended the node. An entry runs one at a time for each collection.

A search with `group_by` or `vector` has no cursor, so it gets `too_large` past 8 MiB of sort values. That is a new limit, which is [FIND-19](FIND-19.md).

**Test.** `LongSortValuesTest`, seven of whose eight cases failed without the fix.
