# The independent check of 0.4.0

Two models that had written none of the code checked the release against its design and manual, one after the other. They used none of the project's checkers or clients, and changed no product code. Their scripts are Python, and are not in the repository.

**The final check, of commit `665a7c79`, found no wrong answer and no lost write. One of its 77 scripts failed:** a pinned cursor's last page cannot be fetched again after a second. That is [left open](#left-open).

## Method

Each fault run starts real processes on one machine: three or five coordinators, two workers, and four nodes of 12 or 16 MiB, with a directory as the store. Every HTTP attempt is recorded with its reply. One or two of 28 kinds of fault are applied at a time: kills, pauses, empty, old and damaged disks, cuts, delays, clock jumps, a failing store, failing frees, full disks, drains, and the loss of an engine or a cell.

| kind of run | load |
| --- | --- |
| mixed | Three collections take rows, patches, conditions, revisions, positions, repeated keys and deletes by filter. Beside those, drafts are published, rollbacks made, and fields, synonyms, analyzers, copies and quotas changed. Readers filter, sort, facet and page. One feed keeps the nodes full, and one collection is dropped and created over and over. |
| engine | One such collection, a ranked one, and an opaque one with seals, compactions, swaps, drafts and rollbacks. Its engine is the checker's own: it answers late, reads its files at every search, and logs every call. |
| cells | The mixed load, with two such collections, on two cells of three nodes. |
| drafts | One caller for each of six collections, with few ids and up to three drafts at once, so that the order of everything is known. |

In all of them, copies are searched as soon as they are made, calls are given up and fenced, and the last backup is restored into a new cluster.

A model of the manual replays the acknowledged changes by their numbers, and each answer must equal a scan at its `through`. Where the manual allows several outcomes, as for the moment at which a draft began, it keeps them all until an answer decides. Scripts try single races and corners.

## What was checked

| promise or rule | under faults | by scripts |
| --- | --- | --- |
| 1. An answer is one whole version | Rows, totals, facets, counts in status and in a publish's reply; drafts and copies; an engine's segments | Every type's filters, sorts and groups; lost and damaged files |
| 2. Nothing in use is freed | The nodes' event logs, and the engine's own log | Checkpoints and drafts through a hundred epochs of sweeps |
| 3. Versions never go back | Collections, drafts, restores | A restored cell, an upgrade |
| 4. What is saved stays | Every acknowledged write; backups and their checkpoints | A store outage, wiped disks, a replaced member, 0.3.0's data after a crash |
| 5. Two minutes, and one more | While the load goes on; then memory and the files last in use, after every drop | Full nodes, smaller budgets |
| One history | All that a publish carries over; a pipeline's compactions and swaps | Cuts of what is saved but not served; settings, positions, deleted rows' revisions |
| An answer depends on its version alone | One ranked answer for each version; `text` scores and nearest vectors, recomputed | A pinned ranking through new synonyms, analyzers and types |
| A reply is final, and status is true | Keys, tokens, fences, drops; `settled` | `/readyz`, `safe_to_stop`, keys in a busy backup, bad bodies, tokens' roles |
| Memory | The budget; why each pin ended | Pins through moves and failovers, and past their disk quota. A node with a budget of 200 MiB, rewritten under pins, reached a resident set of 453 MiB, against 500 allowed. |
| Overload sheds | Refusals are retryable | A flood of searches got right answers or refusals, and its neighbour was answered. |

## Found and fixed

Each has a script that passes at `665a7c79`, except the sixth, which has `SinceForkEditTest` and the model.

