# The independent check of 0.4.0

A model that had written none of the code checked the release against its manual. It used none of the project's checkers or clients, and changed no product code. Its scripts are Python, and are not in the repository. **The final check, of commit `c5034a12`, was not clean:** it found one lost write, and one script failed.

## Method

Each run starts real processes on one machine: three or five coordinators, two workers, and four nodes of 12 or 16 MiB, with a directory as the store. One feed keeps the nodes full. Every HTTP attempt is recorded with its reply.

- Three collections take rows, patches, conditions, revisions, positions, repeated keys and deletes by filter. Beside those, drafts are published, rollbacks made, and fields, synonyms, analyzers, copies and quotas changed. Readers filter, sort, facet and page, with and without pins.
- One collection is dropped and created over and over. Another's writes are given up and fenced.
- Backups are taken throughout, and the last is restored into a new cluster.
- One or two of 22 kinds of fault are applied at a time: kills, pauses, empty and old disks, cuts, delays, clock jumps, a failing store, failing frees, full disks and drains.

A model of the manual then replays the acknowledged changes by their numbers, and each answer must equal a scan at its `through`. Where the manual allows several outcomes, as for the moment at which a draft began, it keeps them all until an answer decides. It also checks that versions never go back, that no node's event log frees an open object or passes the budget, and promise 5's deadlines while the load goes on. Each of 20 doctored records was caught.

Fifty scripts try single races and corners. Among them are a delete by filter against a publish or rollback, and deleted rows' revisions through a publish that discards changes. Both of those held.

## Found before the final check

All were fixed, and their scripts pass at `c5034a12`.

| fault | found by |
| --- | --- |
| A delete by filter that had searched a dropped collection or draft was saved in the new one of that name. | a script |
| A pinned cursor went on serving a dropped collection's rows if the name was created again at once. | a script |
| A delete by filter in a draft missed the draft's own rows where the collection's later writes hid them. | a script |
| A row that was deleted plainly or by filter beside an empty draft lost its revision in the publish, so a late write brought it back. It took two fixes. | a script |
| A field that was added beside a following copy and a stream of patches could stop the publish for good. | a worker's log in a fault run |

The checker was wrong too. It merged states that a checkpoint could tell apart, and it required a following copy to delete a row that the collection's own delete by filter had spared. Its launcher let a paused node be hung up. These were mended before the final check, and nothing in it was changed afterwards.

## The final check

Four runs with new seeds had 23 minutes of faults under load. The machine was shared and overloaded, so times are not benchmarks.

| what | count |
| --- | --- |
| calls, and answers to searches | 163,646 and 63,372 |
| faults | 103 |
| saved writes, and deletes by filter | 29,912 and 1,958, of which 403 raced a publish or rollback |
| publishes, and rollbacks | 331, of which 92 discarded changes, and 182 |
| backups, and restores | 18 and 4. Two more backups found no coordinator during faults, and said so. |
| the longest time to the newest version, and to let the old ones go, after healing | 4.1 s |
| runs without a breach | 3 of 4 |
| scripts that passed | 49 of 50 |

**A publish lost an acknowledged write.** It needs no crash, and repeats every time in this order:

1. A draft copies the collection, does not follow, and has no rows of its own.
2. A row is written while a delete by filter is under way. It matches, but the collection keeps it.
3. A publish, still running or then refused, runs the filter again, which deletes the row in the draft.
4. The collection acknowledges and serves a write to that row with an `_if`.
5. The publish succeeds, and the row is gone.

The line was carried with its `_if`, because a copy with no writes of its own was taken to have its collection's rows, and running the filter again had made that untrue. Such a copy now deletes just the rows that the collection did (`TrailEditTest`). The replay of that collection stopped at the breach, so its later answers in that run were not compared with the model.

**Ready and settled did not mean that a copy was there.** A script deleted a collection's files from the store and wiped one of its two nodes. Status then said `settled`, with that node shown as down two seconds after it had connected, which was not explained. The node's `/readyz` answered 200 although its loads had failed. The script took both as leave to wipe the other node, about three seconds after the loss was first logged and before anything was put back. The rows were lost, and the collection was blocked by `object_lost`, with no wrong answer. The manual allows that loss, but a node is ready once its loads have stopped, whether or not they succeeded. The script had passed twice on earlier commits.

## Once more, after the fix

The author of the fix ran the same scripts and seeds, unchanged, on `0043ea1e`. 50 of the 50 scripts passed, and three of the four runs were clean. **Seed 102 reported two breaches of one kind.** A copy with another number of shards was searched just after it was made, and answered with only some of its rows: 14 in one case, where 76 more were due. The manual warns of this and says to pass `min_change`, but it is an answer from partial data, and is not mended. The replay of those two collections stopped there.

## Not covered

- Several machines, S3, TLS, tokens, cells, engines of your own, upgrades, the clients and the importer.
- A loss of power. A killed process keeps its unsynced writes.
- Memory measured from outside. Promise 2 and the budget rest on the nodes' own event logs and on the answers. The freeing of files in the store was not checked.
- Speed, and throughput under overload. A flood of 200 writers was never refused, so shedding was not tried.
- Ranking, typos and highlights. Vectors and a pipeline's seal have one script each, without faults. A pipeline's compactions and swaps have none.
- Whatever takes longer than a run: the expiry of keys, tokens, revisions and automatic checkpoints. No script fills the pins' disk quota.
- Large data. No collection passed a few tens of megabytes.
