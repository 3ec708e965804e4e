# Tails beside drafts, and the end of shared seals

The first tail stepped aside whenever a collection had a draft, was being switched or dropped, or was near a limit. Those writes went the old way: a worker gathered them into a shared seal, which was saved in the log. So a nightly rebuild put a shop's price feed back at 0.5.0's speed for hours, and two paths had to be kept right.

## A collection's writes

A draft must get each of them on its trail. These ways were weighed, and only the last was built, so the others have no measured cost.

| way | why not |
| --- | --- |
| Put each write on the trail as it is saved. | A trail is an immutable list of at most 4,096 entries. At 5,000 writes a second, one slow upload would overrun it. |
| Note all the writes of a turn at its end. | That is still up to a thousand entries a second, and a fold with an upload for every 32. |
| Keep an open run of lines in each trail, and close it before any other record. | Each write would be copied for each draft, and records would gain hidden effects. |
| Let the trail lag, and take many entries from the tail at once. | Chosen. |

The lag needs no state. A trail knows its last number, and all later writes are in the tail, since the flush that would remove them is a call, and the trail catches up before any call that could tell. A draft that does not follow thus costs a write nothing, and gets one entry for each flush.

Workers could already read a cut of a tail, so the rules for carrying writes over did not change. One thing was lost on the way: a cut forgot a delete that a later row replaced, and that delete is what takes a revision along to the draft. A cut now keeps it where revisions exist.

We first meant to carry every cut by its outcome. That reads the collection's rows for each job with a patch in it, ten times a second beside a price feed. A copy with no writes of its own now takes a cut line for line, as it took a seal.

## A draft's own writes

A tail for each draft would have met every rule of drafts: lifting the trail off, drafts that no node has loaded, and conversions that read all earlier rows. Nobody needs a draft to be fresh within 100 ms. So its small write is saved as a waiting seal of lines, which the existing conversions build, several at a time.

## What is left of the old path

`GroupCommit`, the workers' remembered rules, the news that kept those fresh, and the probe for a busy worker are gone. A write whose exact size decides whether it fits is uploaded like a large one. We thought of having the node build it, only to weigh it. But a copy holds an entry's lines beside what it builds, so a batch of deletes would still need several times the room that it does as a seal, on the very nodes that have none.

Workers still put their small outputs for drafts in the log. Without that, a publish would hold writers back for an upload each time.

## What went wrong

In the simulator, the model of every call had gone on sending its small writes to a worker, so it had never met a tail. Its first hundred seeds with tails found [TAIL-10](bugs/TAIL-10.md).
