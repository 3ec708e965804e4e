# Forgetting a revision in two steps

## The problem

A row that is written again without a revision must keep its last one for good ([ROW-3](bugs/ROW-3.md)). A deleted row's revision must also go some day, or deletes would fill the nodes. And no compaction may change an answer.

Take an old delete T with revision 10, then a plain row P, then a write W with revision 5. If P inherits T's revision, W is ignored. Now let a compaction that drops T start before P, and end after W is served. From then on a node that works the id out afresh finds only P and W, and shows W. The others still show P. A plain row carries no time, so nothing in the data says that P came too late to inherit. 0.4.0 was safe from this because the date stayed on the row, which was its bug.

## Options

Only the last was built. The others were reasoned about.

| option | why not |
| --- | --- |
| Only remove the date. | The race above. |
| Never forget. | Memory grows with every id that was ever deleted. |
| Date every plain row. | Each segment of such a collection needs marks, and pipelines would have to write them. |
| End the revision at the compaction's change number. | A later seal can be served before that compaction is. |
| Refuse the compaction if a seal came meanwhile. | A feed with revisions would never be compacted. |
| **Mark it expired, with a day of grace, and drop it after that.** | Chosen. |

## The rule

A compaction that has read a write from two days after the delete knows that any row it has not seen came too late to be owed the revision. It marks the delete *expired*, with a date one day ahead. A write with a revision no longer meets it. A plain row still *inherits* it until that date, so whatever is served while the compaction runs has the same outcome before and after. Once a write from a day past that date has been read, the revision stops nothing that can still come, and goes.

An inherited revision would by itself be the old bug again: it stops a write today and lets the same write in tomorrow. So one that has stopped a write is kept for good. A client then sees either a revision that was forgotten while the row was deleted, or one that never is.

I first wanted one new mark. But an expired delete that has been deleted again must stop writes, as it did before it was marked, and one that has not been must not. So there are two.

`LastRevisionTest` keeps the set of states that the manual allows, and narrows it by each answer, over some two months for each of 60 seeds. Up to two writes are served during each compaction.

It rests on the same assumption as before: a compaction is served within a day of its start.
