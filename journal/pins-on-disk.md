# Pinned versions go to the disk

## The problem

A pinned cursor held its version through the barrier, in memory that the planner counted. So a compaction on a full node had to end cursors, by rules with four times in them ([before](cursors-and-room.md)). Of 300 people who paged beside a compaction at 86% memory, none finished, and no export outlasted 30 s on a busy collection. The marks of pinned versions were counted nowhere: pins on a collection of six million rows killed a node with `OutOfMemoryError`.

## The choice

The planner knows nothing of cursors. An entry leases the route's slices from their nodes, and holds the barrier only for that round trip. A node parks a leased slice when it is told to drop it. A page takes ordinary claims in the node's ledger, so the budget, the event log and the simulator's checks cover it with no special case.

| option | why not |
| --- | --- |
| The planner relays which slices to keep | Each report and assignment would list up to 1,024 pinned versions, on the thread that promotes. |
| A lease only on the nodes that gave the first page | It needs no message, but any of those nodes' deaths would end the cursor. Until now only its entry's did. |
| Keep a pinned version open until its memory is wanted | A seal would wait for an eviction, status would say `freeing` for as long as anyone read, and the marks would need a charge of their own. |
| Map all of a version, and `madvise` each segment away once it is visited | One pass and no adding up of parts. But the hits are read at the end from any segment, outside every claim, and the event log could not say truly when an object takes room. |
| Work the marks out again for each page | That merges the ids of all segments, which needs them all in memory, and takes seconds for millions of rows. |

With the marks kept, segments are independent, so a page can search a few at a time and add the parts up. The sum is the same code that joins shards. A file that was checked when it was first loaded is not read through again, so a page costs what it touches and not what the version holds.

A claim is granted whole or not at all, and the summary is part of each, so no page holds room while it waits for more. While another load lacks room, pages go one at a time, and loads are started first. Without that, overlapping pages could keep a compaction's room in use for ever.

## Patched rows

They were mapped from temporary files and left to the garbage collector, which has no reason to run for memory that it cannot see: a node with a budget of 128 MiB grew to 1,260. They are now objects in the ledger, charged 2 MiB at a time as the open builds them. That also lets a pin keep them like any other segment, with no copy for each version.

A replica keeps those of the last version that it opened, even once that is closed. Without them a copy that is behind would build every patched row again for each version.

Charging them made two new ways to wedge, found by patching every row of a collection on a real node:

- The planner's estimate took its row size from the first segment, which is often a tiny one, and was forgotten once the seal was saved. At 86% memory such a patch was acknowledged, and then blocked for good. The estimate is now the mean of the segments without edits, and is held until the seal is in service.
- At 46% the same patch was served, and took the node to 92%. The compaction that stores patched rows is one step, however many there are, and it counted as growth, so it never got its room and writes were refused for good. Patched rows are now kept twice in the planner's ledger, and that compaction does not count as growth.

The cost is that a patch is refused unless twice its rows fit. The catalog cannot tell a patch from a whole row with a revision, so those need that room too while they wait.

## Indexes of keywords

A `query` of a keyword builds an index of its values. For two million product names that took seconds and hundreds of MiB, on every thread that asked.

Charging it to the budget would not have mended the timeouts. Building it when a segment is loaded would tax every collection that has only keywords and is never queried so. So there is a limit of 32 MiB of values, judged for the whole collection so that every copy says the same, and under it the indexes share 48 MiB of the allowance and are built one at a time.

## Floods of large searches

Two hundred clients that asked for 8 MB pages or facets of 240,000 values took a node past its allowance of 650 MiB. The guess was Netty's direct buffers, but native memory tracking showed those under 40 MiB, and the live heap near 100. The rest was garbage in the old generation, made while `HeapLimit` rested between collections.

Collecting without a rest would pause every other search for much of the time. So the few threads that run large searches wait for the collection instead. On a shared machine of 32 cores, two runs each:

| | the larger node's peak, MiB | large answers in 16 s |
| --- | --- | --- |
| before | 650, 662 | 151, 267 |
| large searches wait | 543, 575 | 186, 171 |

That wait went [with `HeapLimit`](collectors.md#deleting-heaplimit).
