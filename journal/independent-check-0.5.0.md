# The independent checks of 0.5.0

Every tester was a model that had written none of the code that it tested. Each had the promises, the known bugs and a part of the product, and showed its finds on real processes, with a control. The machine was shared and overloaded throughout, so no time here means much.

## Of 0.4.0, while its known bugs were being fixed

| part | finds | what held |
| --- | --- | --- |
| recorded histories under faults | ROW-17 to 20, CALL-10 to 12 | 29,079 writes, 645 publishes, 144 rollbacks and 22,007 answers, under 64 faults |
| clients and connectors | CLI-14 to 18, CLIENT-9 to 12, ENGINE-5 to 7 | 10,481 writes and 21,082 searches by the three clients, over TLS, with two cells and a restore of each |
| the operator's tools | STORE-11 to 13, CELL-10, LOG-12 | about 11,600 calls across 8 restores, 4 of them on S3, 3 upgrades and 4 forced replacements |

## Of the fixes

| fixes | finds that a fix had caused | finds that a fix had missed | what held |
| --- | --- | --- | --- |
| the log | LOG-13, 14, 15, 16, 18 | LOG-17 | 2,523 writes to groups that were upgraded under cuts, kills and damage |
| conditions and memory | | ROW-21, ROW-22, and the rest of [MEM-1](bugs/MEM-1.md) | 45 publishes and 872 filters, against a model |
| calls, clients and commands | CALL-13, and three in [CLI-6](bugs/CLI-6.md) and [CLI-13](bugs/CLI-13.md) | | 74 variants of a CSV file read as in 0.4.0 |
| the store, backups and cells | GUARD-9, CELL-11 | STORE-14 to 16, GUARD-10 | 939 writes across an upgrade, a restore and a clash of names |
| patches, publishes and engines | ROW-23, ROW-25, and ROW-26 in part | ROW-24, ENGINE-8 | 15,166 writes, 133 publishes and 9,661 answers in two histories under faults |

**Every group of fixes was broken by its tester,** within half an hour, though each fix had a test that had failed without it. Most of what the fixes caused were the kinds of bug that they were curing: a thing kept without being charged, a guess from a name, work weighed by its stored size.

## Of `8e9991ad`, with every bug of rank 1 fixed

| part | finds | what held |
| --- | --- | --- |
| recorded histories under faults | ROW-27, ROW-28, MEM-16, GUARD-11 | 57,715 writes and 49,602 answers, with groups of one, three and five. 431 publishes and 139 rollbacks against an exact model. |
| clients and connectors | CALL-14, CALL-15, CLIENT-13 to 18, CLI-19 to 23, ENGINE-9 to 12 | 57,768 calls by the clients of both releases, under 52 faults. 373 histories of an own engine, and 200 of pipelines. |
| the operator's tools | CELL-12 to 15, LOG-19, LOG-21 to 23, STORE-17, MEM-15, SHOW-5 to 7 | Upgrades under load from all three releases, killed backups and restores on S3, and four kinds of full disk |

Earlier fixes had caused CALL-14, CLIENT-13, CLIENT-15 and CELL-14.

## Of the fixes after that

| fixes | finds that a fix had caused | finds that a fix had missed | what held |
| --- | --- | --- | --- |
| the store, cells and engines | STORE-18 | CELL-16, STORE-19, ENGINE-13, ENGINE-14 | Four scenarios, once each. The log's fixes were only read. |
| calls, drafts, memory and searches | ROW-31, ROW-32 | MEM-17 | 1,900 writes under faults, 684 drafts against a model, and about 1,850 queries across layouts |

## Of `8f19505e`, with those fixes too

| part | finds | what held |
| --- | --- | --- |
| recorded histories under faults | MEM-18, MEM-19, ROW-33, ROW-34 | 17,359 writes and 42,008 answers. About 340 publishes against a model. |
| clients and connectors | ENGINE-15 to 17, CLI-25, CLI-26 | 11,316 calls by the clients of both releases, and 9,915 answers of an own engine under 37 faults |
| the operator's tools | CELL-18, CELL-19, and STORE-24 as a lead | About 5,300 operations across upgrades, backups and restores of one and two cells |

