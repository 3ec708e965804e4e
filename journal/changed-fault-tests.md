# Fault tests that changed after they were written

A fault test that is wrong may be replaced only by one as strict, and someone other than its author
checks the change. A model that wrote none of these changes did that here, from the history of `sim`,
`e2e` and the benchmark's chaos, drills, guards and workloads up to 05655da. Where it could, it ran
the earlier form against the code of that time.

## Changes that hid something

| change | verdict |
| --- | --- |
| "Compaction keeps up" was dropped for every drill (209230c). | It misfires on `churn`, whose waiting seals cannot be compacted. But it also **hid a fault**: gathers queued behind a slow compaction. The guard is back for every other drill (f96505f). The fix (df1cabb) holds in the simulator, but `slow-compaction` has not been shown to pass the guard on real processes; the one try here was starved of CPU. |
| Simulated workers on 8 GB nodes went from 200 MB/s to 1 GB/s (ae7af84). | **Hides a limit.** At the old speed 6 of 3,320 such seeds fail. Four had served and freed everything, and status was not yet `settled`. Two missed promise 5's two minutes, and finished unaided 9 and 21 s later. In the one traced, a waiting seal lost an index and was built again whole. The promise depends on the workers' speed, which docs/memory.md now says. The faster workers stay. |
| `churn` and `slow-compaction` got four times the memory: fill 0.2 to 0.05 (a53a200). | An easier test. At 0.2 the planner moves shards over the slowed link. One run of `churn` at 0.2 converged in 101 s, but missed the search p99 (63.5 ms, on a machine with a load over 50), so 0.05 stays. Two more, confined to four busy cores, missed the 120 s. `slow-compaction` at 0.2 is unproven. |
| The three-load churn test went from 280 s to 337 s, with three more minutes to settle (fb89ee6). | Looser than needed. It takes 289 s, because compactions get a share of the link, so it **misses the aim** of the loads' 270 s plus 10 s. It now allows 100 s a load, a minute to free and 180 s to compact (1264b47). Seals at 59 s in place of 60 s are harder: only they stall the timer mutant's first load. |
| `tidewell` stopped pinning cursors (a53a200). | The workload asks only for paging, but the change did hide cursors starving promotion of room. That was [fixed](cursors-and-room.md), and chaos, `soak` and the simulator still pin. Not rerun: `tidewell`'s figures say nothing of pinned cursors. |
| The slowed link takes turns of a packet, not 64 KB (a53a200). | The new link is the more lifelike, but the old one had found a real livelock, [fixed](loading.md) in the node. With the old link, one run of `churn` now passes every guard, in 108 s, so the change hides nothing there today. |

## Changes that hid nothing found

The first four were rerun with the earlier check beside the present one, on seeds 0 to 4,299. A case
rarer than that would not have shown.

| change | verdict |
| --- | --- |
| The barrier check excuses a holder that expired or restarted (2890777, 12efd1c), a slice closed before it was ready, and a void session (a6ae630). | Weaker, but within the design: such a search is refused, and the checks on answers and frees are unchanged. No seed used the excuses for expiry or restart. |
| A discarded change takes one off the count of abandoned nexts (12efd1c). | Right: a next may be replaced when an object is gone, and each discard uses up a change. No seed needed it. |
| The last search may take 10 s, not 1 s (ae7af84). | Weaker, though 10 s is a search's longest deadline. No seed needed over 1 s. |
| Healing restores, every 5 s, rows that no node has loaded (a6ae630). | Stricter, as it no longer restores indexes or compaction outputs. One seed needed a later round. Two restored rows that a node still had on disk, so recovery from a disk cache alone goes untested. |
| Healing keeps ending drains (2890777). | Stricter: it always ended them, and an extra wait of up to 120 s is gone. |
| The 95% wave fills to 88% and tops up (fb89ee6). | Stricter: it asserts the fill, and allows 180 s, not 600 s. |
| The simulated writer rebuilds after a conflict (fb89ee6). | It does what a worker does. |
| Mutants changed their edits and trials, and run only in CI (fb89ee6, fcc551c, 0e44f92). | Each must still fail, for a named reason. |
| `bad-store` hangs four times as many loads, of larger seals; `churn` leaves 200 of 96,000 rows out (a53a200). | Stricter, and the same. |
| "No search refused" ends with its drill (4ad034c). | The same, since the load ends there too. |
| Chaos writers are busier and less patient (142b2c4); the lost-object fault retries its first status call (ecf86a8). | Stricter, and the same. No chaos check or limit changed. |
| Coordinator and backup tests wait three minutes, not one (2ddd970). | Looser, but these only catch hangs, and three minutes is promise 5. |

## After 0.1.0

Another model that wrote none of them read every change to a test, guard, drill or workload from
23a9a9c to 3803f23. These verdicts come from reading, and no earlier form was rerun.

| change | verdict |
| --- | --- |
| The soak reads heaps after a forced collection (085a809, 1d58984, b0f2c2e). | As strict for nodes: a third are left alone, and all must keep to their allowance. **Weaker for coordinators and workers**, which were all collected every 20 s, so garbage that piles up there could not show. The earlier guard had failed on the coordinators, at 231 and then 485 MiB. It is back for every third of them (8218961). A soak from before that shows only that their live data is flat. |
| `TurnsTest`: past saturation a search waits under 1,200 ms, not 250 (17ca235). | **Looser, by design**: a queue now holds [a second of work](search-threads.md), and the excess is refused on arrival, not after a wait. Neighbours are held to the same. |
| `TurnsTest` lost its full queue and its cold node (17ca235). | The cold exemption is gone from the node too. The bound on all waiting searches was left untested, and has a test again, with that on refusals. |
| `SearchPoolTest` asserts that a flood has no room, not that it is refused (17ca235). | The same, as refusing has moved to `Turns`. The pool has no bound of its own now, and rests on that and on the entry's. |
| `InboxTest` fills a line of seals, not the whole inbox (3c3482d). | As strict: seals alone are refused, and taken again after a burst. It also checks that reports go first. |
| The overload drill floods from its own threads, and parses no reply (5b7c25c). | Stricter: two more floods, and every search must get a reply. The 50 ms stays. The flood's answers were never checked. |
| `PushBackTest` allows 850 segments, not 600 (883f447). | As strict: the limit went from 512 to 768, and the margin from 88 to 82. |
| `ZonesTest` cuts a zone off for 35 s, not 43, and orders rewrites meanwhile (fc0fb01). | Stricter. It is still past the 30 s after which copies are replaced. |
| `HeapLimitTest` counts collections, not the length of a rest (326e999). | As strict, for both rests. |
| `LargeSegmentTest` asks the graph for 10 candidates, not 20; `VectorIndexTest` has the new threshold (aba4dba). | Stricter: the same searches use the graph, and must have the same recall. |
| Chaos limits lost disks for each cell's group, and deals collections to cells (3ba8915, 535c3a5). | The same with one cell. With several, "the leader" is always the first cell's, so another's is hit only by chance. |
| The bench hashes ids without strings, and counts batches made late (3f959fb). | The same rows, lead and clock. Freshness had been charged for the generator's own delay, so figures from before are not comparable on large collections. |
| `kinds` scans the collection for one answer in 101, not 50 (baf3559). | A smaller share of more answers, as those of a minute's warm-up are checked too. Paging and import must still find every row. |
| The simulator, `GroceryTest`, `BatchesTest`, `RowParserTest`, `EntryTest` and the HTTP tests. | Added cases, moved helpers and new signatures. No check, scenario, seed or limit of the simulator changed. |

Two later changes were each read by a model that did not write them.

| change | verdict |
| --- | --- |
| Shared seals (3f5d3ac). | No checker changed. Chaos already let concurrent batches have one change number. |
| Chaos fills the emptiest cell first (4b55719). | As strict. It changes only which collection grows during the fill, and not the mark, faults, timing or rules. |

## After 0.2.0

A model that wrote none of them read these. Verdicts come from reading unless a run is named.

| change | verdict |
| --- | --- |
| Chaos loses no segment that is in the log (ce31b8b4). | As strict. Such a segment has no file, and if no other is found the run fails. |
| `UpTest` compacts before it takes the store away (14829915). | As strict: otherwise the node has nothing to read from the store. |
| The simulator does not expect a summary to be rewritten (ef30cdbe). | As strict for rows. But **no random run has a summary**, as their collections name no engine. With the built-in engine named for one trial, seeds 0 to 999, and 0 to 79 with drafts, passed. |
| `TurnsTest` and `ReplyMemoryTest` follow the shared limits (8cd95e78). | Looser: a count became a range, and two bounds lost their tests. Exact again (626eda64). |
| `DownloadTest` lost its hedge (86fe910d). | As strict: the hedge moved to the store, and its test to `HedgerTest`. |
| Small objects live on the heap (86fe910d). | The guard "nothing is mapped that was reported freed" is unchanged but **looser**. Nodes report small objects and marks that are not mapped, so a leaked mapping smaller than those passes. It cannot see a leak on the heap or in native memory. To be exact it needs nodes to report their mapped bytes. |
| Harnesses give up a wiped disk only when its member asks (141f2976). | Stricter than before it. Unlike 0.2.0, a wiped member among a restarted majority needs an operator, [by design](absent-members.md). |
| `S3FailureTest` allows up to 36 requests for a broken read, not one (8a7d28ee, dfb9bf61). | Looser by design, as reads now resume. The break must still not count as a loss. |
| `StoreContract` plants damage by a delete and a put (dfb9bf61). | As strict. Only `restore` relied on overwriting, and its delete now has a test (60c0a250). |
| `PausedLeaderTest` leaves one read in flight, not 200, for four rounds (bd6c68c1). | Stricter: [the 200 had hidden a mutant](reads-by-heartbeat.md). |
| The benchmark sizes small nodes by small segments (6b0db532). | It can give small runs more memory for the same stated fill, so check the measured fill before comparing with older runs. |

Each of these was read by a model that did not write it.

