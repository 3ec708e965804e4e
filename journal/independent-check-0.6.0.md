# The independent check of 0.6.0

The tester was a model that had written none of the code. It listed the promises, recorded what HTTP clients sent to real processes and got back, and judged the record with its own model of the manual. Its scripts are not in this repository. The machine was shared and overloaded, so rates were a few hundred writes a second at most, and no time here means much.

## What it found

- [CELL-25](bugs/CELL-25.md): a reply carried another cell's write token, and a fenced write later overwrote a newer one. A history showed only that a token had expired after 35 ms. Reading the code behind that gave a script that lost the write, and the same script passes since the fix. The tester could not make the token of a collection's *old* cell do so, after a restore or after a drop and a create: a name takes its old cell's revision along.
- [FIND-14](bugs/FIND-14.md): the manual did not say how `group_by` ranks a hybrid search.

## The promises

| promise | how it was judged |
| --- | --- |
| An answer is of one whole version. | Hits, rows, order, totals, groups, facets and stats must be the model's at the answer's `through`. |
| No client goes back. | No version is below one that was answered before the search began, or below its `min_version`. One version has one `through`. |
| A saved write stays, a refused or fenced one never takes effect, and a key saves once. | Calls were hung up on, sent twice, fenced and repeated until their outcome was known. |
| Patches, upserts, conditions, revisions and deletes by filter mean what the manual says. | The model carries out every line. |
| A publish keeps later writes, and a rollback gives its checkpoint's rows. | Drafts began empty or full, had their own writes, followed, and changed their shards. |
| A pin reads one version or gets 410. | Its pages, up to 10 s apart, must add up to the model's rows. |
| A sleeper always wakes, with every earlier write. | A search after a status of `asleep` must have them. Each collection must answer at the end. |
| A restore gives a state that existed, and a move loses nothing. | Restored copies were read whole. Histories went on across moves and restores from the archive. |
| A pipeline's compaction changes no row. | An outside pipeline compacted random pieces and shards throughout. |
| Memory stays within its budget. Once faults end, writes are served in two minutes and old data is freed in one more. | Status was polled, and each history ended by waiting for both, with 70 s allowed for freeing once it had settled. |

## What was tried

There were 14 histories of one to five minutes, each of 2 to 18 collections. Four had two cells, and in eight a node became 99% full. Searches mixed `scope`, `phrases`, `without`, `promote`, `group_by`, boosts, sorts and facets with words and vectors. Half the collections had int8 vectors.

| what | count |
| --- | --- |
| saved writes, and calls that were given up and fenced | 214,994 and 9,129 |
| answers judged whole | 75,773, of which 22,641 had a vector and 926 were pinned |
| publishes and rollbacks | 395 and 120 |
| a pipeline's compactions and swaps | 739 and 391 |
| sleeps seen, and wakes checked for their writes | 591 and 321 |
| collections restored as a copy, in place, and into another cell | 35, 26 and 12 |
| cells restored from their archives under load | 4 |
| other faults: kills, stops, pauses, cuts, delays, old and empty disks, store faults and clock jumps | 149 |

In two histories, nodes and workers came back with damaged caches. The last three, with 42,269 writes, 20,758 answers and 31 faults, ran on 7f2a9ef4 and 89d82daa. Those have the new choice of flushes, the quicker patches and the restore's fixes. A fifteenth, which the other counts leave out, ran on fe1b0e49: 11,678 writes, 7,454 answers and 6 faults, with no breach. Later commits were not checked.

Aimed scripts found nothing in these places:

- 8,075 plain writes to nodes that were full of tails, of which many waited for room or were hung up on, while leaders were stopped, killed and paused.
- Oddly spelt numbers, strings and arrays, as small and large writes, and after a compaction, a publish and a restart.
- Vectors at the bounds of a float, and a pin of a sleeper on nodes that were full of idle collections.
- The largest sleeper that fits, beside busy ones, a rebuild, a dead node and a drain. With its node just killed it woke after 20 s, which is how long a silent node's hold lasts.
- Keys, checkpoints and lost change numbers across three restores of one collection.
- The check of 0.5.0, whose writers share ids and save positions, in two runs.

## The judge

Each history had up to ten errors planted in its first 250 answers and their writes, such as a lost hit, a stale price, an older version and a refused write that was served. The judge caught 131 of 132. It once passed a record whose `_upsert` keys had been removed. That history had few upserts, so probably none had yet made a row that was read, but this was not traced.

The judge was changed once, for FIND-14, which had failed six answers of the first history. A grouped hybrid page in order of score is now checked only for its length and for distinct, matching groups. Another 2,333 answers were judged in part, since they had over 1,000 scored matches or a cosine on a bound. CELL-25's unknown outcome left the rest of one collection's history unjudged.

## What was not tried

- The rate of `prices`, tens of thousands of collections, or more than one machine.
- Own engines, S3, TLS, upgrades, quotas, lost objects, and drafts that change a field's type.
- The clients' own numbered keys. Only the pipeline used a client.
- Scores of words, boosts and fusion, and typos. A scored page was checked against the same search without paging, and only cosines against the model. Vector graphs were bypassed by asking for many candidates.
- Whether the right collection is put to sleep. Only the answers and the wakes were judged.
- How many flushes merged a tail into its collection. Small collections on full nodes should bring that about, but it was not counted.
- Whether a freed object was still being read, except as that would show in an answer.
