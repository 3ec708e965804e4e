# MEM-40: Conditional deletes that match nothing lock a full node

**Found by** a model that tested the fix of [WAKE-9](WAKE-9.md). Rank 2. The last release does it too.

**How it showed.** A full node of 8 MiB took 12,000 deletes whose `_if` no row passed. Even single plain deletes then got `no_room`, and an ordered compaction lacked room.

**Cause.** A compaction wrote the outcome of each id that had an edit. For a delete that was ignored, that is a second copy of the whole row. So the deletes' segments could go only by a rewrite that grows, for which a full node has no room. Deletes with stale revisions did the same.

**Fix.** `PatchPruning`, which drops the column patches that were ignored, now drops ignored deletes too. Taking a write that had no effect out of a history changes no outcome, whatever other jobs do meanwhile. The id is settled as before if one of the deletes takes effect, or if its revision is expiring, since a write that an inherited revision stops makes that revision stay. Nothing stored has a new form, so it needs no gate.

| one real node of 8 MiB, 95% full, one run each | before | after |
| --- | --- | --- |
| deletes whose `_if` fails | `no_room` after 13,000, and for plain deletes too | all 91,000 taken, and then plain ones |
| deletes with stale revisions | `no_room` after 8,000, but plain ones were taken | all 88,000 taken, and then plain ones |

**Cost.** A worker carries out an id's writes twice if it has a conditional or revised delete that takes effect. That was not timed. Ignored rows and ignored patches of text are still settled as whole rows, for which they were charged.

**Tests.** `RewriteSizeTest.deletesThatWereIgnoredLeaveNothing` fails without the fix. `PatchPruningTest.norAmongDeletesThatMayBeIgnored` compares overlapping jobs with the model, and passed 300 seeds. `LastRevisionTest.anInheritedRevisionThatStoppedADeleteStaysOnceThatIsCompacted` has the exception.

**What is still open.** A model that tested the fix locked a full node of 8 MiB in two more ways, with 2,380 rows of 3 KB and deletes whose `_if` fails. It saw no wrong answer. The causes are from reading the code, and no fix was tried.

| rows | how it showed | cause | an ordered compaction |
| --- | --- | --- | --- |
| Their ids were deleted with revisions, and then written without. | It locked in both runs, after 10,500 and 11,030 deletes. | This is the exception above: while the earlier delete has an expiring revision, the whole row is still copied. | It lacked 7.8 MB. |
| Plain ones. | It locked in two of three runs, after 38,030 and 49,501 deletes. Release 0.5.0 locked after 9,531. | A split of fresh segments prunes nothing. A segment whose rewrite then finds no room is left alone, though a cleaning run would free all of it. | It freed the node. |

`RewriteSizeTest.norDoTheyGrowIfTheirIdsWereOnceDeletedWithRevisions` is expected to fail. It shows the rewrite of the first case, which grows from 321 to 597 KB, and not the locked node. The second case has no test. An untried idea for it is to offer such a segment one cleaning run by itself, as a last resort.

[Exact charges](../exact-charges.md) change neither case, since both are rewrites of stored segments. The first needs a compaction that can renew an expiring revision without writing its row again, which is a new kind of mark in the segments' format.