Most of those histories were of a drill on 24 nodes in three zones, which were 86% to 97% full. No promise broke. Other work overloaded the machine, so the times are loose, and eleven nodes were restarted without `safe_to_stop`.

| fault | every copy was back, after the healing |
| --- | --- |
| the leader was killed | 24 s |
| four nodes were killed together, for 38 s | 21 s |
| a zone was cut off for 40 s | 4 s |
| all 30 processes were restarted in turn | 54 s |

## Of the fixes for those finds and the last leads

| fixes | finds that a fix had caused | finds that a fix had missed | what held |
| --- | --- | --- | --- |
| cells, checkpoints and the log | CELL-20, STORE-26, and LOG-29 by an earlier fix | LOG-28 | An upgrade of three cells, restores of the first, and `--force` twice |
| drafts, memory and calls | ROW-38 | CLI-27 | Over 165 publishes against a model under kills, and deletes from nodes that were 97% full |

No tester has seen the fixes for these six finds. These fixes were only read, or not reached: hedged searches, own engines, TypeScript's long numbers, scores of format 2, packing at a restore, moves for a publish, attendance, warnings of workers and marks, and followers' recovery from a fence.

## Of `0f1d76c0`, before the release

| part | finds | what held |
| --- | --- | --- |
| recorded histories under faults | MEM-20, MEM-21, MEM-23, ROW-42 | About 11,500 writes and 1.8 million compared rows, on nodes that were 87% to 96% full. 201 publishes and 135 rollbacks against a model, under faults. |
| clients and connectors | CALL-19, ROW-41, ENGINE-20 to 23, CLI-29 | 330 s of kills, pauses, cuts and a slow store, through all three clients and plain HTTP |
| the operator's tools | CLI-28, CLI-30 | Directories and backups of all three releases, stopped cleanly and killed, and a chain of upgrades: 864,000 lines, 124 publishes and 260 rollbacks against a model. Each release's clients went on working. |
| the fixes of checkpoints, lone coordinators and restores | STORE-28, which a fix had caused | The finders' scripts of CELL-18 to 20, STORE-26, LOG-28 and LOG-29. 23 kills of a lone coordinator. |

A soak of 30 minutes on `f0bb8237`, beside the whole test suite, passed its 26 guards. The coordinators' live heaps were 146 MiB in its first quarter and in its last.

Two more, GUARD-12 and MEM-22, came from tracing scripts that had failed once or in their set-up.

## Of the fixes for those

Each tester had about 25 minutes.

| fixes | finds that a fix had caused | finds that a fix had missed | what held |
| --- | --- | --- | --- |
| memory, tokens and the launcher | | MEM-24, MEM-25 | About 25 other shapes of patches, and 7,491 replies to a `monitor` token |
| fences, deletes by filter, engines and the importer | CLI-31 | | 1,311 confirmed writes behind abandoned calls, 12 publishes against a model, and 1,717 answers of an engine that refused files at random |
| checkpoints and cells | CELL-23 | | 487 publishes, 249 rollbacks and over 560 spills under faults, and then a restore. A trial of two cells with a wrong `--join` each way. |

No tester has seen the fixes for these four finds. These fixes were only read, or not reached: CALL-17, CELL-22, STORE-27, ROW-34, ROW-38, ROW-39, FIND-8, LOG-25, LOG-26, and MEM-9, 10, 15, 18 and 22.

## Leads

