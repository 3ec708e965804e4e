> Partly overtaken by [The simulator judges a busy cluster](judging-under-load.md): some seeds are now judged with the load on.

# A simulator around the real state machines

The planner's bugs were expected in the meeting of features: a move during a failover on a full
node. Real processes reach a few such states a minute, and cannot replay them.

## Choices

**Rows as bundles.** Comparing only segment ids would have trusted the catalog's own account of
compaction. Real rows would have ruled out 512 MB segments. A model row that stands for many gives
both: answers are checked against the writers' record, at any size.

**The barrier is checked as an invariant.** A search that loses its view is merely refused, and only
if it falls in a window of milliseconds. So every close of a slice is compared with the routes that
entries last reported. Removing any of four rules then failed within the first ten
seeds. Obeying an earlier term has a script instead, since it takes one command held across a
failover and two promotions.

**Healing must end in stillness.** Promise 5 alone would pass a planner that compacts for ever. The
stricter check, that each node holds exactly current and status says settled, found bugs 4 and 6.
It gives background work a minute whatever its size. At eb6a3aa, seed 4371 was the one of 20,000 that
missed it, by a second. A client had twice ordered a rewrite of 11.6 GB just before the healing, and
that went through steadily at the speed of one node's link. Every seal had been in service for a
minute, so promise 5 held. Neither the check nor the planner was changed, and the seed still fails.

**Mutants, not options.** Rewriting messages can fake some naive policies, but then the test
re-implements the planner. Recompiling one changed file takes a second or two and tests the real
thing. Its price is that the tests quote a few lines of source.

## What it found

No seed gave a wrong answer, lost a seal or passed a budget. One bug broke the barrier; the others
stalled or spun.

| | bug | fix |
| --- | --- | --- |
| 1 | With an object of current lost, two sets of replacements each made the planner abandon a next of the other: 24,214 nexts in one run. | An abandoned next's replacements stay in the one that follows. |
| 2 | An entry stopped right after an offer never reported admitting at it, and pinned that version for ever. | An offer ends when its command is applied. |
| 3 | A lost index was not rebuilt while its segment's compaction was due, which waited for a next that needed the index. | Rebuild regardless. |
| 4 | Deletes that an older fresh segment needed were compacted again and again: 25,532 compactions in 87 s. | Retry only when something older has gone. |
| 5 | A lost file came back one object a second. Rebuilt indexes waited for room charged to the lost ones, and for a limit of 64 at once. | Restore the whole file; a mend takes the lost index's room and has no limit. |
| 6 | A lost input stayed reported after its segment was gone. | Track objects, not files. |
| 7 | Offering an entry the same route a second time sent nothing, and it never admitted again. | Mark offers as sent by command, not by route. |
| 8 | Moves waited for each other's room. | After 5 s a copy that cannot fit gives its new shards back. |
| 9 | While a shard's only copy waited for room, next was abandoned and chosen in a loop: 15,227 times in one run. | Reserve nothing until that copy follows. |
| 10 | A deposed planner opened a session with a node that had just restarted, and so knew no term, and had it admit at a retired version. | Opening a session waits for a commit. |
| 11 | After a resync, room was given away before the node's own slices were counted, and a move deadlocked. | Count them at the first report. |
| 12 | A node with a session had missed the leader's announcement, so its confirmations went nowhere. | Repeat it to everyone. |
| 13 | With a fifth of messages lost, a node resynced every 10 ms. | One session a heartbeat at most. |
| 14 | Gathers queued behind a slow compaction's outputs: 863 segments, against 71 now. Seen first in the benchmark. | Staged lanes by size. |
| 15 | Seals reserved while a shard had no live copy were weighed against no node, and ate the reserve of the one that came back. A compaction that then could not fit kept its shard's garbage from being compacted. | Weigh them again when the copy returns; a stuck compaction holds up no other. |
| 16 | A copy that could not fit had nobody to give shards back to, while an empty node stood by. | It gives them up, and they are placed afresh. |
| 17 | Entries kept an old route until the new one was complete, and it pinned leaving copies in the room that the new one needed. | Offer the incomplete route in that case. |
| 18 | Seals short of room were folded at once, into a step too large ever to fit. | Fold only when nothing else is under way. |
| 19 | A second copy that came back took its node to 99.9%, where no compaction could load. | It follows only while its node keeps room to turn. |

The last five took from 20,000 to 97,000 seeds to appear, and all are about memory during recovery.
That is where any others are likely to be.

Bug 9 was first taken for a stalled next being replaced too eagerly. That got a limit of one in
500 ms, and the loop went on. It had also passed every check, and showed only as a count in one
failing seed's summary, so a rate of abandoned nexts is now a check of its own.

The checks had faults too. They blamed the planner for expiring an entry whose reports arrived but
whose session was void, and for a slice that was dropped while still opening. A late duplicate of a
drain took capacity away after the healing.

## The Spin model

The first model had four versions, delayed reports and searches with references. It passed 3 GB at
14 million states, and with three versions at 18 million. Asserting on routes instead of playing out
searches, and merging a load with its report, gave 9,856,337 states and under a minute for all seven
runs. The model knows no restarts, so it could not have found bug 10.

## The long run

Seeds 0 to 99,999 failed twice at dbd9050 (bugs 18 and 19), and were clean with the fix of fd37296:
1.31 billion events and 2.2 million simulated seconds, in 545 s on 26 threads of a busy 32-core
machine. A seed runs differently after any change to the planner, so a fixed seed's passing says
little. A clean run bounds how often such bugs occur; it does not show that none is left.
The same seeds were clean again at 95a41b0, after the last change to `core`. On a quiet machine the
planner took 468 µs a seal at 300 nodes.

## The planner's cost

300 nodes, 1,200 collections and 400 seals a second at 85% memory kept every check, with no refusal
and a simulated freshness of 87 ms at the median, 268 ms at p99 and 485 ms at most. A seal offered
as the leader crashed was current after 2.1 s.

Profiles led to three changes. Weighing a replacement rebuilt the whole version for each waiting
change and node, and was 46% of all the simulator's time on random seeds. Looking for jobs was 52% of
the planner's time on the large cluster, and is now 19%. Reports that tell only of bytes no longer
cause a pass. The profile is now flat.

The time for each seal was 2.2 ms before the last two, and 1.3 to 2.5 ms after. That is elapsed time
on a machine with a load of 40 to 150, so it shows no more than an upper bound. 4,000 seals a second
needs under 0.25 ms. The run of 1,000 nodes and 12,000 collections did not finish in eight minutes
there, so the simulator has not shown the growth target to be met.

## Tails in most seeds, and the real encodings

Of CI's 3,800 seeds, 3,000 never used a tail, though nearly every real write goes to one. And values passed between simulated processes as the same objects, so a field that the codec dropped could fail no seed.

Now 77 seeds in 100 use tails, and `--no-tails` gives the earlier mix, which `SeedsTest` keeps. Messages and calls between peers and coordinators, committed batches, snapshots and backups are all encoded and decoded (`Encoded`). Searches between nodes are not, since the engine is a model. Nor is the real log used: Ratis owns its threads.

On a busy machine, 100 seeds with tails took 392 s of CPU with the encodings and 341 s without, in one run each. The first 1,000 seeds showed no bug.