| fault | found by |
| --- | --- |
| A delete by filter that had searched a dropped collection or draft was saved in the new one of that name. | a script |
| A pinned cursor went on serving a dropped collection's rows if the name was created again at once. | a script |
| A delete by filter in a draft missed the draft's own rows where the collection's later writes hid them. | a script |
| A row that was deleted beside an empty draft lost its revision in the publish, so a late write brought it back. | a script |
| A field that was added beside a following copy and a stream of patches could stop the publish for good. | a worker's log in a fault run |
| **A publish lost an acknowledged write.** A delete by filter ran again in a copy and took a row that the collection had kept, so a later write with an `_if` was ignored there. | a fault run |
| **A copy answered with only some of its rows** while it was being filled. | a fault run |
| `/readyz` and `settled` were true while a copy was not loaded. | a script |
| **A node gave an outside engine a cached file without verifying it.** One changed bit gave a wrong answer. | the engine's log in a fault run |
| A drop that a node had repeated got 404, although it was known to have taken effect. | a fault run |
| A busy backup forgot the keys of its last writes. | its author; a script confirmed it |
| Patches that did not fit were reported as a stalled load, with the store as the suspect, and the state kept changing. They are now `blocked` by `memory`. | a script |

## The final check

The scripts' checksums were recorded first, and everything ran once, with new seeds: one run of each kind, with 14 minutes of faults in all. The machine was shared and overloaded, so times are not benchmarks. To save CPU, two of the runs and nearly all scripts used only the JVM's first compiler.

| what | count |
| --- | --- |
| calls, and answers to searches | 49,003 and 15,982, and 1,372 answers of copies |
| faults | 68, of 26 kinds. No drain came up, nor a kill of the coordinators alone. |
| saved writes, and deletes by filter | 6,140 and 765, of which 89 raced a publish or rollback |
| publishes, and rollbacks | 155, of which 40 discarded changes, and 32 |
| an engine's seals, compactions, swaps, publishes and rollbacks | 94, 34, 10, 8 and 2 |
| backups, and restores | 11 and 4 |
| the longest time to the newest version, and to let the old ones go, after healing | 19.6 s |
| runs without a breach | 4 of 4 |
| scripts that passed | 76 of 77, with 1,453 checks |
| doctored records that were caught | 36 of 36 |

These runs are short. On the commits just before, 24 more had 434 faults and 564,080 calls. They found the unverified file, the drop's 404 and the last page's 410.

## Left open

The manual states each of these, but the design promises more.

- **A pin ends 1 s after its last page,** even if that page's reply was lost. The retry gets 410, and the reader must start again, as happened once in a one-way cut. A pin also ends with its node. The design ends one only past the disk quota. It stays because finished pins would fill a node's 2,048 places.
- **Acknowledged patches can wait for good.** On nodes that were 88% full, 1,800 patches of the largest rows were saved and did not fit, and later writes waited behind them. The design allows `blocked` here. But the patched rows would have fitted once compacted, so it is an exception to promise 5. More memory cured it, as did deleting those rows, and nothing was lost.
- **Read in the manual, and not tried:** a cell that is cut off goes on acknowledging writes after it was replaced, and a restore's new numbers rest on a clock.

## Where the checker was wrong

It merged states that a checkpoint could tell apart, and required a following copy to delete a row that the collection had spared. It also took four things for breaches that both design and manual allow, and now passes just those:

- 409 for a publish, if a field was added while the draft was still being loaded.
- 409 for a pipeline's seal that was built before a publish or rollback.
- A publish with `discard_changes` that drops writes which the draft had shown. The manual was unclear, and was reworded.
- Errors in the log of a coordinator that refuses to start on a damaged disk.

All of these changes came before the final check.

## Not checked

- Several machines, S3, TLS, the clients, the importer and the console.
- A loss of power. A killed process keeps its unsynced writes.
- Speed: that promotion never waits for background work, and that a cell keeps nine tenths of its peak. A flood of 200 writers was never refused.
- Whether `query` ranks well, or corrects typos as described. Only its sameness was checked. No vector graph was large enough to be used.
- A pipeline's compactions and swaps for the built-in engine.
- The expiry of keys, tokens, revisions and automatic checkpoints, and a draft with 4,096 unmerged writes.
- Large data. No collection passed 200 MiB, and none under faults a few tens.