| lead | verdict |
| --- | --- |
| A blocked draft leaves `tidemark_cluster_blocked` at 0. | So it does, by reading, and no alert saw the draft. Fixed by `TidemarkDraftBlocked`, a ticket. The gauge, which pages, still counts collections only. |
| A key with a trailing space escapes its fence. | Fixed: CALL-10 |
| A 400 from a draft's layout check is not fenced. | Fixed: CALL-11 |
| A pin's marks file has no checksum. | Fixed: CALL-12 |
| Ctrl-C after a publish prints "Nothing was replaced". `--dry-run` checks only 10,000 rows of a pipe. | Fixed: CLI-18 |
| A restore that fails on a damaged backup has already shut the old cluster out of the store. | Fixed: it checks the backup first. `BackupTest.aDamagedBackupTakesNothingFromTheOldCluster` |
| If the other cell dies during a clash of names, `drop --cell` cannot end it, and that cell's backup may not restore. | Fixed: a restore ends a clash that the first cell has dropped out of, and otherwise names that cure. `RegistrarTest.aCellThatDiedInAClashIsRestoredOnceTheOtherHasDroppedTheName` |
| An object that was put back is deleted after one bad read. | Fixed: it takes four that agree, as for any object. `StoreContract.aRestoredObjectIsNotDeletedForWhatHappenedToItOnTheWay` |
| A store that is not mounted reads as having no replaced members. | Fixed: a place without the mark does not count. `EvictionTest` |
| Two restores at once both succeed. | Fixed: STORE-12 |
| A restored first cell forgets which cells were forgotten. | Fixed: CELL-10 |
| Members of a once-restored 0.2.0 cluster differ in their skipped epochs. | Fixed: LOG-12 |
| A history that 0.4.0 had already spread to a majority wins the comparison of digests. | Reproduced on real processes, and open: LOG-27 |
| Attendance entries have no fence. | Fixed: LOG-26 |
| A disk that `--force` gave up may return with another history. | Reproduced on real processes, where it lost ten writes of ten. Fixed: LOG-24 |
| Ratis syncs no directory after creating a log file. | Fixed with LOG-5. `OpeningTest.entriesAndNewNamesAreSyncedBeforeAnyIsConfirmed` |
| `raft-meta.conf` has no checksum. | Fixed by [opening a directory](opening-a-directory.md), which removes it unread at every start. |
| A roster of 0.4.0 may hold a wrong cluster number. | No loss. One bit was flipped before an upgrade. A group of three was held, and had all 3,001 rows once that member was emptied and given up. A lone coordinator served them all, its worker refused the store, no file was deleted, and status said what to do. |
| A follower whose disk fills during a snapshot seems not to exit. | Fixed: LOG-22 |
| A failover resends up to 350 MB of logged bytes. | True, and a cost in time alone. With the store out and 39 MiB logged for one node, three kills of the leader lost no row, and a new collection was served after 3.6 to 4.2 s. The large cell was not tried. |
| In one run of the model of every call, a node that had just been restarted ended with no word in its log. | Not reproduced. A node with 24 collections was killed and started 30 times on an overloaded machine, at times before it was ready, and never ended by itself. |
| A sick worker whose jobs others finish is not listed. | Fixed: SHOW-9 |
| `roster` and `member` have no checksum. | Fixed: LOG-20. `member` is only compared with the flags, so damage to it stops the member. |
| 0.4.0's Python client fails its writes for good on a slow store. | Fixed: CLIENT-13 |
| A cancelled write of the Java client skips its immediate fence. | Fixed: CLIENT-19 |
| A client whose only address passes to another cluster follows it there. | Fixed: CLIENT-20 |
| A lone field `price` takes another currency's column in a later file. | True, and now remarked on by name. A field has no currency to check: see [CLI-16](bugs/CLI-16.md). |
| After an engine's restart, closing a view whose file cannot be fetched may hold up all its frees. | Real by the code, and fixed with ENGINE-11. |
| `12 x 16` finds fewer rows after an upgrade. | Not reproduced. Of 1,182 searches 13 differed, all by the new plurals and typos. |
| A nearly full cluster does not settle after a restore. | Not reproduced in two runs, at 93% and 95%. |
| A conversion whose input is compacted away during its job counts as failed for good. | Fixed with [MEM-6](bugs/MEM-6.md). It was reproduced in the planner alone. |
| A graph of duplicate vectors returns the opposite ones. | Fixed: FIND-6 |
| Graph answers differ between kinds of CPU. | Fixed: FIND-7 |
| ROW-3's fix may change, at the upgrade, an uncompacted stale write that 0.4.0 wrongly served. | True by reading, and left so. The row goes back to what the manual promised, and nothing in the data says which release judged a write. The changelog says to compact first. |
| An `_if` on a field that a following copy dropped gets the publish a 409. | Not reproduced since ROW-1's fix. The model of every call now drops such fields, and allows no 409 for it. |
| A publish beside patches may never fit its 10 s. | Fixed, but for a worker with a small disk: ROW-30 |
| The older differential check had one mismatch, at seed 534. | Not reproduced, in one run of that seed for 12 s with drafts favoured and one without: 183 answers, none wrong. The first run's options and log were not found. |
| A pipeline supersedes a lost compaction and reuses one of its files, while the cleanup is late. | Not possible. Each file has a receipt for longer than it may be submitted, so that change gets 409 and discards nothing: `HistoryTest.aReplacementCannotReuseAFileOfTheLostChange`. |
| A forgotten draft's trail, and some tombstones, are never dropped. | True by reading, and left so. A trail is what lets its draft be published, and stops growing once it cannot be. A deleted row's revision goes only after later writes with revisions, and is charged to its node until then. |
| The mutant that never tells jobs of edits survives. | Fixed: `DraftJobsTest.jobsAreToldThatThereAreEdits` |
| A hang-up's fence is not sent again across a failover. | It was, but only for 10 s. Fixed: CALL-16 |
| A retry that gets 429 from the planner may leave a hung-up attempt to be saved under its token. | Fixed: CALL-17 |
| A pinned cursor may get a false 410 just after an election. | Only if its node was also out of reach. Fixed: CALL-18 |
| An opaque collection's settings pass through a `double`. | Fixed: ENGINE-18 |
| A merge on another node may fail if its parts pass 32 MiB. | Not reproduced. On two nodes, of which one's engine refused every merge, parts of 20, 36 and 44 MiB were merged through both. Parts of 60 MiB from one node got a retryable 429 for the room of large answers, before any merge. One message holds 128 MiB, which parts from many nodes could pass: that was not tried. |
| 64 indexes that lack room hold back that field's indexes that would shrink. | Fixed: 197 of 200 stayed outdated. Each index is now tried once, and those past the 64 that wait are discarded until their turn. `StuckRewritesTest` |
| Patches of rows that still wait behind next may be underestimated. | Fixed with [MEM-16](bugs/MEM-16.md). Their sizes counted, but not their outdated indexes. |
| 70 `moving` copies of one collection piled up and blocked it. | Not reproduced. In 3,000 seeds, 30 of them packed, the most was 16, and every run settled. Each move from a node adds one until the new copies are ready, and nothing else bounds them. Those of one node share their objects. |
| A silent entry holds up seals on full nodes for 20 s. | True by reading, and left so. Until its hold expires it may be searching what the seals need freed, so promise 2 requires the wait, and promise 5 allows it. |
| A compaction of 64 shards with loads of 20 to 90 s took 174 s. | Capacity, by arithmetic, and not run again. It was 2.5 times the node's free memory, so it needs three rounds of loads, each as long as its slowest. Promise 5 needs links that carry what waits. |
| Chaos excuses objects that are lent to pins for any length of time. | Fixed: a loan must end within a minute of the last page of an older version. `JudgeTest` |
| A full backup volume may fail `restore` after the old cluster has been evicted. | Fixed: STORE-22 |
| Deleting a gone cluster's claim leaves its mark, which limits the sweep in silence. | Fixed: STORE-23 |
| One collection of a 0.3.0 cluster that was restored on S3 matched no recorded moment. | The checker's fault, by its log and its source, and not run again. It forgot a draft whose publish had been refused, as that collection's had, and a moment without a draft could not match a collection that had one. `UpgradeTest.soItIsFromAnS3Server` now checks a backup of 0.3.0 there. |
| The model's seed 327, without `OPAQUE`, is undecided after five minutes. | Right when read by hand, up to the read at which the checker gives up: a fenced publish had no effect, and every read's rows follow from that. The checker was still trying orders in which it had one. |
| A fenced or evicted coordinator may still report ready. | Fixed: SHOW-10. One that only waits for another cell stays ready on purpose. |
| A store outage of over ten minutes. | No breach in two runs of 13 minutes, with three nodes, small and large writes, and the leader and a worker killed after 11. Of 14,328 searches meanwhile one timed out, and none counted too few rows. The busiest collection took over 520 small writes, and then got 503. New ones were served within 0.3 s of the store's return. Emptied nodes then had exactly the acknowledged rows. In the run that waited for it, 4,400 files of failed uploads were swept within 12 minutes. The outage was the fault hook's, on a directory store. |
| A coordinator once outlived `log_ends_below_snapshot.py`. | [The script's fault](changed-fault-tests.md#a-script-that-lost-track-of-a-process). At SIGTERM a coordinator ended within 1.3 s in each of six states, among them starting, held, and just sent a snapshot. |
| `OwedFences` holds calls back only after a fence has failed. | Reproduced on real processes, where it undid four writes of four. Fixed: CALL-19 |
| A fence that is owed to a forgotten cell may hold a collection's changes for good. | Not possible, by reading: see [CALL-16](bugs/CALL-16.md). |
| Java's `as` may cut 12.5 to an `int`. | Fixed: CLIENT-22 |
| `KeptInputs` has no bound on its mappings. | Fixed: ROW-39 |
| A steady stream of deletes by filter may keep a very large draft from being published. | Reproduced on real processes, and worse than was guessed. Fixed, but for a draft that takes over 10 s to read: ROW-40 |
| A mistyped `--join` to a trial copy may close the live first cell for good. | Reproduced on real processes, in both directions. Fixed: [CELL-21](bugs/CELL-21.md) |
| Each trial restore may add to live cells' lists of replaced clusters, for ever. | Reproduced in a test. Fixed: [CELL-22](bugs/CELL-22.md) |
| Claims and marks are read as one page of 1,000. | Fixed: [STORE-27](bugs/STORE-27.md) |
| One `whole_version` breach in chaos. | Not seen again in 22,007 answers. |

These came up in the last checks, and have not been tried:

- A collection's first automatic checkpoint is not held to the heap's allowance, so very many large collections might exhaust that.
- A live first cell that is only paused, while a cell is pointed at its trial copy, is closed, by reading. An old trial's cell might join the live cluster's successor.
- Spills against a hanging store, or after the upgrade, and a spilled file that is lost. Owed fences across cells.
- An upgrade within seconds of a `--force` by 0.4.0 put numbers 16 minutes ahead of the clock, and a restore in that time may be refused.
- A merge that waits behind a suspect load gets `overloaded`, and is not tried on another copy. Files that crash an own engine only when they are loaded again.

These were seen once, and not traced:

- After the coordinators had been out for 25 s under load, owed fences kept one collection from taking writes for 16 s.
- A node that was restarted without its engine was not ready after 50 s, and no problem was listed.
- A collection waited for memory for 20 s beside a draft that was stuck as in MEM-25. A draft beside a collection whose rows were all patched was blocked for 15 s or more.
- One match of a split compound had no highlight.
- While the store fails, a small publish beside a patch takes over 20 s, as in 0.4.0. A script that was to try that with a hanging store did not get through its first publishes in 190 s, nor in 70 s before STORE-28's fix.

## What 0.4.0 left stuck

The scripts of ROW-4, 6, 9, 10 and 13 were run on the released 0.4.0 until they had failed. Then every process was killed, and 0.5.0 was started on the same directories with the same heaps. Each collection settled, no process had exited by then, and a search with the newest change counted the rows that its writes call for. ROW-6 was run with a patch and with a draft. ROW-4 needed nodes of 512 MiB to stay stuck, and ROW-13 its closing compaction left out, since that cures it.
