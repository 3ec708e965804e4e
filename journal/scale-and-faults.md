> Partly overtaken by [A higher claim takes room anywhere in the cluster](room-anywhere.md): the stalls for memory, and nodes taken for dead.

> Partly overtaken by [What may cost a leader its office](staying-in-office.md) and [Dead rows that nobody reported](dead-rows-on-split-copies.md): the changes of lead, the slowest save and the checker's breach.

# Running 0.3.0 on many machines

Virtual machines of 4 or 8 cores, driven as in [Benchmarks](../docs/benchmarks.md#from-many-machines).
Every figure is from one run. Most of the time went on getting a run to start, and each attempt
found something that no smaller test had.

## What stopped the runs

| attempt | what happened | cause | what was done |
| --- | --- | --- | --- |
| 1,000 nodes | Nothing settled, and live nodes were taken for dead. | Eight generators polled the list of 12,000 collections, which took all of the planner's thread. | Equal listings share one answer, and get a tenth of the thread (`Inbox`). |
| both sizes, on MinIO | 178 collections had lost a saved file. | A hedge that was cut short deleted the winner's file. | [No upload overwrites](one-hedger-and-the-scrub.md#a-hedge-under-the-same-key-lost-data-on-minio). The next loads lost none. |
| both sizes, on MinIO | The store answered 429, and saving all but stopped. | Distributed MinIO on 8 and on 32 cores. The runs of 0.2.0 used separate servers without syncing. | A stand-in for S3 took its place: a small HTTP server that spreads keys over machines and never syncs. So no figure below is a real store's. |
| 300 nodes, loading | 206 nodes were taken for dead, and the planner stayed at 100%. | Four stacks of four were in one round of the allocator, which had no bound on its search. Silent nodes then gave it more to search for. | A round takes no further collection or node after a fixed effort. |
| 300 nodes, loading | The lead changed four times in 33 s. | The stand-in had run out of memory and died, and the planner was busy with stalled loads. Why that cost the lead is not known. The heap was 8 GB. | Not fixed. The last run had 20 GB, a live store and one term. |
| 300 nodes, loading | Writes stopped with nodes at 95%. | Our budget of 258 MB a node was too small for the rows before compaction. | The nodes were restarted with 304 MB. |

The allocator's bound was not timed by itself: the store changed with it. It is soft, since one
collection's moves are made together. The first version also cut those short, and bounded moves for
heat. A hot spot then took 4.6 s to get its copies in `HeatTest`, so both were taken out. The large
runs and the chaos seeds below had that first version.

The bound also changed the order of moves in `ZonesTest`, where one search was then refused. The
simulator forwarded a search to one entry only, while a real node tries four and then asks the
catalog. The simulator now tries four. A reviewer who had not written the change compared the two.

## 1,000 nodes in one cell: missed

`tiny --scale 1`, with 25 nodes on each of 40 machines, 6 workers, and the stand-in on one machine of
4 cores. The 12,000 collections loaded in 50 s and settled 43 s later.

At 4,000 seals a second the cell kept up for about 20 s. It then saved 1,100 to 1,500 a second, going
by one generator of eight, and we stopped it before it had drained. No checked answer was wrong.
Nearly a third of one worker's small seals had gone by the store, which means that the log's 64 MiB
were full, and the stand-in took 750 ms for a put. A submit took 225 ms on average, with the planner's
thread 65% busy. The likely cause is that compaction cannot empty the log of 12,000 collections as fast as it
fills. The bound does not grow with the cell. No lower rate was run, so there is no curve.

**Power loss.** On that cell, 40 writers each sent rows one at a time while all 49 machines with a
coordinator, worker or node lost power together. All 9,489 acknowledged rows were counted
afterwards, with 13 whose answer had been lost. The 40 collections answered within about 30 s of
the restart, and all 12,040 had settled within a minute.

## Tidewell's size

The [figures](figures-0.3.0.md#many-machines) are of the last attempt: 6 nodes on each of 50 machines in three
zones, 12 workers, 3 coordinators, 8 generators, and the stand-in on 18 machines with `--store-conditions slow`.

The 269 million rows were saved in 234 s, with the stop for memory. They then took about 320 s to settle. Twelve
workers spent most of their job time on summaries, at 10 s each, so we added 50 workers until it
had settled. Compaction took the rows from 87% of the nodes' budgets to 55%. Our wrong guess was that one budget
could fit both the load and an 85% run. It needs a second restart, with a smaller one.

The faults came in one run of 140 s at the same load:

| second | fault | slowest save | slowest answer | unanswered |
| --- | --- | ---: | ---: | ---: |
| 4 | the leader is killed | 5.8 s | 3.9 s | 0 |
| 20 | two machines with 12 nodes lose power | 0.6 s | 0.3 s | 0 |
| 50 to 65 | a zone's 102 nodes are cut off | 20.6 s | 0.3 s | 1 |
| 78 to 136 | every node restarts, zone by zone | 4.0 s or less | 5.2 s | 2,361 |

The slowest save began during the cut and outlasted it by a few seconds. That fits a request sent
to a node that was then cut off, and retried only at its timeout, but we did not trace it. Our
restart went by the clock, a machine a second with four seconds between zones, and did not wait for
`safe_to_stop`. The unanswered searches begin where the second zone does, so both copies of some
collections were probably down. A restart that waits was not run.

## Chaos, the simulator and the independent check

Twenty chaos seeds ran on the code of the large runs, with `--seconds 30 --rounds 3`, each on 8 cores.
Eighteen kept every promise. Two never finished filling, before any fault, and we stopped them after seven minutes. Both are open:

- **Seed 15.** A write waited for 264 KB on a node at 96%, while two nodes were at 67%. No shard was moved to make room.
- **Seed 19.** Every collection said `settled` with all nodes at 94 to 96%, and they held more bytes than the asked copies need. What the filler waited for is not known.

Earlier planners of this release failed 13 and at least 7 of the 20, with five rounds, all on promise 5.
No run had a wrong answer. The simulator's seeds 0 to 19,999 were clean on the same code.

A reviewer who wrote none of the code listed the promises and checked them with a client of their
own, under faults and load. They found three breaches, all since fixed: a restore forgot deleted rows'
revisions, an emptied collection kept its memory, and a burst of 5 MB in the log could stop replication.
Their checker then ran clean six times on this code. Three more runs followed at `4cdcc0ce`, and
**one found a breach, which is open**: with two cells, two of its clients, which change settings and
publish drafts, did not finish their last calls within 120 s of healing. Every other rule that ran held. The cause is not known.
The checker does not cover engines of
one's own, pipelines, vectors, typos, S3, TLS, five coordinators or restored cells.

`chaos --engine` with the Parquet example, every kind of fault and two rounds (seed 21, at `4cdcc0ce`)
**failed**, and was [then mended](engine-protocol.md#chaos-with-every-fault). It had no wrong answer. CI's run has six kinds of fault.

- Five deadlines were missed. Opaque collections were still waiting for memory 120 s after healing.
- Two replacements got a 400 for a failed checksum. An injected store fault is the likely cause, and such a refusal should then be retryable.
- The neighbour cluster's check failed with "the collection has no field title". It probably assumes built-in collections.

## The last checks

These ran on the system as it is released, whose code is that of `b5acde44`. [The figures of 0.3.0](figures-0.3.0.md#failures) have the results of chaos and the simulator.

Of the simulator's seeds 0 to 99,999, **seed 34141 fails, and is open**. A minute after its load had stopped, a collection of 30 GB still had three changes waiting. They were compactions, 182 in the run, and one node was loading them at a little over one a second. Nothing was stuck and no answer was wrong. We did not find out why so many were owed, and left the deadline as it is.

A second reviewer, who also wrote none of the code, took over the independent checker. They added pipelines, an engine of one's own, sources' positions, floors after a restore, five coordinators, brief faults, and equal hits for vectors and typos. Their runs during the work found that a pipeline's seal got 400 where the manual says 409, which was mended. Run against an older commit as a control, the checker did not find [the follower that stayed behind](followers-left-behind.md).

Of nine runs on the final code, eight were clean. **One breach is open.** With nodes kept 85% full, a following draft of 137 KB gave way for memory and stayed `blocked` by 689 KB, with 1.2 MB of followed writes unserved. It stayed so after a restart with no load. Discarding it and making another worked, and its collection was never harmed. An attempt without faults did not reproduce it. By reading alone, `ReplicaAdmission` asks room for current, next and staged at once, and never gives up a draft's next.

The checker does not cover freeing under load, restored cells, `replace-member`, lost objects, S3, TLS, power loss, clock jumps, the client libraries or imports.

That reviewer read promotion and the barrier in one sitting each, and `Ledger` too, but not its package. In the way were `Share`'s eight sums by position, the density of `lack` and `delay`, and `ReplicaAdmission` asking by one right and waiting by another.