| change | verdict |
| --- | --- |
| The guard "nothing is mapped that was reported freed" counts the heap that nodes say their objects take (eab08fe5). | **Exact again** on a cluster that the benchmark starts, and it now sees a small object that is kept too. Against `--url` it is as before. |
| `S3FailureTest` counts one attempt by itself (eab08fe5). | **As strict again**: an attempt is exactly one request, and a read that keeps breaking asks for exactly six ranges. Only the hedges among them depend on timing. |
| `BackupTest` carries a version that the backup has, and expects 409 for a lost one (48327497). | It went with the feature, [which was taken out again](write-tokens.md#numbers-that-a-restore-lost). The test is as it was. |
| `DirectoryStoreTest` takes reads that are each damaged otherwise for a passing failure (4fa6918b). | As strict. `StoreContract` still requires bad stored bytes to count as corrupt. |
| The neighbouring cluster of `chaos` has fields of its own (09249b49). | The same checks. It could not write to the namesake of an opaque collection. |
| The Parquet demo pauses an engine briefly, and then for good (9f3f14dd). | Stricter: the first must survive, and the second must be replaced. |

The operator of `chaos` once never gave up an emptied disk, though its member asked. It reads the member's last line about its gate, and took "is listening" for one when that was logged later. It now passes over that line. No check changed.

## Writes that should lie in a paused process

`FrozenNodeTest` and `RecreatedCollectionTest` pause a process, send writes, and need some of them
to lie in it. One run waited three minutes for that in vain. The sending node had greeted the paused
one in the moment between the pause and the writes, had got no answer, and rightly sent every write
around it. A sleep of 700 ms after the pause made that happen every time. So the set-up was wrong,
and not the system. `Backlog.fill` now sends the same writes again until enough have arrived, which
the node's probe of once a second brings about. With the sleep left in, both classes passed. The
counts, the freezes and the checks are unchanged.

## Before 0.3.0

A model that wrote none of them read every change to an existing test, check or guard from d3496ff1
on that is not listed above. The verdicts come from reading, and no earlier form was rerun.

| change | verdict |
| --- | --- |
| `Backlog.fill` in `RecreatedCollectionTest` (da467f78). | As strict. A spare copy must still lie in the paused process, and each must be refused. |
| `Backlog.fill` in `FrozenNodeTest` (da467f78). | The same assertions. But copies of one row now count as several, and each round lengthens the freeze. After 8 s the copies are discarded and the test passes without a stamp, and nothing checks that the freeze was shorter. That gap is older than the change. |
| `HttpApiTest` compares `saved` with what it was before each bad request, not with 1 (da467f78). | **A little looser**: a bad request that is saved after its case has ended used to fail the next case, and now raises that case's baseline. It is read once now, and exact again (1d58405d). |
| `RestartUnderLoad` tries 24 seeds, not 12 (7b550cdd). | Stricter for the system, which must pass all 24 in `StrainsTest`. The mutant has twice the chances to be caught, and must fail for the same reason. |
| Seeds that end in 74 are packed clusters (a7818d78). | Stricter on the whole. Those seeds no longer name the runs that they did. |
| `LedgerTest` no longer asserts that a routine compaction leaves pins alone (a7818d78). | **Looser, by design**: such a compaction now ends pins, after 1 s on a tight node. No case of the test has that right. |
| `CompactionTest` wants the first six jobs for the collection that is far behind, not all (f5adaea2). | **Looser**: workers now have more slots than the test has jobs, so it checks the order of jobs and not who goes without. As strict again, with one slot (fb6c8a47). |
| The simulator's rows have patches and revisions (c7b533e4). | As strict without them: the same dice, and a row that is stored twice is still caught. With them the history and the engine share `Row.after`, so the runs check the planner and not what a patch means. |
| The benchmark sizes nodes by compacted segments (837c41f5, 53a351be). | Stricter: the same stated fill gives about a fifth less memory. |
| `BatchesTest` lost its cases for splitting a batch (3b792bc8). | The splitting is gone too. The order of lines is still checked. |
| The mutant that keeps hot copies may also fail as `LOCKED_OUT` (5ca00a77). | Slightly looser: two named symptoms of one cause count, not one. The system must still pass the same trial. |
| `ObjectChecksTest` takes 409 for a changed header that reads as another definition's (0a6894cb). | As strict: every changed byte is still refused, and each message has one code. |
| `LogRoomTest` gives a quiet collection 24,000 bytes, not 48,000, and its many collections 72 nodes (a4ae1cab). | **Looser, by design**: the room is smaller now. Its new bound has a test. |
| `BlockedDeleteTest` joined `DeadRowsTest` (5c4a4041), and runs share `repeatUntil` (8d135269). | The same steps, checks and dice. |
| The tests of a lost `min_version` went with that refusal (b933fdbf). | `BackupTest` is as before 48327497: a version that the restore lost must get a higher one. |
| The operator of `chaos` passes over the line "is listening" (b5acde44). | As strict: it still gives a disk up only when the member's last word on its gate asks for that. |

## A retry that the test sent too late

With `Backlog.fill`, `FrozenNodeTest` then failed once on a loaded machine with a row back at
revision 1. The catalog's log showed the twin saved in epoch 14, revision 2 in 34, and revision 1
again in 38. A token is good for ten epochs, so that retry had reached its node in epoch 28 or later.
A retry is promised to be the same change only for ten epochs, which ended with 24. The repeated
sends had taken it past that, and the forwarding node's hedge rightly saved it. The test now lets
forwarded writes end before it saves revision 2, but only when they were sent that late. Their copies
in the frozen node must be refused either way.

Another model read that log and the code, and agrees (a4dc0728). No node renews a token's epoch, only
forwarded rows were saved in 38, and revision 2, which follows the sends, was not saved before 33.
The test is as strict about the frozen node. But the wait lengthens the freeze, and nothing yet checks
that this stayed under the 8 s after which the copies are discarded.

## Setting the scene again

Sending the writes again was still wrong. A paused worker soon leaves the nodes' list, and is then
never probed, so one more run waited three minutes. The writes are now sent once. If they do not lie
in the paused process within 1.5 s, the test wakes everything and starts over with new rows, up to
twenty times. Only that set-up is repeated, before any check. The bound also keeps a freeze from
growing until the connections are given up, which would let the test pass without a stamp.

Another model read this (f80db470). It is as strict: no failed check is tried again, and rows are
distinct again. The freeze is shorter, though still not measured against the 8 s.

## An old disk that was an emptied one

Chaos seed 9 never recovered from its fifth round. A coordinator's disk had been emptied in the third,
and put aside as its next old disk before it had caught up. When it came back among a restarted
majority, the group asked for `replace-member --force`, as it is documented to. The harness's
operator only listened after an emptying. It now also listens when an old disk is one that was
emptied and had not caught up, and still acts only when asked. The first version listened for any
member that had ever been emptied, which a reviewer found looser. On a second reviewer's
advice, the mark is now the disk's own: the operator clears it once that disk has caught up, and
stops listening when the disk is swapped. A third found that stricter than before but for one case,
which was mended as they proposed. A swap during the operator's own call can still race with it.

Another model found that order of events in the run's logs (f80db470). The change is **slightly
looser**: a member that was once emptied, and wrongly asked for `--force` with a sound old disk,
would now be given it. Lost writes would still be caught.

## A write across a forced replacement

`CoordinatorGroupTest` wrote once straight after `replace-member --force`, and failed on a busy
machine. Forcing expires every write token. The election outlasted the write's first attempt, so the
second got `expired_token`, and the client said that the outcome was unknown, as the manual promises.
The test now allows that one error once, after which the same row must be saved and every row found.
It is **looser** by that error alone.

Another model read this (e0a892fc), and accepts it: only that message is let through, and a lost or
doubled row still fails the count.

## Before 0.4.0

A model that wrote none of them read every change from aac657e6 on to an existing fault test, check,
guard, drill, workload, mutant, seed or Spin model. Verdicts come from reading unless a run is named.

### Looser than the design needs, and mended

| change | verdict |
| --- | --- |
| A burst of deletes on a full node, and a write after a node is added, are offered again (bdffd1b4). | The retry is [by design](one-memory-rule.md). But they had a minute and 10 s to get in, and need 0.5 s and 1.0 s. Both now have 2 s (6e1945dd). |
| `MemoryTest` no longer clears a blocked seal by deleting its rows (bdffd1b4). | The earlier form fails, by design: such a delete has no room. A delete that was saved in time still clears the seal, and has a test again (6e1945dd). |
| `InboxTest` and `PlannerLoopTest` fill one collection's half of a line. | The limit for all collections together had lost its test, and has one again (6e1945dd). |
| The simulator's last searches pass over a draft that was discarded meanwhile (8f94c7e5). | They passed over any collection that had gone. Now only a draft (55249cbf). |
| Twelve kept seeds gave way to scripted tests (664f3022). | The seeds had stopped guarding their rules. Of twelve rules and constants that the reviewer took out, the scripts caught ten. Of the other two, one has since got a script and one was removed (088743c2). |

### Looser by design

| change | verdict |
| --- | --- |
| `MemoryTest` blocks a seal by shrinking its node, and no longer writes to a neighbour (bdffd1b4). | The earlier form fails: **a node that owes room to a saved seal refuses every collection's writes.** Their searches are still checked. |
| `AllocatorTest`: a seal that fits nowhere is refused, where it was saved and blocked. | It still must cost no copy. A saved seal can now lack room only after budgets shrink. In a trial of that, parts of second copies gave way, as the manual says. |
| Set-ups offer their first rows again after `no_room`, and so does `aFullNodeShedsShardsToTakeASeal`. | The 30 s of that test now include the retries. Random runs used to go on without rows that were refused, so they are fuller. |
| The mutant that keeps hot copies has a scripted trial (bdffd1b4). | It must still fail. But it **passes the earlier trial**, so the random runs with heat do not test eviction. |
| `barrier.pml` wants one copy of each shard to hold a route's view, not all. | Followers are [routed to on trust](leaders-that-matter.md). It now also asserts that no copy drops a view that a route names. |
| The barrier check excuses a slice that is loading again, for later routes (5f41b24b), and a simulated search asks the leader for entries. | Both are as on a real node. Seeds 0 to 2,999 pass without either. |
| An id may stand twice in one segment of a seal, as different writes. | A carried row keeps its steps: 44 of 100 seeds with patches failed the earlier form, all for that. A write that is stored twice is still caught. |
| A draft's current need not have been opened, and a rollback's stage has no rows to check. | The collection's own promotion is checked as before. |
| Cursors: `BarrierTest` lost the ending of pins, and `ReclamationTest` and `StalledReaderTest` want the version on the disk. | Stricter about memory, and no reader may lose a pin, where a tenth could. The dead reader's test passes without its new second of waiting. `NodeProcessTest` wants 410 after a restart, no longer after the last page. |
| `SealerTest` builds a write again after a conflict. `SummaryTest` wants no summary for new synonyms. `BackupTest` publishes with `discard_changes`. | Each follows a changed rule. |
| `churn` and `reshard` run on nodes that idle rows fill to 85%, and `swap` and `storefront` are topped up to that (24d8176d). | Stricter about room, with the same guards. But `swap` and `storefront` now get their last part of the fill from rows that nobody reads. |
| The barrier check counts a node as heard only by the real leader (d4f2e7e7), and a rollback's stage is not searched (ad02ddf6). | Right: the leader's silence is what ends a pin, and no user can name a stage. |
| The model of every call accepts more histories (db754249, 74997578, 5d9f8f1d): an abandoned publish that took effect, a read that overtook a copy's creation, and a copy that follows a delete by filter line for line. | Each is a right history. But it **allows a deleted row's revision to be carried over or not**, so only `RebuildTest` requires that. A history that it cannot decide fails (379dbb15). |

### As strict, or stricter

| change | verdict |
| --- | --- |
| `History` carries no writes for a publish that discards them (14c2fe04). | Stricter. It believes the record, but a publish that keeps changes must still owe none, and one that discards must now have kept none. Whether deleted rows' revisions are carried is left to `RebuildTest` and the model of every call. |
| `History` and chaos's `EditionCheck` owe every draft the collection's writes. | Stricter: only following drafts were owed them. |
| The history and barrier checks stop at a restore. | Only the new model runs restore. |
| `swap` caps its segments, at 64 KB and then 192 KB, in place of the removed `--span-bytes=0` (7714e8cd, 24d8176d). | The guard of 5,000 segments is unchanged, so a run with fewer fails. The segments are not the same as before, so its times are not comparable. |
| The answer checker passes over titles that lack the word (af9e84df). | As strict: a row that it wrongly passed over would fail a right answer. |
| `History` knows each seal that an opaque draft is carried (d4f2e7e7). The coordinator's `BackupTest` is busy for twenty rounds, not three (05486542). | As strict, and stricter. |
| `tidewell` warms up for 150 s, not 60. Resident memory counts ZGC's heap. | Its figures are warm ones now. The drills keep their 60 s. |
| Random runs no longer draw two removed settings. | **Every seed names another run**, so seeds that were kept for a rule no longer guard it. |
| `ZonesTest` slows the store while zones are learnt. | Stricter: searches now meet the moves. The earlier form passes too. |
| `PromotionTest` allows no wait for a lagging copy. Late calls are fenced. `OtherCellsTest` sends nothing for a caller who has hung up. | Stricter. |
| The other mutants, `LedgerTest`, `WriteLaneTest` and `SealTest` follow the code. `PlannerBenchmark` became `bench planner`. | Each mutant must fail for the same reason. The test of shared listings moved to `ListingsTest`. |

## A drop that its node repeated

The model on real processes failed a drop whose only request got 404. The leader was killed after it
had saved the drop, and the node asked the next one, which answered as to any repeat. The model
allowed that only if the client had repeated the call. It now also does if the reply itself says that
an earlier attempt dropped the collection. That is **looser** by this one reply. The collection must
still be gone. Another model read this (a6e29fad), and accepts it.

The independent check did not: a final refusal must mean that nothing took effect, and here the
catalog knew that it had. The repeat now gets 200, and the model is as strict as it was before.

## A pinned page while settled

A chaos run on a busy machine said that a collection was `settled` while a node held old segments.
The node had freed them 15 s before, and had loaded them again for a page of a pinned cursor, which
[status no longer counts](pins-on-disk.md). The check now passes over an object that had been freed,
was loaded again while a page of an older version of that collection was under way, and was freed in
the end. It is **looser** by those stays. They still count against the node's budget.

Another model read this (0d6b4aa1), and accepts it. The loan's length is not bounded, so a node that
freed it late would pass.

## Refusals that were counted in the wrong place

Two cases of `RecreatedCollectionTest` leave clients' writes in a paused node, and waited for the
workers to refuse as many. The node turns those back by itself. They passed because the workers
refused 80 other attempts, for stale tokens. One run waited for one more and timed out, most likely
because the planner's commands in the node's other socket passed for a write. Both cases now count
the HTTP port and the node's own refusals. That is **stricter**: the copies themselves must be refused.

Another model read this (1bef2cd7), and accepts it. The count only says when to look: the test still
fails for any row that reaches the new collection.

## A first load that later writes had overtaken

Seed 1755 waited for ever for its collection's first load, one batch of all 63 MB. Crashes had held
it up for 10 s, in which other writes saved 29 MB of the same ids. Three copies of both need 275 MB,
and the cluster had 268, so the refusal was right. The load's retry now leaves out the ids that have
been saved since. Rows and batch together then come to the fill that the seed drew, which is what
the run always asked for when nothing overtook its load.

Another model read this (b5e7bfb8), and accepts it: the earlier form asked for what cannot be done. It
is **slightly looser**. An id that was saved and then deleted is left out too, so the fill is reached
at most. And a load that was wrongly refused would shrink as other writes took its ids.

## The last changes before 0.4.0

A model that wrote none of them read these. Verdicts come from reading.

| change | verdict |
| --- | --- |
| The model drops those forms of an opaque draft that lack a compaction's files (3ef9d1f0), and tries an outline of a history first (1cd4ff9f). | As strict. Both only take orders away, so a mistake in them would fail a right history. |
| The model requires a deleted row's revision to outlive a publish (6fe7dab6). | Stricter. It is still optional for a row that was deleted before the draft began and that the draft has only part of the time, and for a deleted row at a delete by filter. |
| The model and `History` allow no answer from a partly filled copy (ba85ebde), and no 404 for a drop that its node repeated (d5ecc790). | Stricter. |
| `BackupTest` wants a key to count exactly if the backup has what its call did (5700b3fd). | Stricter. It covers settings too, and asks a restored catalog. |
| `HeatCopiesTest` and two set-ups use higher loads (1fbffbc9, ce495101). | They follow the new thresholds, and ask for the same copies. |
| `HeapLimitTest` went with its class (6e0a839c). | Nothing replaces it: **no test bounds a node's heap**, which only benchmarks measure. |
| `bench planner` counts each step of a chore as a turn, and no turn that found nothing to do (14c974f0). | The longest turn and a seal's wait mean what they did. **The percentiles of turns are not comparable** with earlier ones, since there are more and shorter turns. |
| A drop's key gets 409 once its name is in use again, and the model no longer lets a drop forget its own key (1130949c). | `CallRulesTest` follows the changed rule, and the model is stricter. |
| `ZonesTest` wants some copy to be moving when its searches begin, not some shard still placed in one zone (193b05c5). | As strict. It guards that searches meet a move, which this says directly. |
| The mutant that keeps second copies changes `MoveRules` (fac8cdcb). | It takes out the same rule, and must fail for the same reason. |
| `CompactionTest` lets 5 s pass before it expects writers to be pushed back (60f624cb). | **Looser, by design**: a new leader's first 5 s allow 256 waiting seals. The earlier steps now test that, and the checks after it are unchanged. |

## For 0.5.0

A model that wrote none of them read every changed or removed line of a test, model or checker from
b90dd04b to bacee3e6. Verdicts come from reading, and no earlier form was rerun.
The next paragraphs are their authors' notes on changes that [have since been read](#the-later-changes).

Later changes: `CoordinatorTlsTest` makes its store's directory, which `backup` no longer does, and `LargeCatalogTest` says which backup its catalog is from. `JobTest`'s shared store waits for the worker's mark. Their assertions are the same.

`LateWritesTest`'s lost reply is now that of the Java client, behind a proxy. Its own loop took a fresh token from any refusal, against step 3 of the manual, and so sent just what a caller sends that fills the new collection. `HttpServerTest` expects both of the keys that a caller's fence now names. `StoredFormatsTest` compares format 1's catalog with today's but for the revisions, which must be absent, since only today's drops leave a note there. The model now requires 409 for a used key with another body, of a rollback and of synonyms too, and its driver no longer repeats a rollback that gets that 409. `RecreatedCollectionTest` and `FrozenNodeTest` no longer try their set-up 20 times: the other worker or node is paused until the writes have arrived, so they cannot go round. A copy between two processes may still be called off before it meets the guard, so each class now also requires the refusal of copies that lie in a client's connection, which nothing calls off. With the checks of a token's subject and age taken out, a case of each class failed. `ClusterNameTest` and the clients' tests of a pinned read asserted what [CLIENT-20](bugs/CLIENT-20.md) and [CLIENT-17](bugs/CLIENT-17.md) have changed.

Of drafts: the test of [ROW-24](bugs/ROW-24.md) asked for the row, and its successor asks for a refusal. `LeftBy030Test` asked the catalog alone, and gave way to `StrandedWritesTest` and a case of `ExternalChangeTest` ([STORE-10](bugs/STORE-10.md)). `SinceForkEditTest`'s two cases of 0.4.0's drafts moved to `OlderDraftsTest`, where a draft that can be carried again is no longer refused. The model of every call draws other calls for each seed, since it has [more kinds](a-model-of-every-call.md#fields-and-nights). It now allows either reply to a repeated draft after a call that wrote nothing, as the manual does, and only 409 after a publish or rollback.

With the undoing of half of [ROW-29](bugs/ROW-29.md)'s fix: `RebuildTest`'s case of a blocked following copy is now expected to fail, and also checks the feed's position. The model of every call allows a 409 for such a copy's discarding publish. `MemoryTest.fillToTheBrim` can give its rows a revision.

With the fixes of memory:

- `MemoryTest.manyShardsOnSmallBudgetsCanFillThem` was an expected failure with 90 batches. The model engine cuts a large seal by shard, which made each batch seven times its rows, and the built-in engine halves it. As it stood, the test got to its 88th batch, which needed 7% of nodes that were 88% full. It was then given 90 batches of halved seals, and only 85 of the old kind, which hid that failure. The original 90 are back as `evenWithSealsThatAreCutByShard`, a slow test that is [expected to fail](bugs/MEM-7.md), and only in its last five batches.
- The planner's `Rig` and the simulator's `SimEngine` now give their segments row sizes, as the built-in engine does. Without them a segment counts as one of 0.4.0, at its worst. `WriteAdmissionTest` has a case of those. `FullRestoreTest` asserts the same as before, and now prints what is blocked.
- The keeper's `BarrierTest` expects one more report of waste, for a segment's first hidden row. `LedgerTest` lists the two new lines.

For CELL-8, STORE-6 and STORE-7:

- `GhostCellTest` first requires that a paused cell is not forgotten, and then forgets it with `--assume-stopped`. Its other assertions are the same.
- `RegistrarTest`'s helpers confirm that the old cell is stopped, as a leader does. Its test of CELL-8 now requires the refusal of both commands.
- `BackupTest`'s test of STORE-7 requires a refusal, and higher numbers once the clock is right, where it required higher numbers at once. A new one is expected to fail for two copies of a backup.
- `RegistrarTest`'s test of CELL-9 lets the cell report before the next name is asked for, and also checks the versions of a name that moves.
- `NodeProcessTest` expects two files for small objects, where it expected none.

Three earlier scripts replace a cell whose processes are all paused, which is now refused.

| script | needs `--assume-stopped` on |
| --- | --- |
| `cells.py forgotten` | its one `forget-cell` |
| `cells.py restored` | its one `restore` |
| `ghost_cell_via_live_node.py woken` | its one `restore`, in that mode only. `cut_off` must go without, since it tests that a running cell is fenced. |

That is as strict. The faults, waits and checks stay, and the option only lets the replacement go ahead, as it did before. The old cell must still find out by itself when it wakes. One thing differs: the first cell's request to fence waits in the paused coordinator's socket, and may close its fence too. So `cells.py` no longer shows that sleep alone does, which `CellFenceTest` checks. In `woken` that coordinator never wakes. `cells.py` does not check either command's exit code, so it should also require the refusal first, as `GhostCellTest` does.

For CELL-16, `RegistrarTest`'s expected failure could not see a fence, and gave way to `FirstCellTest`, which runs coordinators. The test of STORE-19 now also checks the message, and that the right store is then taken.

For FIND-2 and 5: `QueryModel` counts live rows as the engine now does, and `QueryAgainstModelTest` holds the engine to it under a summary too. That test and `PartsTest` run all of a query's rounds. The compaction test moved to `SameRowsSameMatchesTest` and names its total, and `KnownMissesTest` became `PlainMissesTest`. `FrozenAnalyzersTest` knows `english` by its new class, with the same fingerprints.

### Looser than needed

All three were then made strict again, with the edits that the reviewer gave.

| change | verdict |
| --- | --- |
| A deleted row's revision is forgotten after four days and two compactions, not two days and one (f0f10b84). | The second compaction is by design, as `LastRevision` explains. But the test **no longer requires that a low revision is taken after two days**, which the code still does. The new random test allows a revision to count for ever. |
| `EditsTest` wants a large patch built in more than one part, not in four (f0f10b84). | The count had to change, as parts are now weighed by their heap. But **a part for every row would pass**. By the weights there are two. `SmallHeapTest` bounds the heap. |
| The script that tears a lone coordinator's last entry watches the log from a child process. | The original died of SIGBUS when the log's file was shortened. Its rounds, load and checks are the same. But **an exception in the child is swallowed**, and that round then passes with an ordinary kill. |

### Looser or different, by design

| change | verdict |
| --- | --- |
| `PatchRoomTest` wants a patch of the largest rows refused, where it was saved and blocked (327f53cf). | Stricter: all 4,500 rows must then be patched in smaller batches, in two layouts. But **no test on real processes now frees a blocked patch by deleting its rows**, and one that 0.4.0 saved can still be [blocked](bugs/ROW-11.md). `UnbuiltPatchesTest` has the planner's part. |
| `QueryTest` wants too many facet values refused at the merge, not as they are counted (0bf286a4). | The limit is the same, and is now tested from both sides and over the wire. Nothing asserts that counting stops there, which the refusal used to ensure. |
| `ReplicatedLogTest` lost its damaged snapshot (ebfab2bc). | `OpeningTest` has both cases. A member whose log lacks the entries must refuse and change nothing. One whose log has them now starts, and must lose nothing. |
| `QueryModel` counts a query's ten rows before `ids` narrows them (ce011f52). | As strict. The model had [the engine's mistake](bugs/FIND-1.md). |
| `ReceiptsTest` refuses a collection at half of an epoch's room, and charges it by hand (d5b63a2f). | It follows the new shares, at their exact edge. `ReceiptSharesTest` goes through the catalog. |
| `ForwardedWriteTest`: a node that stops waiting fences its own request, not the whole key (d5b63a2f). | As strict. It must now do so for a client with a token too, and must fence before it answers that a call is a duplicate. |
| `SinceForkEditTest` wants a filter replayed, `ExportsTest` names columns for their currency, and `RebuildTest` gives a killed import's draft its new name. | Each follows a changed rule, and is as exact. A draft that a killed import of 0.4.0 left is no longer discarded, as the changelog says. |

### As strict, or stricter

| change | verdict |
| --- | --- |
| The model of every call gives deleted rows' revisions one outcome at a publish, where it allowed several (89aa14d2). | Stricter. It changed together with the system, and states the manual's rule. |
| The model lets a draft be made twice only if nothing was written between (d5b63a2f). | Stricter. `CheckerTest` dropped such a repeat from a history, and keeps both its assertions. |
| `History` lays a draft's earlier revisions before the carried writes (89aa14d2). | As strict. It takes that seal's number from the catalog, but still works out the rows itself. |
| `CallRulesTest`: settings make an older drop stale, and a fence has its own code (d5b63a2f). | Stricter. `ForwardedWriteTest` checks that a client is still told of a stale token. |
| The mutant without fences changes another line (d5b63a2f). | It takes out the same rule, and must fail for the same reason. |
| `OtherCellsTest` compares tokens without their request's number. The simulator's callers give one (d5b63a2f). | As strict: the number is new, and all else is compared as before. |
| `HeadroomTest` sends 2,750 patches, not 4,400 (327f53cf). | As strict. Its rows now count as 80 KB, not 50, so the estimate is the same 220 MB. |
| `WholeDaysTest` lists the most days allowed, and stores its old conditions as an earlier release did (97a82fd6). | Stricter, and the same. The engine's model now checks a condition when it judges it, since conditions are saved as written. |
| `churn` loses the workers' deliveries, and requires that its load was slow (3ae977cf). | Stricter: [a load of 90 s had taken 1.2 s](bugs/MEM-12.md). It has passed only at a small size. |
| `BackupTest` lets only a cluster that was restored from it replace a backup that names none. `StoredFormatsTest` leaves a restore's provenance out of its comparison (b666a6d5). | Stricter, and the same: provenance is new, and `BackupTest` tests it. |
| `OrdinaryFilesTest` lost the quote that joins lines (ddfa59db). | Stricter: `MisreadsTest` wants that file refused, and the same remark if its format is named. |
| Python's test of a fence waits until the paused node has stopped. | As strict. Its assertions are unchanged, and the write can no longer slip in before the pause. |
| `StoreClaimTest` leaves a claim of 0.4.0 on the empty mount point (2c6a02a2). `MisreadsTest` wants an ambiguous null refused (bacee3e6). | Stricter, both. |
| `CompactionTest` asks why the collection is blocked, not whether (bacee3e6). | Stricter: the cause must be memory. |
| `RegistrarTest`, `LossesTest`, `DelayedTokenSourceTest`, `JobTest` and the fixtures. | Added cases, moved helpers and new signatures. No test of access tokens and no Spin model changed. |

Each of these was read by another model, which did not write it.

| change | verdict |
| --- | --- |
| The script for [MEM-1](bugs/MEM-1.md) was replaced by one with words that grow less. | Accepted, since the original's remaining rows take 85.6 MiB on nodes of 64. Steep growth is now covered by `GrowingRewriteTest.meanwhileTheNodesCanBeEmptied`. |
| `CompactionTest` expects `blocked` for a pipeline's compaction that can never fit (e9d34980). | Accepted. |

### The later changes

A model that wrote none of them read the changes that the top of this section lists, and every other
changed or removed line of a test, model, checker or Spin file after 8e9991ad. Verdicts come from
reading, and nothing was run.

| looser | what no longer fails | the smallest edit that restores it |
| --- | --- | --- |
| `MemoryTest.manyShardsOnSmallBudgetsCanFillThem` has 85 batches of the old kind, not 90. The built-in engine does halve seals, so the new case is the more lifelike. | The original, which still stops at its 88th batch. Nothing asserts that this refusal is right. | **Restored:** all 90 are an expected failure again, since the cluster has the room. |
| `SwitchesTest`'s test of ROW-18 writes to the collection before the refusal. | Definitions that stay when no write came after them, which was the original case. | **Restored:** it runs with and without that write, and passes. |
| `Backlog` waits three minutes for writes to arrive, not 1.5 s. The retries are gone, and clients' copies must be refused, which is stricter. | A set-up of `FrozenNodeTest` so slow that connections are given up. Its hedged and forwarded copies then never meet the guard. | Fail after a few seconds. |
| `OwnEngineTest` takes each node's first answer only after a seal has settled. | A wrong sum while an engine loads a damaged file again. | Wait for the seal after taking the answers. |
| `SinceForkEditTest` lost its empty draft of 0.4.0 that follows and widens a field. | Such a draft that keeps what 0.4.0 misjudged. `OlderDraftsTest`'s empty drafts do neither. | **Restored** in `OlderDraftsTest`. The delete is carried again by the collection's type, and the case fails if the upgrade leaves on what 0.4.0 carried. |
| `StrandedWritesTest` has its write behind a publish. | The loss of one behind a rollback, as in `LeftBy030Test`. One rule serves both today. | **Restored:** that case is added, and passes. |
| `NodeProcessTest` waits for a large object's files too. | A large object that is served before it is on disk. | **Restored:** it waits only for small ones, and passes. |
| The model sends no delete by filter to a following draft in a seed with fields or nights. | That call's mistakes, in most seeds, and its wait for ever in a blocked draft. | Spare only drafts that changed a field or have seen a night. |
| `OldCopyTest` stands in for the script of [LOG-21](bugs/LOG-21.md), whose write now meets a coordinator that has stopped. To stop is right, and to refuse a second start is stricter. | A write that is acknowledged before the stop, and wrong rows or a repeated version after `accept-loss`. It compares only change numbers. | Write during each start, and search at the end. |

| looser, by design | verdict |
| --- | --- |
| ROW-24's test wants a refusal, not the row. | No row is lost, but **the publish that it asked for still fails**, and the manual now says so. |
| STORE-7's test wants a refusal, and higher numbers once the clock is right. | No number is used twice. The original assertion stays, as an expected failure, where no note is shared. |
| CELL-9's test lets the cell report twice after the directory has filled. | A name may now be refused until the next sweep. The check of versions is stricter. |
| The model lets a repeated draft get 200 after a call that wrote nothing. | It follows the reference of the API, and is stricter after a publish or rollback. |
| The model lets a revision expire, and a draft be blocked or refused for that or for a changed field. | Only in new kinds of history. It would also excuse a draft that stays blocked without following, and a refusal for a stale write to a row that was never deleted. |

| as strict, or stricter | verdict |
| --- | --- |
| The set-up of `CoordinatorTlsTest`, `LargeCatalogTest`, `JobTest` and `OpeningTest`. | As strict. No assertion changed, and `OpeningTest` leaves out only events that are not syncs. |
| The tests of LOG-15 and 18, ROW-12, 19 and 26, MEM-3, 4, 6, 8 and 9, STORE-6 and 15, CLI-9, GUARD-8, FIND-2 and FIND-5 are no longer expected to fail. | Each keeps its workload, limits and assertion, and several have more. |
| CELL-8's test, `GhostCellTest` and `RegistrarTest`'s helpers. | Stricter: both commands must be refused. The ghost's checks are the same. |
| CALL-9's lost reply is the Java client's. | Stricter: the old loop broke the manual's rule, and the caller must now be told that the outcome is unknown. |
| STORE-10's pipeline is tested at the worker. | As strict: its seal is saved, with the same rows and the wanted index. |
| The model's rules for keys, for what a publish must carry and for an unchanged copy. | Stricter. |
| `QueryModel`, `QueryAgainstModelTest`, `PartsTest` and `FrozenAnalyzersTest`. | As strict, and now under a summary too. The model changed together with the engine, so `SameRowsSameMatchesTest` is the independent check. |
| `memory.pml`. | Stricter: its plain run is the old model, and it has a second run and three more rules. |
| `RecreatedCollectionTest`, and `OwnEngineTest`'s engine that hangs. | Stricter: held copies must be refused, and the other engine must answer. |
| `BarrierTest`, `LedgerTest`, `HttpServerTest`, `ClusterNameTest`, `SecurityTest`, `StoredFormatsTest` and the clients' pinned reads. | Each follows a changed rule, and is as exact. |
| The script of [LOG-23](bugs/LOG-23.md) damages another byte, or takes another cluster's roster. | As strict: its checks are the same, and the second is the original trigger. |
| `S3Test`, `UpgradeTest`, `OldDiskTest`, `DirectoryStoreTest`, `StoreClaimTest` and the fixtures. | Added cases, and new signatures. |

These promises of the manual are weaker than they were:

| page | now |
| --- | --- |
| [Drafts](../docs/drafts.md) | A publish gets 409 for a write that may have met an expired revision, which also blocks a following draft, and after 100,000 deletes by filter. |
| [Failures](../docs/failures.md), [coordinators](../docs/coordinators.md) | A lone coordinator refuses a damaged directory, or one that a node shows to be old. It was to refuse whenever it had lost a saved change. |
| [Memory](../docs/memory.md) | Deletes with a revision or condition stop at 97%, not 98%. Deletes go on only as fast as compaction, in small batches, and cannot help a node over 98%. Splits can fill a very small node, and may cost second copies. |
| [Search](../docs/search.md) | Answers may depend on segments while an analyzer changes, and scores in format 2. A write can change another row's score. `toothpaste` finds `tooth paste` only under 10 rows, and two typos spare the first letter. |
| [The HTTP interface](../docs/api.md) | Not every reply names its cluster. A token can expire early, and a fenced key gets 409 without one. After a drop, a key is new only for writes, publishes and rollbacks. |
| [Clients](../docs/clients.md) | A client moves only to a cluster that was restored from its own. |
| [Cells](../docs/cells.md), [backup](../docs/backup.md), [storage](../docs/storage.md) | A silent cell or cluster is replaced only with `--assume-stopped`. The other cells must join a restored first cell before the old one starts. A lone coordinator needs the store to restart. |
| [Performance](../docs/performance.md) | A `query` that loosens takes up to four times the CPU. |

The same model read the edits that answered its verdicts, and the last changes.

| change | verdict |
| --- | --- |
| The restored cases of `MemoryTest`, `SwitchesTest`, `OlderDraftsTest`, `StrandedWritesTest` and `NodeProcessTest`, and the order of `OwnEngineTest`'s wait. | As strict as the originals. |
| `OldCopyTest` checks rows and version after `accept-loss`. | Looser than the script by a write that is acknowledged before the stop. **Restored** [below](#an-old-copy-of-a-directory). |
| `GhostCellTest` and three scripts replace a paused cell with `--assume-stopped`. | **Slightly looser**, which corrects the verdict above. The request to fence waits in the ghost's socket, so only `CellFenceTest` shows that sleep alone closes its fence. Cutting that link first has **restored** the test, but not the scripts. |
| `RebuildTest`'s blocked following copy is expected to fail, and the model allows its discarding publish a 409. | Looser, as half of ROW-29's fix was undone. **Restored** with its second fix. The model is stricter in allowing no skipped write. |
| `FloodTest`'s large pages are no longer expected to fail. | The test is the same, on one node. But on two, [the manual](../docs/performance.md) has 654 and 720 MiB against 650 after the fix, so **it does not show that MEM-9 is gone**. It was an expected failure again, until the second fix. |
| CELL-16's test gave way to `FirstCellTest`. STORE-19's checks the message. `FullRestoreTest` has more cases. | Stricter. What was left of CELL-16 has since been [fixed](bugs/CELL-17.md). |

More promises became weaker. A blocked following copy cannot be published even with
`--discard-changes`, and a draft also ends at 32 MiB of waiting small writes. A deleted row's revision
is said to take memory for four days, not one. A restart of a majority needs absent members too, and a
pin can end with a restart of its copies. The README no longer says that no client sees data go
backwards after a restore or an accepted loss, or that a whole replacement rolls through full nodes.

Of cells and checkpoints, as their author saw them. These and all later changes were [read since](#the-last-changes-for-050).

| change | why |
| --- | --- |
| `GhostCellTest` cuts the ghost off from the first cell's requests to fence. | It is as strict as it first was: with sleep not closing the fence, its search gets 200. |
| `FirstCellTest` tells cells through their logs, and a cell fences a first cell that it leaves for a stranger. | The warning in memory is gone. A replaced first cell must now never open, and close for good. |
| `BackupTest`'s restores beside a running cluster, or of a first cell, let the other clusters answer. | Silence now refuses them, which has cases of its own. Those take the place of the warning's test. |
| `HistoryTest` and `SwitchesTest` no longer require the oldest automatic checkpoint to go. | They asserted [STORE-20](bugs/STORE-20.md), and now assert that it stays. |

`UpTest`'s case without a store changed too. A group that has restarted now waits for its store's mark, so the node was given nothing to load. The test takes away the collection's files and keeps its assertion, and a second case takes away the whole store and requires the coordinator's message.

### Writes that lie in a paused process, again

`RecreatedCollectionTest` once waited three minutes for 43 refusals, and had 42. The guess was that a copy had been called off. But it had counted lines of `/proc/net/tcp`, and a table that grows while it is read lists its last sockets again: beside a loop that opened connections, all of 15 reads had repeats, 2,894 lines of 80,950. Sockets are now counted by their addresses. These verdicts are the author's.

| change | why | verdict |
| --- | --- | --- |
| A trial that catches no write starts over, ten times at most. A failed assertion never does. | A worker is dropped after 1.5 s of silence. One run took longer than that to send, and waited in vain. | As strict. |
| Copies between processes are counted before their seals are made. | The planner's commands could pass for more. | Looser by any copy that arrives after the count. All must still have been read before the check. |
| `FrozenNodeTest` freezes the forwarding node too, and a freeze counts only if a hedged write and a forwarded one were refused for their age. | It could pass after its connections had been given up. | Stricter. |
| Its twins are saved after the copies are sent, and a late retry that a slow machine sends too late must have expired. | With twins first, 2 of 15 runs at a load of 200 had a forwarded row back at revision 1, most likely for the reason [above](#a-retry-that-the-test-sent-too-late). | As strict: keys are still gone at the waking. |

Each class then passed 15 times at a load of over 100. With the checks of a token's age and subject and of a hang-up taken out, both freezes failed, and so did the cases of a forwarded copy, a waiting proxy and commands. The two cases of abandoned attempts failed only once the node also no longer fenced at a hang-up. The cases of a paused worker and a late retry passed: a call-off and a receipt stop those copies first.

`MisreadsTest` required that `--ignore revision` leave `_revision` in force in a file with no other such column. That is [refused now](bugs/CLI-25.md), so its file has both columns.

With the fixes of ROW-29, ROW-30 and ROW-36, the model of every call sends deletes by filter to every draft again, and allows them a 409 only in one that may be blocked. It allows a blocked copy no hole, and its discarding publish no 409. `RebuildTest.aBlockedCopyIsNotPublishedWithAHoleInItsFeed` asked for a 409 from that publish, and now asks for the exact rows and positions. The simulator's worker keeps a publish's objects as the real one does, so `SwitchesTest`'s slow jobs are slow only for what it has yet to fetch.

### Of memory

These verdicts are the author's.

| change | why |
| --- | --- |
| The simulator's first load stays whole, but for as many rows that later writes have saved as cannot be held twice at 83.5% of memory. Rows that were deleted again go back in, unless the run has revisions. | Stricter. It restores what [seed 1755](#a-first-load-that-later-writes-had-overtaken) had loosened, and 3,000 seeds pass. |
| `CompactionTest` asks just as a new leader's 5 s end, and a new case requires the refusal at 256 seals within them. | Stricter. The original cannot come back, since a take-over is meant to refuse no busy collection. |
| A loan to a pinned page must end within a minute, in chaos. | Stricter. |
| `PatchBeforeRebuildTest.itIsServed` expects the new analyzer to be refused until the patch is served, and its indexes are half of each segment, not one byte. | **Looser**: an index that grows more than tenfold still blocks its patch, which [MEM-16](bugs/MEM-16.md) keeps open. The other case has the old fixture. |
| The simulator's writer offers refused deletes again if their rows exist, and its engine leaves a plain delete plain. | Both follow the product ([MEM-3](bugs/MEM-3.md), [MEM-17](bugs/MEM-17.md)). The tests that they mend are unchanged, but that MEM-17's must also settle. |
| `FloodTest`'s pinned readers are gone. | They never failed. See [MEM-10](bugs/MEM-10.md). |

### An old copy of a directory

`OldCopyTest` now sends writes throughout each start of an old copy, and requires that none is acknowledged. Its expected failure became a passing case, and a narrower one took its place.

### The last changes for 0.5.0

A model that wrote none of them read every change to an existing test, harness, guard, model or
simulator from 8f19505e to aa13e52b, and the earlier ones to `UpTest`, `FullRestoreTest` and MEM-7's
cases. Verdicts come from reading, and nothing was run. The first table lists what is **still looser**.

| looser | what no longer fails | the smallest edit that restores it |
| --- | --- | --- |
| `FloodTest`'s pinned readers were deleted together with their `@KnownBug`. | An unanswered page on a full node beside a compaction. `QueryRouterTest` has only the number of cursors. | **Restored** without the annotation. |
| `FloodTest`'s large pages have two nodes, not one. That adds hedging, under the same limit. | One node that takes the whole flood by itself. | **Restored:** it runs with one node and with two. |
| `PatchBeforeRebuildTest.itIsServed` lost its `@KnownBug` by getting another fixture. | The original, with an index of one byte, which still blocks. `UnbuiltPatchesTest` has only 0.4.0's patch. | **Restored:** the original is an expected failure of MEM-16 again. |
| `SwitchesTest`'s test of ROW-30 is the same, but only its first jobs are still slow. | A stream of patches beside a worker whose disk cannot keep the rows. [That publish still never ends](bugs/ROW-30.md). | Add a case whose worker keeps nothing, as an expected failure. **Done.** |
| `FrozenNodeTest` ignores what `awaitRelayedWrites` returns, and takes any refusal for age as proof. | A trial in which no copy was passed on, since writes that the frozen node had yet to read are refused too. Half of the hedged writes used to have to arrive. | **Restored:** a trial counts only if the paused process gained that many. It passed six runs in a row at a load of about 80, in which 4 of 16 trials started over. |
| Its twins are saved after the copies, so those are 20 epochs old at the waking, not about 15. | A hedged or forwarded retry whose stamp is made up to ten epochs too young. | Run `aRetryThatIsSentLongAfterItsTwinWasSaved` through `relayAndFreeze` too. Not done. |
| `RecreatedCollectionTest` counts copies as soon as one has arrived. | A later copy that is still between two processes at the check. | **Restored:** it counts until two reads agree, before the detour wakes. It passed six runs in a row. |
| `OldCopyTest` starts the copy only once where a node is the only witness. | A second start, or wrong numbers after `accept-loss`, on a node's evidence. | End that case as the first two end, without their writes. **Restored** since. |
| The model allows a delete by filter a 409 in every draft that `mayBeStuck`. | That refusal in a draft that does not follow, and whose publish nobody has tried. | **Restored:** only if the draft follows, or a publish may have been tried. `ModelOnProcessesTest` passed six runs in a row. |
| `FirstCellTest.assertNeverOpensAndRetires` reads the fence twice, and notes only the first. | A brief opening that the second read sees. | Done: it is read once. |

| as strict, or stricter | verdict |
| --- | --- |
| The tests of CELL-17, FIND-8, ROW-29, MEM-3, 4, 15 and 17 are no longer expected to fail. | Each keeps its workload and assertion, and MEM-17's must also settle. The simulator's writer and engine changed with the product, which has `RevisedDeletesTest` and `RewriteSizeTest`. |
| Nor are those of CELL-8 and LOG-21. | Stricter: the restore must be refused in two ways, and no write may be acknowledged during a start. A narrower expected failure is left of each, as of MEM-4 and MEM-17. |
| MEM-7's cases. | Stricter: the original 90 batches are kept, and may fail only in the last five. |
| `UpTest` takes away one collection's files, and then the whole store. | As strict: the node's message is still required, and the coordinator's too. |
| `FullRestoreTest`. | Stricter: no shape was dropped. It asks only that nothing is blocked, and not that the cluster settles. |
| `GhostCellTest`, and the rest of `FirstCellTest` and `BackupTest`. | Stricter. Only its sleep can close the ghost's fence. |
| `HistoryTest`, `SwitchesTest`'s checkpoints, `MisreadsTest` and `RebuildTest`'s blocked copy. | Each follows a changed rule, and is as exact. |
| The model's following copies, and its deletes by filter in drafts that follow. | Stricter: no hole, and no 409 for a publish that discards. `History` takes from the catalog where a copy stopped following, so the model is the independent check. |
| The simulator's first load, `CompactionTest`'s take-over, and chaos's loans and `left_behind`. | Stricter. The new fault draws no dice. |
| `Backlog`'s count of sockets, and its trials. | As strict: a failed assertion is never tried again. |
| `ForwardedWriteTest`, `WriteAdmissionTest`, `CellHistoriesTest`, `OwnEngineTest`, `UpgradeTest` and the fixtures. | Added cases, and new signatures. No Spin model changed. |

### Two scripts that hang every node's store

`lost_behind_slow_load.py` and `lost_seal_slow.py` hang the store on every query node, and then send
large writes, so that files can be lost before any is loaded. Since [STORE-15](bugs/STORE-15.md) such
a write is refused: no node can show that the worker's store is the cluster's. Taking it on the
worker's word would bring that loss back, so the rule stays, and the scripts failed in their set-up.

Their replacements add one drained node whose store works. It holds no copy and gets no request.
Nothing else differs.

| | 0.3.0, which has the bugs | now |
| --- | --- | --- |
| the lost file is reported, within 30 s | 61 s | under 1 s |
| the later write is served, within 8 s of its usual time | 30.1 s against 8.0 | 1.8 s against 2.2 |

A first replacement cut every read short in place of hanging it. That is another fault, and the lost
file was then reported after 35 s, which was a bug: [MEM-22](bugs/MEM-22.md).

### The changes after aa13e52b

A model that wrote none of them read every change to an existing test, harness, guard, model or
simulator from aa13e52b to 722fdbfa, and four replacements of scripts. Verdicts come from reading
unless a run is named.

| looser | what no longer fails | since then |
| --- | --- | --- |
| `AgainstModelTest`'s odd seeds keep deletes, as a collection with a draft does. Those are all the seeds with 3 or 70 shards. | A mistake of a collection without drafts that needs those shards. | **Restored** by the reviewer: odd seeds run both ways, and pass. |
| `OldCopyTest` runs only on Linux, since it reads `/proc` to see its coordinator stop. | Any of its cases on another system. | Nothing is lost in CI. |
| The two scripts above have a node whose store works. | A large write that is refused while no node reaches the store, which is by design. That node's link is also not slowed. | It does not help them pass. With its store hung, or slowed like the others, once the writes were saved, one run of each took under 1 s, and 1.0 s against 1.2. |

| as strict, or stricter | verdict |
| --- | --- |
| `OldCopyTest` waits for the stop before it copies, and starts the copy twice on a node's word. | Stricter. Each start has a new log, so the second must give the reason too. |
| `FloodTest`, `FirstCellTest` and `PatchBeforeRebuildTest.itIsServed`. | Restored as the last review asked. The pinned readers are the original, and must now pass. |
| `JobsTest`, `DraftJobsTest` and `SecurityTest` follow the mark before a job's words. | As strict, and `JobsTest` now requires the mark. |
| `SimWorker` can have a small disk. | The same: only a new expected failure sets it. |
| `MisreadsTest` takes a row whose id is `id` only with `--format csv`. | It follows [CLI-27](bugs/CLI-27.md), and still takes `ID`. |
| LOG-1's script with default settings lets the emptied member catch up, if the cut before its election left it behind. | As strict. The two stale members stay cut off, and the limits and checks are the same. On the old code its author's run found 2 of 22 rows, without needing the new step. |
| LOG-4's script kills its member after three kills that missed their moment. | As strict: the original then started a second process on the same directory. **Such a run passes without the fault**, which only its list of files shows. The case with a damaged byte is unchanged. |
| `FrozenNodeTest`, `RecreatedCollectionTest`, `Backlog`, and the model's 409 for a delete by filter. | Stricter, as the last review asked. A trial can only start over more often, and a failed assertion never does. |
| `GhostCellTest` also waits for a coordinator to say that it was forgotten. | Stricter. The search that only sleep can refuse comes before that wait. |
| `RefusedOpensTest`, `ProcessEngineTest`, `SuspectsTest` and `FirstCellTest` share their set-up with new cases. | As strict: the old cases keep their steps, limits and assertions. |
| The simulator's worker moves a checkpoint's logged rows to the store. | No check changed. But that job takes no time there, so **no simulated fault falls inside its upload**. |
| `FakeNode`, `FakeWorker`, `Shop`, `check-release` and the other tests. | Added cases, and hooks whose defaults change nothing. No Spin model changed. |

### A script that elects an emptied member

One of [LOG-1](bugs/LOG-1.md)'s scripts, `stale_entries_by_default.py`, failed in its set-up three
times in a row on a busy machine, and then passed unchanged. It is a race in the script.

With two of five members cut off, it empties a third, and cuts every link as soon as that one is
ready. It then lets the other two reach only that member, until it leads. But its return is also what
gives the group a majority again, so just then a new leader logs its first batch. In the run that we
traced, entry 20,058 reached one follower and not the emptied member, whose links were cut 40 ms
earlier. It needed both others' votes, and nobody may vote for a shorter log. The script never let a
leader send that entry. No meaning of *ready* can cover an entry that is written afterwards.

We repeated the set-up alone 14 times. The member won in all 13 in which its log was as long as any.
In the other it was one entry short and lost, and it won once the three had been joined again. So a
member that has caught up can lead.

The replacement joins those three again if the cut left the member behind. The deposed leader stays
cut off, and no check or limit differs. It finds 2 of 22 rows on 0.4.0, and all 22 now. In neither
run did the cut leave the member behind.

### A script that lost track of a process

`log_ends_below_snapshot.py` tries three times to kill a follower while its log ends below a new
snapshot. After three misses it left that member running, and started a second on the same directory.
The second exits, and the first was never sent a signal. It also answered the last check, which is why
the member was "ready after 0.0 s". The replacement kills it first, so that check is of a real start:
4.8 s. That run missed three times too, so it is the script's `damage` case and `OpeningTest` that show
[LOG-4](bugs/LOG-4.md) to be fixed.

### Two scripts that replace a paused cell

`cells.py forgotten` and `restored` pause a cell, replace it, and wake it. Since
[CELL-8](bugs/CELL-8.md) the replacement is refused, and they fail in their set-up. A model that did
not write that change ran each once as it is, and once with `--assume-stopped` added and nothing else.

| | as it is | with the option |
| --- | --- | --- |
| `forgotten` | `forget-cell` is refused: "not known to be stopped" | passes: the woken cell's search and write get 503 |
| `restored` | `restore` is refused in the same words | passes in the same way |

**The option is rightly needed.** A paused coordinator takes the connection and says nothing, as one
behind a partition may. That one would go on acknowledging writes, and the first cell cannot tell them apart.

**The copies are as strict** in their faults, waits and checks. A command that failed would still fail
them, at the next write. The request to fence now waits in the paused socket, and may close the fence too.
But the scripts look only 30 s after the waking, with the first cell up, so they never showed that sleep
alone closes it. `GhostCellTest` does, and also requires the refusal first.

## For 0.6.0

A model that wrote none of them read the changes since 69b66abe to the fault tests, the simulator, chaos, the drills and the guards, including those that came with the tail. It wrote the mends below itself, so those have had no second reader. The machine was heavily overloaded during its runs.

### Faults of the store that no longer reached a node

| test | verdict |
| --- | --- |
| `bad-store` | **It passed without its fault.** Even with peers hidden, the worker handed the "lost" seal to both copies: that step took 0.35 s, and nothing was put back. The drill now drops those deliveries, and a new guard requires that something was put back. The step takes 35 s, and all 17 guards pass. |
| `slow-compaction`; chaos's `store`, `lost_rows` and `lost_index` | **Weaker, though unchanged**, since a node can now load from a peer. They now set the knob `peer_loss`, which leaves a node the sources that it had in 0.5.0. `ChaosTest`'s run of those faults passes. `slow-compaction` was not run. |

### Weaker with the tail, and mended

| test | verdict |
| --- | --- |
| `LoggedSealsTest` became `TailOutageTest`. | As strict for entries. But small writes beside a draft are still seals in the log, and no test took those through lost disks, a backup and their bound. Both tests now run both ways. The gauge counts such a seal twice, since the draft's trail has it too. |
| `simulate --calls` | 95% of its writes went to tails, so no seal was shared and few writes lay in a paused worker. `--calls` sends all to workers again, and `--calls --tails` is the new run. That catches a mutant whose append ignores its key and token. |
| The simulator's `Convergence` | While any of a node's collections had a tail, it excused all of that node's lines and built parts, and a run could end so. It now waits for every flush, and then requires exactly the objects of current. The wait is the age at which a tail is flushed, plus a minute. It rose when that age went from one minute to ten, which hides nothing. At one minute it caught a mutant that never flushes a quiet tail. |
| The simulator's `NodeMemory` | Lines counted against the budget only in a report. They now count after each of the keeper's turns. The figure for lines is still the keeper's own, so a line that it forgot to charge would not show. |
| `FinalRepliesTest`'s refused write and its twin | The node now refuses a small bad write itself, so the paused worker got nothing. The test sends several that are just too large for a tail. |
| `OldDiskCheckTest` | Its served version always equalled its base's, so the old rule would have passed too. A new case has a longer tail on a base that the log knows. |

The new `LengthCheck` **gave false alarms**, in seeds 124, 157 and 238 of `--tails`. In 157, which was traced, a late command from the last term ended the check's record of a feed that the node rightly kept. It now keeps feeds by session and sequence.

### Two tests that outlive their guards

We took the token's revision and expiry out of `CallRules`. Both changed cases of `FrozenNodeTest` then failed with overwritten rows, and so did `RecreatedCollectionTest`'s copy in a paused node. So these are as strict.

`RecreatedCollectionTest.aSpareCopyInAPausedWorker` and the twin in `FinalRepliesTest` still passed, even without the fence before a refusal. They do so without the tail too. We believe that the node calls its spare copy off before the worker wakes, and did not trace that. Neither test is evidence for those rules.

### As strict, by reading

| change | verdict |
| --- | --- |
| The simulator's `History`, `CommandCheck` and `Client` | Entries get the checks of seals, and a served length may not go back. Only `--tails` appends, so the scripted scenarios, `--loaded` and `--packed` say nothing of tails. With appends forced on, 40 packed and 30 loaded seeds passed once. |
| `SharedSealsTest`, `TraceTest` | A draft keeps their writes on the old path, with the old checks. |
| `TracesTest`; the keeper's and barrier's tests; the tests of the wire, the log and formats | Only their set-up changed. `RecordCodecTest` reads a record of another shape, by design. |
| `DivergenceTest` | Stricter about serving: nobody may, where a majority did. Repair after an upgrade now takes an operator, by design. The other checks moved to another case. |
| `OldCopyTest`, `ForwardedWriteTest`, chaos's `Pipeline`; more event loops everywhere | Stricter. |
| `TenancyTest`, `JobTest`, `DeliveriesTest`, `S3FailureTest` | They check the same through other calls. |
| `soak`'s trends, the auditor, the search guard, the steps of `.ci/run` | Moved, with the same limits. |

The cases of `DiskCacheTest` and `KeptInputsTest`, and `DownloadTest`'s late file, went to the object cache's tests. They were not compared one by one.

### A hint that moved the dice

`GrowingRewriteTest.meanwhileTheNodesCanBeEmptied` began to fail at 020ccde2, while it loaded its rows and before any fault. That commit added a hint which simulated nodes ignore, but whose delay on the network was one more draw. Compaction then cut the same rows into 58 segments, whose overhead left the last batch 25,643 bytes short on a node of 16 MB. The simulator now drops the hint, so every scenario has the draws that it had in 0.5.0. The other order of events is still possible: how much a tiny node takes depends on how its segments happen to be cut.

A second model checked this. It found that dropping the hint hides no fault of safety, but amounts to a change of seed. So that order of events is now an expected failure, [MEM-26](bugs/MEM-26.md).

It also checked that the simulator's wait for a flush rose from 2 to 11 minutes with the age at which a tail is flushed. The slack is the same, but a flush that is due earlier could now stall for that long unnoticed. `DirectoryGenerationTest`'s store learned of the marker `ADD_ONLY`, with the same assertion.

### Two changes to chaos and `OldCopyTest`

Chaos reported a wrong sum for an own engine's collection of one shard. Its `Pipeline` had rewritten one row in two segments of one seal, which have no order, and the sum was off by just the difference between those two rows. Only a seal's first segment of a shard now rewrites a row.

`OldCopyTest`'s check of numbers counted as skipped in a run that met [LOG-32](bugs/LOG-32.md), until that was fixed. Nobody else has checked that.

### The changes after 73865367

A model that wrote none of them compared the existing fault tests, the simulator, chaos and the drills with their forms at 6f7814fb. Its verdicts are by reading, unless they name a run. It wrote the mends itself, so those have had no second reader.

#### Looser, and mended

| change | verdict |
| --- | --- |
| `LogRoomTest` asks `LogRoom.has`, and throws the refusal itself. `TailOutageTest` expects the tail's bound beside a draft. | Each is right alone. Together they left **no test that the planner refuses** a draft's lines at that bound. `AppendsTest` now has one, which fails without the refusal. |
| With edits, `AgainstModelTest` compares dead rows in place of the count of hidden ones. | Stricter about rows, but the count that steers compaction went unchecked. It may now exceed a fresh slice's only by the segment's deletes. Its seeds also run other histories, with flushes and upserts. |
| `ReceiptsTest` was rewritten for the new table. | Stricter about expiry and snapshots. It had lost the check that a key which was never put is not found, which is back. The refusal moved to `ReceiptSharesTest`. |
| `CallsRun` gives every other write a numbered key. | The checks are the same, and a new mutant needs these keys. But its 40 seeds sent half as many users' keys through the faults. `SeedsTest` now runs 80, which pass. |

#### Looser, and left

| change | verdict | what would make it as strict |
| --- | --- | --- |
| Chaos ends its visits before an audit. | The judge is the same. But an audit no longer meets other searches, so it cannot show that a healthy cluster wrongly refuses one under load. | Keep the visits, and let an audit repeat only a search that got `overloaded`. That still excuses one refusal. |
| `OldCopyTest` puts deleted files back before `accept-loss`, in the two cases of a refused copy. | **The test mends the store**, so it no longer shows that `accept-loss` is enough. It is not always, as docs/coordinators.md says. The first row is now in a segment, which is harder, and the test of LOG-32 must now pass. | Keep one case whose first row is a small write, and put nothing back. It would fail whenever a compaction comes between, so it needs an expected failure. |
| In `TraceTest`'s bulk seal, only the node with the copy loses the store. | The check of delivery is as strict. No node could read the store before, and that passed only while a stamp was fresh. The manual promises a retryable error there, which this test does not check. | Cut all nodes off in a second case, and require that the seal is served or gets a retryable error. |
| Beside a draft, `TailOutageTest` accepts a refusal from a third of the bound, in place of half. | It follows the design, in which a draft's copy counts too. But the upper limit stayed, so the test also passes if that copy is not counted. | Beside a draft, allow only half of the bound. Its author saw the refusal at 20.9 MB. |
| `CallRulesTest` lost the receipts of formats 1 and 3. | Their look-ups were deleted by design. A call that a release before 0.5.0 saved can be carried out again if it is retried across the upgrade. | Only the look-ups themselves. |

#### As strict, or stricter

| change | verdict |
| --- | --- |
| `Revised.byWorkers` uses a quota in place of a draft. | With the token's revision and expiry taken out of `CallRules`, `FrozenNodeTest`'s case fails with overwritten rows. `RecreatedCollectionTest`'s case was not run, and was [no evidence before](#two-tests-that-outlive-their-guards). |
| `ChaosTest` requires racing batches in place of shared changes. `SharedSealsTest` is `BurstsTest`. | No change is shared any more. `BurstsTest` requires that, though chaos's judge would still allow one. |
| `SealerTest`, the worker's `SealTest` and `JobTest`; `SimSealer` | They lost only shared and logged seals, which are gone. `SimSealer` now draws dice for small writes too, so seeds run other histories. |
| `SimDriver` and `SimRelay` append small writes, and `SimReads` reads a tail. | They do as a node does. Bulk writes still go to workers. |
| `SimNode` keeps and reuses a tail's parts. `NodeMemory` counts each as it is built. | An easier load on memory than building all again, but a real node's. The budget's check is the same. |
| `History` follows `FollowedTail`. `Script.served` reads the served version. | `History` counts the writes from its own record, and not from the planner's. Without a tail, the served version is the base. |
| `Convergence` takes `not_found` for a status. | That call only words a message. The run still waits, and any other error still fails it. |
| `DirectoryGenerationTest`, `SlowListingsTest`, `StoreClaimTest` | They expect the new notes and two stamps exactly, and a start must now do without listings. The mock of a full store answers without the note, as `TenancyTest` shows that the real one does. |
| `OldCopyTest` blocks notes in place of forging a tally. `UpTest` wipes n2 too. | The faults are now real, or sure to be met. |
| `PatchRoomTest`, `PatchedCopyTest`, `PatchWorkTest`, `SmallHeapTest`, `ObjectChecksTest` | Their patches name a text or have a revision, to stay on the path that they test. Sizes and limits are the same. |
| Test clusters' coordinators have 1 GiB. | `TailOutageTest`'s bound follows that heap, and is unchanged. |
| `CoordinatorGroupTest`, `ImportErasureTest`, `PinsTest`, `PartsTest`; `big`'s guards; upserts in the reference model | Stricter. Upserts give the seeds on real processes other histories. |

## The judge of `prices`

It called a query wrong if that loosened although ten rows had all its words. Since [FIND-13](bugs/FIND-13.md) a query also loosens when its filters leave none of those, and the judge now allows just that. One run had reported 2 wrong totals, whose details were lost. The same faults with 457,552 answers scanned gave 9, all of this kind. With the mended judge, the same seed and no faults, 407,399 scanned answers had none.

## A second reading, and the changes after 3095f2cb

A model that wrote none of them read these. It ran no mutant against them.

| change | verdict |
| --- | --- |
| The judge of `prices` | Right. It allows only what docs/search.md promises, and still calls a query wrong that loosens although ten rows have its words and one passes. No unit test has the new case. |
| The mend of `AppendsTest` | As strict. Every write below the bound must pass, and the next must get `LOG_FULL`. |
| The mend of `AgainstModelTest` | Exact without edits, as before. With edits it is a bound and no equality, so a count that is too high by a few deletes would pass. The dead rows themselves are compared exactly. |
| The mends of `ReceiptsTest` and `SeedsTest` | As strict. The absent keys fall in the two crowded buckets, which is harder than before. Twice the seeds make up for half the users' keys. |
| The mend of `TailOutageTest` | As strict. A draft's copy that went uncounted would pass half of the bound. |
| `ForcedGroupTest`'s expected failure became 20 passing seeds. | Stricter about what nodes serve. It applies the skip itself, so only `OldDiskTest` and `CoordinatorGroupTest` show that a restart orders one. The latter has the old check of numbers, though with its node running. |
| `InboxTest`'s long reports | As strict: as many are kept, and a seal must pass each. |
| `CellsTest` and `RegistrarTest`, now that a dropped name can move | They follow the design. A name in use is still refused, and versions must rise across the move. |
| The simulator's `History.skip`, `Convergence` and `SimSearch`, for collections that sleep | They follow the design. A sleeper needs no copies, but must wake with its newest write. Any collection may now skip the load of a rewrite, if a worker read it back. `Convergence` takes `asleep` from any collection's status, though one that is kept in memory must still have its copies and answer. |
| `MemoryTest`'s lost copy | Stricter. It is the same test, and must now pass. |
| `RestoreChecksTest`, `S3Test` | As strict. `UpgradeTest` still restores from a directory into a bucket. |

Of the four that were looser and left, three were tightened:

| test | now |
| --- | --- |
| Chaos's audit | Visits go on through it again, and no refusal is excused. They still pause in a run with a user's engine, which they can really overload. |
| `OldCopyTest` | A new case has its first row in the log, as in 0.5.0, and puts nothing back. No worker runs until the copy is made, so no compaction can come between. |
| `TraceTest` | `StoreOutageTest` cuts every node off from the store, and requires a bulk write to be served or to be retryable. |
| `CallRulesTest` | Unchanged. The look-ups that it tested are gone by design, and the changelog has the upgrade step. |

That reader also changed the tests in [Finding racy tests](finding-racy-tests.md), which [a third](#a-third-reading) checked. Three allow more than before, since each failed on behaviour that is right:

- `TraceTest`'s slow network lets the upload be longer, but now requires the delay itself to show.
- The console's new leader may call nodes down for a while if it answers over 1.5 s after the kill. The simulator's `HealthTest` has the exact check.
- The Python client waits 10 s for `over_quota`, not 2 s. Its timeout of 1 s now holds only for the write that must be given up.

The TypeScript client's test of fences also gives its call 1.5 s in place of 0.4 s, with the same checks.

## `TailMergeTest`, once writes wait in the planner

`writersWaitForSlowFlushesAndLeaveTheHeadroomAlone` looked for refusals as soon as its last write was sent. Those writes now [wait for up to 2 s](tails-after-a-burst.md) first. With the same load, it checks that some wait and that all end within 3 s, and then asserts as before.

## A third reading

A model that wrote none of these compared each with its earlier form. Verdicts are by reading, unless they name a run. It wrote the three mends itself, so those have had no second reader.

### Looser, and mended

| change | verdict |
| --- | --- |
| `TraceTest` wanted a quarter of the delay as `network`, in place of nine tenths (6699d449). | **Looser.** Its comment blamed a second attempt, but every frame gets the whole delay. By `Hops`, a link's first round trip is halved, and the test had not used both nodes' links before. A run of that form showed 507 ms. It now uses both, and wants nine tenths again. The upload may still be the longest stage. |
| The console's new leader may call nodes down if it answers 1.5 s after the kill (b9751f59). | **Looser**, since a slow election switched the check off. The 1.5 s now run from the last moment at which no follower had started a planner, which is the product's rule. |
| `GrowthWatch` allowed 16 more of everything (97534b57). | **Looser.** The reason was a log's size, but it also excused 16 leaked threads or files in each process. Files have no slack now. **Threads keep theirs**: in a run of ten minutes on a busy machine, a worker's four lows were 85, 80, 101 and 95, so the strict check would fail by chance. |

### Looser, and left

| change | verdict |
| --- | --- |
| `GrowthWatch` judges the archive with the coordinators, and not with the store (651c10d1). | Its growth goes unchecked in a run of under 30 minutes. It holds 20 minutes of keys, so the earlier check failed on what is right. In a longer run the bound is tighter. |
| The judge of `typing` lets a query match all English forms of a word (765dfc95). | The earlier judge was wrong even without real titles: for three seeds, about 100 of the 150,000 made-up words had forms that it did not know. The rows that must match are the same. It now shares the product's stemmer, so it cannot notice one that joins too much. |
| `CallRulesTest` lost the receipts of formats 1 and 3 (c3f0ed9e). | The product gave that promise up, as the changelog says. No other case changed. |

### As strict, or stricter

| change | verdict |
| --- | --- |
| Python's wait for `over_quota`, and its fenced write; TypeScript's fenced write (aafb228d) | The assertions are the same, and each call that must be given up still is. The deadlines only bounded a speed that nothing promises. |
| A leader in `archive.pml` may always begin a generation (dc0b9de3). | Stricter: more orders of events, with the same assertions. |
| `ArchiveFaultsTest` and `archive.pml` promise nothing of a stopped group's late write. | That was narrowed before their first commit, so there is no earlier form to compare. It agrees with the manual. The test drops such writes at a restart, so only the model shows that they harm no kept state. The test's checks have not changed since. |
| `SlowListingsTest`'s mock has a thread for each request (6699d449). | As strict. It still answers no listing. |
| MEM-7's mark is gone (6699d449). | Stricter. The same 90 batches must now all pass. |

`BackupTest.aStoreIsNotTakenFromAClusterThatMayRunThoughItsClaimIsGone` let `--assume-stopped` take the store from a cluster that answered. Since [STORE-35](bugs/STORE-35.md) it requires a refusal, and then the same eviction once that cluster is silent. The judge of `prices` allows for lost writes only under the new fault `wipe:coordinators`, as [the archive's entry](the-archive.md#the-drill) says.

## A fourth reading, of the changes after 8d31b004

A model that wrote none of these read each difference. It ran the earlier forms of `SleepTest` and `TailMergeTest` against the new code.

| change | verdict |
| --- | --- |
| `SleepTest.aLargeIdleCollectionSleepsBeforeSmallOnesThatWereSearchedAsOften` searches each collection twice, and not once (caf6269c). | **Narrower, and it was not listed.** The earlier form fails. Collections with one search now sleep oldest first, whatever their size, so a large one can outlast several small ones. That is meant, since by size a sweep displaced collections in use, and two new cases test the gain. It costs wakes, and no answer. |
| `TailMergeTest` waits 3 s before it looks for refusals (6026e293). | As strict. The earlier form fails, since writes now wait first. The load and the checks of the refusals are the same, and it now bounds the wait too. |
| `EvictionTest`'s running cluster looks in the store once before that fails (3ef69643). | **Narrower, and it was not listed.** A member that has never looked, or has slept, now answers nothing until the store or another member reassures it. That is the fix of [STORE-35](bugs/STORE-35.md), and two new cases require it. `CellFenceTest`'s fixture has no store for the same reason. |
| `BackupTest`, on `--assume-stopped` (3ef69643) | Stricter. It adds a refusal, and keeps the eviction. |
| The judge of `prices`, for `wipe:coordinators` (05bd5470) | As strict without that fault, since every exception depends on a base that only it sets. With it, a loss is bounded by the generator's own times, and later answers are judged exactly. |
| `ExportsTest` and `RowSourceTest` each changed a number in a line called Total (0a9e874a). | They follow [CLI-38](bugs/CLI-38.md): the earlier numbers were the column's sum. Each still tests a row that is no total. |
| The third reading's three mends (ee11baa5) | Each is stricter than what it replaced. |
| `InterruptedBuildsTest` became `InterruptedTransfersTest` (5a8c00b2). | Stricter. The upload's faults and checks are the same, and loads are added. |
| `CopyHistoryTest`, `InboxTest`, `LocalTailTest`, `PricesBenchTest` | As strict. The first keeps its three seeds, and adds three. |
| `bench big` has `--by-shard`, `--import-workers` and `--worker-slots`, and a second slow replacement. | On 32 cores the defaults are as before. The first two flags make the work easier, and so do streams that are 32 times slower, so a figure must say if it used them. |
| `CrampedTailsTest`'s new planner was split into two cases, after it had failed with 10 plain flushes where 9 were allowed (7f2a9ef4). | **Looser in one part, and it was not listed.** Nothing now bounds the jobs after a burst. The bound without a burst is tighter, and failed when the long pause of inherited tails was taken out. Neither form noticed a new planner that takes every summary to be old. |
| `GrowthWatch` allows 16 more threads again (9c26fe17). | Looser than that mend, and as it was at 8d31b004. The measured spread supports it, but a leak of under about 30 threads in a run can pass. |
| The renames (3fcf34ed, 3b4629ee, 4b9359b9) | Compared word by word: only names and comments differ, and one rule was added. |

## Restored for TEST-2

`CopyHistoryTest` has 8 seeds again, where it had 6. The first 16 passed in one run. [TEST-2](bugs/TEST-2.md) and [TEST-3](bugs/TEST-3.md) have the rest.

## The fixes after 367849ef

Models that tested those fixes, and had not written them, read these changes.

| change | verdict |
| --- | --- |
| The log's fault tests follow a snapshot that is replaced ([TEST-1](bugs/TEST-1.md)). | As strict. On a busy machine 2 of 240 seeds failed before, and none of 240 after. |
| The search models group last, and round a cosine once. | As strict, or stricter. |
| `QueryRouterTest` expects every lease to stay through a change of route. | As strict. It had asserted the cause of [LEASE-2](bugs/LEASE-2.md). |
| `DirectoryGenerationTest` expects a full store to hold deletes back, and the tests that publish a restored draft pass `expect_saved`. | They follow [LOG-32](bugs/LOG-32.md) and [RESTORE-7](bugs/RESTORE-7.md). |
| `FetcherTest`, `PartsOfObjectsTest` | Stricter, and as strict. |
| `OwnEngineTest` lets the node drop a damaged file first. | It has the same checks, but a run may now miss the path through a restart. |
| `TotalLinesTest` and `ExportsTest` follow [IMPORT-4](bugs/IMPORT-4.md). | **Looser:** four inputs had been replaced by easier ones. They are back. |
| Chaos excused a draft's 409 anywhere in a run with a force. | **Too loose.** Each force now excuses one later refusal in a collection. |

`CoordinatorGroupTest.aRunningNodeServesNoneOfTheWritesThatEveryDiskHasLost` now also takes the archive's index away, since the group would otherwise [get those writes back](catching-up-from-the-archive.md). `LostDisksTest` waits for the archive before it kills every process. The first has the same checks and the second has more.

Seed 730 of `simulate --tails` gave a wrong answer, since the simulated engine dropped a delete from a cut where the real one keeps it for a draft. It now follows `BuildRules.keepsDeletes` as the real one does. The checks are the same, and seeds 730 to 1,729 pass.

### A second reading

A model that wrote none of these compared each with its earlier form, and with the product's code or manual.

| change | verdict |
| --- | --- |
| The simulated engine's `keepsDeletes` (cc8511c6) | As strict. It has the condition of `TailRows.leavesNoTrace`, and takes the flag from the job as `RowMerge` does, so a planner that fails to set it still loses the delete. |
| The simulated client seeks the rows of its deletes after `over_quota` too (d76a2542). | As strict. `RevisedDeletes` does so for the same two codes, and there is still only one more attempt. |
| The reference model wants 409 for a restored draft without `expect_saved`. | As strict: it requires the refusal, and does not merely allow it. It has no rule for the 409 of a restored draft that was written again. |
| The mend of `TotalLinesTest` and `ExportsTest` (7d95eb11) | As strict. All ten inputs that eb6ce702 took out are tested. Each must now stop the import, as [IMPORT-4](bugs/IMPORT-4.md) decided, and lose no line with `--format csv`. |
| The mend of chaos's `RefusalCheck` (86d99e9c) | **Still looser.** A force that cost nothing excused the refusal of any later draft. It must now have run while that draft was open. |

That reader wrote this last mend, and the changes of [TEST-2](bugs/TEST-2.md) and [TEST-3](bugs/TEST-3.md).

## The model's break

Seed 5 of `ModelTest`'s run through a break failed. The end of an earlier fault had restarted the coordinators before the harness replaced their catalog, so a planner of the lost history ran on. The harness now stops them again at that moment. Its faults, seeds and checks are the same.

## Catching up from the archive

A model that had not written d9aac726 read its three changes.

| change | verdict |
| --- | --- |
| `CoordinatorGroupTest.aRunningNodeServesNoneOfTheWritesThatEveryDiskHasLost` hides the archive's index. | As strict. The writes are lost as before, and no check changed. A new case has the archive, though with restarted nodes only. |
| `LostDisksTest` waits for the archive. | Stricter in its checks, but **narrower**. Coordinators that are wiped before their first snapshot is archived still give a final 404, and no test shows that now. No restore from the archive could bring that collection back. |
| `EvictionTest`'s case of UPGRADE-7 fails the question with `METHOD_NOT_ALLOWED`, and not an `IOException`. | As strict. The earlier form would have let a broken link vouch, which a new case forbids. |

`OldCopyTest`'s cases of a copy that the store does not show now hide the archive's index too, since [it would show them](bugs/LOG-21.md). Their checks are the same.

## Testers' readings of the later fixes

Models that had not written these changes read them, and ran no earlier form.

| change | verdict |
| --- | --- |
| The model's break stops the coordinators again. | As strict. |
| `PatchRoomTest`, `LargeResultsTest`, `QuotaDeletesTest`, `SupervisedEngineTest` | Stricter. |
| `LargeDeleteTest` replaces `DeleteTimeoutTest`. | A fair replacement. |
| `RewriteSizeTest`'s case of MEM-17 | **Narrower.** It no longer covers a cluster that is not finalized. |
| `CollectionFeedTest`, `TidemarkClientTest`, `RowEditsTest`, `GivingUpTest` | As strict. |
| `KafkaFaultsTest` gives FEED-17's case a real older disk. | As strict, though a position without a mark is trusted. **Its timing changed:** `request.timeout.ms` went from 30 s to 61 s. |
| `EpochsTest` | As strict about ignored writes, but it accepts 410 where the key was to be new. |
| `TotalLinesTest`, `ExportsTest` | Stricter about wrong data, and **looser about refusals**: five valid tables no longer import unaided. |
| `RegistrarTest`'s groups have no planner, and so had no feature level. They now have level 2, as a new cluster does ([MOVE-11](bugs/MOVE-11.md)). | As strict. No assertion changed. |

## A refusal that a move now cures

`SmallerBudgetsTest.nodesThatTheSplitsLeaveFullAreBlockedUntilRowsAreDeleted` wrote until its first refusal, and required the status `blocked` 10 s later. Since [MEM-7](bugs/MEM-7.md#nodes-that-were-filled-unevenly), a shard moves in that time and the write fits. The test now writes until one write is refused twice, 10 s apart. Its checks are the same.

## A node that was asked for room that it lacked

`LocalTailTest`'s expected failure of [ROOM-5](bugs/ROOM-5.md) asked a node to serve an entry without room. It now asks the node to report that room as taken, and `TailRoomTest` checks that no such entry is saved.

## A gap that is now refused

`ArchiveFaultsTest` read the archive at random times, and accepted a note for a time in a gap. Since [RESTORE-28](bugs/RESTORE-28.md) such a read is refused. The test accepts only that refusal, reads again up to the gap, and checks that state as before.

## Two tests that depended on other numbers

- `ProbesTest` queues 400 files in place of 200, and `ResidentLedgerTest`'s widening lane 300, since a lane now loads up to 256 at once. The checks are the same.
- `CollectionRestoreTest.fullNodesRefuseACopyAndTakeBackWhatWasDroppedFromThem` failed whenever a round of placement fell between its drop and its commit. It now copies the files before the drop, under another name. The checks are the same, but it is **narrower**, and the product does no better than before. Once other collections have spread over the freed room, nodes that were 92% full can refuse the dropped one: in one run it lacked 46,634 bytes of 11 MB. That is a clear refusal, and loses nothing.

After a second model's reading, `ArchiveFaultsTest` accepts the refusal of a gap only if the run has an entry there that the archive lacks. `StartCheckTest` has a missing snapshot again, beside a damaged one.

## A reading of the changes up to 3ca14a65

A model that wrote none of these read them, and ran no earlier form. Another model added the last column.

### Looser or narrower

| change | verdict | since then |
| --- | --- | --- |
| `WriteOrderTest.aCallWhoseTurnNeverComesTimesOutUnsent` (fe051724) | **Looser.** A blocking call had to time out behind a write that never ends. In the new form that write ended first. The earlier form would have hung, since the wait had lost its timer. | Mended in 0d44f9c6, with the timer. Both forms are tested. |
| `LastBackupTest` | Stricter about when a move is refused, but **narrower**. It called `requireMovable` itself, so no test failed if `takeAndDrop` lost that call. | Mended in ca9d0e04. |
| `TotalLinesTest.aLabelLeavesOutNoRowThatHasItAsAValue` was removed (fedbe211). | **Looser.** Its table with a brand Total was refused, and such a row was dropped if it added up by chance ([IMPORT-14](bugs/IMPORT-14.md)). | Mended in 0d44f9c6, with the product. |
| `ArchiveFaultsTest.readUpToAGap` | The checks of the state are the same. But it **accepts the refusal at any time**, without asking whether the run made a gap there, and does not require it either. | Mostly mended in a321df9b: a refusal needs a later entry in the run that is no mere skip. It is [now required](#a-reading-of-the-changes-from-there-to-b71fb4f3) too. |
| `KeywordQueryTest` no longer asks a copy of one shard past the limit. | **Looser, by design** ([FIND-10](bugs/FIND-10.md)): a refusal now depends on the placement. Its other changes are stricter. | Partly mended in 0d44f9c6: a copy whose one shard is itself past the limit must refuse. |
| `StartCheckTest.aDamagedArchiveStillShowsTheLoss` | Stricter in its checks, but the snapshot is overwritten and not removed. So the case **no longer covers a missing snapshot**. | Mended in a321df9b. |
| `EpochsTest.aRestoredCollectionLeavesSuchAKeyBehind` | **Removed with the behaviour.** `MovedNameTest` covers how long moved keys last. | It needs no mend. |
| `OlderDraftsTest.aBlockedOneIsPublishedByDiscarding` | It is no longer an expected failure, and checks more. But its history changed and it finalizes first, so **it does not show that the earlier case passes** before the upgrade is finalized. | Mended [below](#a-reading-of-the-changes-from-there-to-b71fb4f3). |
| `BegunBeforeABreakTest` | Stricter, with six kinds of change for two. But only one new case covers a restore below level 2. | Mended [below](#a-reading-of-the-changes-from-there-to-b71fb4f3). |
| `TotalLinesTest`'s expected failure of CLI-38 has `jumlah` for `Jumlah`. | Fair: the earlier input is now a passing case. | It needs no mend. |

### As strict, or stricter

| change | verdict |
| --- | --- |
| `SmallerBudgetsTest` writes until two refusals | As strict. The workload changed, but the same status is required after a refusal that lasts, and a first refusal is excused only if that same write then fits. |
| `LocalTailTest`'s ROOM-5, with `TailRoomTest` | A fair replacement: the node must report the room and release it, and the planner must refuse or hold writes. The halves meet only through a fake node, so neither shows that an acknowledged entry is served. |
| `RegistrarTest`'s groups at level 2, and `withoutAncestor()` | As strict: no assertion changed. Its groups no longer run below level 2; `MovedNameTest` has an unfinalized case. |
| `OldCopyTest` hides the archive | As strict. The same checks, and a new case has the archive. |
| Chaos's `RefusalCheck` (b983a61b) | Stricter. A force must overlap the draft's life, and still excuses one draft for each collection. |
| Chaos's `Pipeline` rewrites only in a shard's first segment (1fbbe058) | Right: the case that it drops has no defined answer. No check changed. |
| TEST-2: `GrowthWatch`, `Trends`, `NextRelease`, `CopyHistoryTest`, `TraceTest`, `unknown.test.js` | Stricter, each. `unknown.test.js` still waits 120 s if the first answer is slow, as TEST-2 says. Of those last two, only the present form was read. `PatchRoomTest` (382501bb) and chaos's audit (365dc91c) are stricter too. |
| TEST-3: `ShopAnswer`, `Convergence`, `FinalRepliesTest`, `RecreatedCollectionTest` | Stricter, each. |
| The simulator's `History` | Stricter: a stage that is published is now checked against its checkpoint's rows. Its publish skips the rule about unseen changes, which is right for a rollback. |
| `SimWorker` reads from `cachedByWorkers` | As strict: the set is empty but in one case of `SleepTest`. |
| `SimEngine` packs; `Log` and `Simulation` gain `LoadCheck` | As strict, and stricter. Index lengths are the same. |
| `AcknowledgedTest` | Stricter: the same 300 steps, and also cuts. |
| `MovedCollectionTest` (MOVE-7) | Stricter: the plain drop must get 409, and no row may be lost after a second backup. |
| `LostDisksTest` hides the archive | Stricter, and covers what was called narrower before. The same case with an archive is left to the new restore case, which does not check for 503. |
| `EveryKeyTest` | Stricter. Its seeds draw other searches, since it has more keys. |
| `ProcessEngineTest` | Stricter: indexes, retries and the count of crashes. Position 3 of a bad rows file became a bad index there. |
| `ResidentLedgerTest` has 300 loads for 200 | As strict: `Width.MOST` rose, and it must still be reached. |
| `PlainWriteOrderTest`, `PartsOfObjectsTest`, `LeadersTest`, `ClusterNameTest` | Stricter, or new signatures with the same checks. |
| `CompactionPolicyTest`, `HandOverTest`, `GrowingRewriteTest`, `MemoryTest`, `SwitchesTest` | Stricter: expected failures must now pass, with the same bodies. |
| `TailChargesTest`, `WakeRoomTest`, `ForwardedWriteTest`, `ChangesSinceForkTest`, `FirstLevelTest`, `KafkaFaultsTest`, `FilterStreamTest` | The same: moved helpers, signatures or a comment. |

The other modified tests only gained lines.

## A reading of the changes from there to 7f3a45fa

A model that wrote none of these compared each with its earlier form. It ran only the earlier inputs of `MisreadsTest`. Each row says if it was mended.

| change | verdict |
| --- | --- |
| `MisreadsTest.orByBeingWordsWhereTheRowsHaveNumbers` has three rows above the joined header in two tables, where it had one (0d44f9c6). | **Looser, and it was not listed.** Both earlier inputs now fail: they are read with no refusal. That is the price of importing plain tables with digits in their ids and titles ([CLI-29](bugs/CLI-29.md)). They are back with their earlier assertions, as expected failures, in `soIsOneBelowASingleRowOfNumbers`. |
| `HeapSharesTest` lets a tail and its drafts' copies take two thirds of the tails' room, where it allowed half (284050dc). | **Looser, and it was not listed.** It follows [SHARE-7](bugs/SHARE-7.md), which no longer counts the first draft. But the bound also rose for the cases with no draft and with eight, which should stay near half. They are back at 50% and 53%. |
| `CollectionRestoreTest` copies before the drop, under another name (6696a519). | **Narrower**, as its author says. Its assertions are the same, but no time passes between the drop and the commit, and the name is not the dropped one. So it no longer shows that full nodes take a collection back in the order in which an operator works. |
| `ProcessEngineTest` expects one more crash in each of four cases (fd4bbaa4). | **Looser, by design, and it was not listed.** An open is repeated whole before its bad file is sought ([ENGINE-25](bugs/ENGINE-25.md)). The same file must be blamed, and a sound view must now open at the second try. |
| `ProbesTest` queues 400 files (6dbeef42). | As strict. The lost file is still the last in the queue, and the times and checks are the same. |
| `TotalLinesTest` (0d44f9c6) | Stricter. One table must be imported again where it was refused, and three new ones must stop the import. The refusal's words changed. |
| `WriteOrderTest` (0d44f9c6), `LastBackupTest` (ca9d0e04), `ArchiveFaultsTest` and `StartCheckTest` (a321df9b) | Stricter. They are the mends above. |
| `RoomCheckTest` (284050dc), `TailRoomTest` (93337560), `PatchesBehindRewritesTest` (75fe5928), and `RequestsTest`, `KeywordQueryTest` and `client.test.ts` (0d44f9c6) | They only add cases. |

The other changes add cases, or follow a signature or the lint.

## A reading of the changes from there to b71fb4f3

A model that wrote none of these compared each with its earlier form.

| change | verdict |
| --- | --- |
| `HeapSharesTest` has a bound for each number of drafts (323338d7). | Stricter than the form just before, and as strict as the first with no draft. It is **still looser** than the first with one draft (67% for 50%) and with eight (53%). Both follow from [SHARE-7](bugs/SHARE-7.md), which does not count the first draft. |
| `CollectionRestoreTest` has the operator's order as an expected failure (7dec90e4). | The older case is the same: only its set-up moved. The new one shows [RESTORE-31](bugs/RESTORE-31.md), but is **narrower** than the form before 6696a519. It has one copy, does not check the status, and with `race = true` passes with that refusal or without it. |
| `MisreadsTest`, `TotalLinesTest`, `MovedNameTest`, `WakeRoomTest`, `ArchiveTest`, `StartCheckTest`, `BackupLocationTest`, `ClusterNameTest` | They only add cases. |

That reader then added checks to four tests that were listed above. No seed, workload or limit changed.

| test | now |
| --- | --- |
| `ArchiveFaultsTest` | It requires the refusal of a gap within a history. With a note in its place, 17 of the 40 seeds fail. A gap at the end of an earlier history gets only a note, by design. |
| `BegunBeforeABreakTest` | Its cases run through both kinds of restore below level 2 again, but for the two that need new segment ids. |
| `OlderDraftsTest` | The earlier history is back. Its publish is refused until the upgrade is finalized, and then succeeds. |
| `ProcessEngineTest` | A bad rows file at position 3 is back. The extra crash stays, since it is the price of [ENGINE-25](bugs/ENGINE-25.md), and the count is exact. |

### Tests that had not been seen to fail

Each of these parts of a fix was taken out alone, and the named test then failed.

| bug | taken out | test |
| --- | --- | --- |
| [ROW-37](bugs/ROW-37.md) | The use of `UnmarkedSeals`, and its need for level 2 | `OlderDraftsTest` |
| [CLIENT-20](bugs/CLIENT-20.md) | The mixing of origins, the need for a cell to have joined, and the check of whose place it took | `ClusterNameTest` |
| | A copy's number | `RegistrarTest` |
| | The list of replaced clusters, and the look at running first cells | `BackupTest` |
| [WAKE-9](bugs/WAKE-9.md) | The planner's use of the flag | `WakeRoomTest` |
| | Each of the two places where a worker sets it | `ExternalChangeTest` |
| [RESTORE-26](bugs/RESTORE-26.md) | The awaited nodes, and the rule for a waiting change | `UnweighedTest` |
| [FIND-17](bugs/FIND-17.md) | The check, and its use in `_if` | `RequestsTest` |
| | Its use by a node, and by a worker | `BatchSplitterTest`, in a new case |

RESTORE-26's test calls `RestoreRoom` itself, so it does not show that `ArchiveRecovery` passes it the archive's nodes.

## The last changes before 0.6.0

Models that tested these fixes, and had not written them, read the changed tests.

| change | verdict |
| --- | --- |
| `LimitsOnAnyNodesTest` and `SearchLimitsTest` give their nodes the optimising compiler (e364dd50, 4d1df925). | As strict on answers: the workload, heaps and assertions are the same. Their searches have about twice the margin in time, and still depend on the machine's speed. |
| The four tests above (23463a5d) | Stricter. |
| `StartCheckTest` (1aeee306) | As strict, with new cases. Its eviction is a stub. |
| `ArchiveTest` waits for the look in the store, and not for 30 s (d66ebd5e). | As strict. |
| `MovedNameTest` (1d675663, 6ee34be5), `OwnEngineTest` (7c90b953) | Stricter. |
| `RewriteSizeTest` (258d9119) | Stricter. It chooses the compaction itself, and so missed the rest of [MEM-40](bugs/MEM-40.md). |
| `WakeRoomTest` adds a sleeper's fields on a larger budget (145dc664). | As strict about waking. It no longer requires that a full sleeper takes them, which is [WAKE-11](bugs/WAKE-11.md)'s cost. |
| `TotalLinesTest` requires a refusal of four tables that it imported (ca9f991d). | As strict against wrong rows. |
| `LongSortValuesTest` (fc738eea) | As strict, and closer to the limit on both sides. |

`KeywordQueryTest` is as strict as before only by an expected failure, for [FIND-20](bugs/FIND-20.md).

`LimitsOnAnyNodesTest` required a refusal of the deepest page by long groups, which [FIND-19](bugs/FIND-19.md)'s fix now answers. It now requires the same answer on three nodes and on one, and the refusal of that page when it is also sorted by those keywords.
A model that had not written that change found it as strict. It found `RegistrarTest` **looser**, which no longer required equal marks. That check is back as the expected failure of [CLIENT-35](bugs/CLIENT-35.md).

## Rows, searches, imports, nodes and the upgrader, for 0.7.0

A model that had written none of these changes read them.

| change | verdict |
| --- | --- |
| `HybridSearchTest`'s cosine of seven tenths became one tenth, since 0.7 is now near. | **Looser.** As a float, 0.1 lies above itself, so the test passed without the guard for rounding. It now has -0.1 too, which fails without it. |
| `QueryAgainstModelTest` leaves out the order of rows that lack words, and so does the judge of `prices`. | As strict together with `EveryKeyTest`, which takes that order from the model's levels. |
| The other expectations of queries and hybrid searches | As strict for tiers. `LargeVocabularyTest` lost one word, whose halves its model lacks. The judge of `typing` has a wider upper bound, and now bounds facets. The rewritten models were not read. |
| `LateWritesTest`, `DamagedFilesTest`, `LargeDeleteTest`, `ProcessEngineTest`, `SeedsTest` | Stricter. |
| `SwitchesTest`, `PatchWorkTest`, `CarriedPatchesTest`, `StoppedReplaceTest`, `CommandOutcomesTest` | As strict. Only their set-up changed. |
| `FloodTest` subtracts the node's copies from its anonymous memory. | As strict, since mapped files never counted. |
| `TotalLinesTest`, `ExportsTest`, `MisreadsTest` | As strict against wrong rows. The deleted cases were of `--total`, or of a guess whose stop `GuessesTest` requires. |
| The tests that went with reloads, feature level 1 and old receipts | What they tested is gone. |
| `OlderDraftsTest`, and `UpgradeTest`'s format 2 | **Looser on purpose:** more old drafts need `discard_changes`. Both still require that no write is lost unasked. |
| `StrandedWritesTest`, `StartCheckTest`, `FirstLevelTest` | As strict, or stricter. |
| Calls in `SetUp.run` (d913abe5) | None is a call under test. `CellsTest` asserts one 404 in its `@BeforeAll`, which may now follow a 503. |

## The tests that 0.7.0's rules for leases, restores, drafts and drops changed

[The lease](a-lease-from-the-store.md), [replies from the archive](replying-from-the-archive.md), [copies](a-restore-is-a-copy.md), [evictions](outwaiting-the-old-cluster.md), [kept drops](what-a-drop-keeps.md) and the break for drafts each outdated some fault tests. A model that had written none of them compared the old tests with the new. It read the changed cases of the first six rows, and went by names and spot checks in the others.

| tests | verdict |
| --- | --- |
| `OldCopyTest` | Stricter. A copy that had to stop must now have every row. Three cases with a store that went back too still require the stop or the jump. |
| `EvictionTest`, `CellFenceTest` | As strict. The case of fencing went with fencing. The lone coordinator's two went with their state, and `OldCopyTest` requires 503 until the archive is read. |
| `AssumedStoppedTest`, now `OutwaitedClusterTest`, and `GhostCellTest` | Stricter: an expected failure passes, without the operator's word. A running cluster is now evicted where it was refused, so the test requires that it loses no write. |
| `ArchiveRestoreTest`, `LostDisksTest`, `CellCuresTest` | As strict. The short lease only shortens a wait. The one `--assume-stopped` excuses a missing lease, and skips neither the eviction nor a wait. |
| `BegunBeforeABreakTest`, the chaos `RefusalCheck` | Two expected failures pass. The check excuses one draft for each collection and restart of a majority, as the rule demands. It goes by readiness, so it may excuse a restart that the group did not count. |
| both `CollectionRestoreTest`s | Stricter. The damaged backup is still refused, and RESTORE-31's test now always fails. |
| `BackupTest`, `RegistrarTest`, `FirstCellTest`, `ClusterNameTest`, the clients' tests | What went tested guessing, telling and fencing, which are gone. `ReplacementTest` and `ServiceIdentityTest` have their aims. They are looser only without the old store, which is [CELL-8](bugs/CELL-8.md). |
| `MovedNameTest`, `MovedCollectionTest` | As strict for rows, and they now cover a backup of the whole cell. A plain drop takes its drafts again, as it does without cells. That is a weaker promise, which the manual states. |
| `DirectoryGenerationTest` | It went with its mechanism. |
| `LoneStartTest` | **Looser.** It went too, and with it the case of a copy from before the cluster had a store. That is now in `OldCopyTest`, and fails if such a copy skips the archive. |

### Trying to break the rules

Each trial ran on real processes, once or twice, on a busy machine. In the first three, writers recorded each acknowledgement of small writes, large ones through a worker, and a feed with positions.

| trial | result |
| --- | --- |
| `restore --archive` beside three members with leases of 5, 8 and 14 s. At the eviction the leader was killed, or all were paused, or a slow store hung. The last two had `--acknowledge store`. | It waited 14 s, and lost nothing. |
| A lone coordinator on five old copies, one of them after an outage of the store | Nothing was lost, and no change number went back. In one of two runs that last copy stopped, as the manual says, since a node knew more than the archive. |
| A lone coordinator rolled from 0.6.0 and back twice, was finalized, started on a copy from 0.6.0, and was restored. | Nothing was lost. |
| Writes, a repeat, a duplicate, creates, a publish, a checkpoint and a rollback after the lease had ended | All were refused, and searches went on. |
| A copy of two cells beside its source, with writers to both, and a wrong `--join` each way | No row crossed or was lost. |
| A first cell that 0.6.0 had restored was rolled, replaced before finalizing, and restored again after it. | Its clients and its other cell kept working. |
| A publish, a rollback or a compaction between a move's backup and its drop | The first two were refused, and came back whole from the checkpoint. |
| Restarts under drafts, a rollback and `import --replace` | A majority's ended the import with nothing replaced. A rolling one did not. |

Reading found three faults, which are fixed: [CELL-29](bugs/CELL-29.md), [STORE-37](bugs/STORE-37.md) and [LOG-37](bugs/LOG-37.md).

## After the first whole run on the way to 0.7.0

| change | verdict |
| --- | --- |
| The simulator's `LoadCheck` leaves out other collections' copies for heat | A model that did not write it read it. It is looser in that point, where it was wrong: those copies are optional claims, and give way. Seed 3099 failed alike on 0.6.0. A collection's own copies and the nodes' real budgets still count. |
| `ArchiveFaultsTest` applies its log as a replica does, at two levels. `DefinitionTest` and `PartsOfObjectsTest` seal their long patches by 0.6.0's rule. | Their author says that every assertion is kept. Nobody else has checked them. |
| `LongRowsTest` has [its own nodes, and waits](flaky-under-load.md#a-new-test-of-long-rows-needed-room-and-speed) | It injects no fault. Nobody else has checked it. |

## With one form of write in the log

The verdicts are [below](#the-second-reading-of-070s-changes).

| change | why |
| --- | --- |
| `TailBesideDraftsTest` writes the draft's own rows before it kills the worker. Afterwards it requires that another such write is refused retryably, and that the publish lacks it. | [A draft's writes need a worker](one-form-of-write.md). The collection's own writes and every assertion on the publish are as they were. |
| `LogRoomTest`, three cases of spills in `HistoryTest`, and one of `CompactionPolicyTest` are deleted. | They tested the bounds on segments in the log, which nothing makes any more. `OldReplayTest` now replays a spill. |
| The simulator's restores, and one case of `HeapSharesTest`, begin at the backup's or the newest feature level. | Real coordinators are raised first. These stayed at level 2, where [small writes are refused](paused-small-writes.md). |
| `UpgradeTest` expects level 3 of the samples that have tails, and finalizes the other before it writes. | The same rule. Its checks of rows are unchanged. |

## With copies on the buffer, and pins in memory

The verdicts are [below](#the-second-reading-of-070s-changes).

| change | why |
| --- | --- |
| The chaos judge accepts replaced objects beside a settled collection if the node has logged that it keeps their slice for a pin. They must go within a minute of that, or of the last pinned page. **This is weaker** for those objects. | [A pinned version stays open](pins-in-memory.md). |
| `StalledReaderTest` requires the pinned version, and nothing else, in memory at first. It makes its old checks 30 s later. `ReclamationTest` wants a stalled cursor's version on the disk at 60 s, and no more than that version in memory before. | The same. |
| The pins of `NodeProcessTest`, `DamagedFilesTest` and the keeper's `Script` set the knob `park_pins`. | They test the way through the disk, which a node with room no longer takes at once. |
| The knob `busy` sends appends to another thread. The two mutants of a wrong length are in `TailBuffer`. `LocalTailTest` expects appends where it expected opens. | [No length is built](copies-on-the-buffer.md). |
| A simulated patch that only carries a revision leaves its row's value alone. | The reference model and the real engine do. |

**The judge was looser than promise 5.** To accept a kept slice beside `settled` is right, since the manual says so and a pin that is being read is a use. But the minute for freeing was checked by `settled`, which no longer covers those objects. They got a second minute from when the node kept them, so they could stay for two after the newest version had arrived. `DeadlineCheck` now also wants every node free of superseded bytes a minute after the last arrival or pinned page. Nobody has checked that in turn.

Two gaps remain. Any pinned page of an older version excuses all of its collection's kept objects on every node, so a leak shows only once the clients have stopped paging. And the judge takes the node's word that there was a lease.

## With exact charges

The verdicts are [below](#the-second-reading-of-070s-changes). Each had relied on a write being [charged twenty times its lines](exact-charges.md).

| change | why |
| --- | --- |
| `Revised.byWorkers` pads its writes with short codes in place of spaces, in a line that the next replaces, and leaves 120 KiB of quota in place of 76. | The writes must not fit the quota until a worker has built them. With spaces they fitted, and no trial caught one in a worker. |
| `SmallTailsTest` leaves each collection 16 KiB more. **This is weaker:** with the old room, writes get `backlog`. | That is what an empty buffer takes. |
| `TailMergeTest` sends a burst of 6,000 writes in place of 3,000, and runs its faults on nodes that are 5% fuller. | No write was refused any more, and no flush merged. |
| `TailRoomTest` leaves 15,000 more bytes beside pinned lines. | The buffer again. The same three writes fit, and the fourth does not. |

## The second reading of 0.7.0's changes

A model that wrote none of the changes read their diffs: those of the last three sections but the chaos judge's, and the others below. These verdicts come from reading. It took no rule out to see a test fail.

| change | verdict |
| --- | --- |
| `SchemaTest` skips the tail's own messages, and all that followed one in a record. | The first follows from [the pause of small writes](paused-small-writes.md). The second **was weaker**: it left `TailReport.position`, and any later field of that record or of `Command`, unguarded. It is restored. |
| `RehearsalTest` began at the highest level. | **It was weaker:** nothing rehearsed below level 3 any more. It now runs at both, and requires that only the level changes. |
| `SmallTailsTest` leaves 16 KiB more for each collection. | **Weaker, and it stays so,** since the product needs that room. A hundred small collections on a full node get `backlog` where 0.6.0 took their writes. |
| `ReclamationTest` and `StalledReaderTest` | **Weaker by design** while a pin stays in memory, when they allow its one version and no more. The old checks follow later. |
| `TailOutageTest` has a heap of 256 MiB, and a bound of 16 MiB. | Stricter about where the refusal comes, and it writes fewer rows. It no longer shows that a draft's copy counts, which `HeapSharesTest` does. |
| `HeapSharesTest` | As strict. Its limits follow the larger room, and one range is narrower. |
| `TailBesideDraftsTest`, and the deleted tests of spills and of the log's room | They follow a promise that was withdrawn. The publish is compared whole, so the refused row would show. |
| `UpgradeTest`, and the levels of the simulator's restores | As strict. The sample without tails also checks the refusal. |
| `History`, `LengthCheck`, `SimCoordinator` and `Script.served` | An answer may name any version that the log has released, which is the new rule. An early length is checked when its offer arrives, and floors and ceilings have new checks. Both old mutants remain, beside three more. |
| `tail.pml` lost versions' numbers and one mutant. | `position.pml` has `WITHOUT_COMMITTED_NUMBERS` in its place. That model itself was not reviewed. |
| The knob `park_pins`, the mutants in `TailBuffer`, and the patch that only carries a revision | As strict. `BufferedTailTest` reads pins both ways. |
| `Revised.byWorkers` | As strict. A trial counts only once its writes lie in a paused worker's socket, so it cannot pass without one. |
| `TailMergeTest` and `TailRoomTest` | More load, or the buffer's room, with the same assertions. |
| The deleted tests of estimates | `FlushRoomTest` has cases for patches, analyzers and fields. Only their names were compared. |
| `ZonesTest` waits up to 1 s for a move. `MoveRulesTest`, and the simulator's `CollectionRestoreTest` | The first changes only its set-up. The others are stricter. |
| `FlushInputsTest` and `StatusWaitsTest` | Only the records of their set-up differ. |

That reader changed [the set-up of `PagedSnapshotsTest`](flaky-under-load.md#a-leader-never-read-its-bad-page-file), and added an assertion. Nobody else has checked that.
