# A revision may expire where a trail cannot see it

## The problem

Whether a late write brings a deleted row back depends on when the collection was compacted, as [the manual allows](forgetting-a-revision.md). A publish must carry what the collection made of each line, and its trail has no compactions ([ROW-24](bugs/ROW-24.md)).

## Options

Only the last was built. The others were reasoned about, and have no numbers.

| option | why not |
| --- | --- |
| Date no revision while a collection has a draft. | A forgotten draft would keep every deleted id in memory. A compaction that is under way when the draft begins would still differ, and it may be discarded after the cut was taken. |
| Stamp the collection's writes with the age at which its oldest draft began. | It is exact, and needs no care for compactions under way. But it too keeps every deleted id, pipelines stamp their own writes, and the jump when the draft ends lets a compaction change the outcome of a write that is still on its way. |
| Put on the trail the dates that each compaction gave. | Every compaction would write a second output for each draft, and a carried write would need a new kind of step to lower the draft's revision. |
| Look the row up in the collection as it is now. | Later writes hide what an earlier one did, and those files may be freed while the job runs. |
| **Work out when the outcome is certain, and refuse the rest.** | Chosen. The collection pays nothing, and a nightly rebuild is never refused. |

## When it is certain

A compaction that the trail lacks gives a revision a day from its own start. That start is after the delete, and after any earlier write of the id. It is also after the draft began, but for a compaction that was under way then, which is given half a day. So nothing differs for half a day, or within a day of the delete.

The later steps of forgetting keep to the same bound. A revision that a compaction marks as expired is still inherited for a day from then, and one that it drops had stopped counting in the trail's start too.

Three kinds of late write have a certain outcome all the same: a delete, a patch or a condition on a row that is gone. So does any write against a row that was never deleted.

This rests on a compaction being served within half a day of its start, where forgetting a revision needs only a day.

## A wrong guess

I first took only a stopped write to be in doubt. A write that the collection took can be too. A plain delete hands the draft the revision that it leaves, for good, and the collection may hold that only until a date.
