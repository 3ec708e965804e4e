# Failure at peak, and retries that multiply

## The problem

At 300 nodes and 400 seals a second, the slowest save took 11 s when the leader was killed, and 28 s after a zone's cut had healed. At 3,200 small writes a second the cell collapsed.

## After a cut

The fault hooks drop frames on a connection that stays healthy, so they cannot show this. We cut a link between two network namespaces by giving each side a wrong hardware address for the other. One side had a coordinator, a worker and a node, the other a worker and a node, and three Java clients wrote 20 rows a second each.

TCP doubles its pause at each loss, so a connection is silent after a cut for up to as long as the cut lasted. This is the longest wait past the healing, on a busy machine: the worse of two runs, and of one for the first two rows' "before".

| client | cut | before | after |
| --- | --- | --- | --- |
| cut off from the only node that it knows | 30 s | 26.2 s | 1.1 s |
| | 7 s | 6.6 s | 1.7 s |
| beside the node that is cut off | 30 s | 0.5 s | 1.3 s |
| | 7 s | 4.3 s | 1.2 s |
| on the healthy side | either | 1.0 s | 0.7 s |

We had suspected the connections between processes. Those were already dropped after 8 s, and cost a few seconds only after short cuts. They now go after 2.5 s without the kernel's acknowledgement, which a paused process still gives. The 26 s were the client's: it never asked a node twice, and doubled the gap between hedges without end. Now the gap stops at 2 s, and a node is asked again on a fresh connection. The first attempt is never replaced, since a call that is only slow would then never end.

That alone gave 6 s for the first row and 3.3 s for the fourth. An attempt on a dead connection was given ten times as long once its node answered others, and attempts that were still connecting could hold all 256 of a node's turns. Mending those took the first row back up, to 29 s. A dump showed 42 calls on dead connections that did not hedge: the cut had used their budget up on hedges that went nowhere. So a call whose node is back from a silence gets one hedge free. By the gaps, the worst case is 4 s.

At 300 nodes, with a zone cut off for 30 s and memory 93% full, the slowest save after the healing then took 4.9 s: a bulk seal that was refused for room. That run was before those three mends.

## After the leader is killed

With writes admitted from the catalog and the retries below, the slowest save at 300 nodes took 4.1 s: 1.2 s for the election, and 2.9 s after the new planner had started. Every write of those seconds ended at about the same moment.

A profile of a take-over of 1,200 collections showed no hot spot. The planner builds its state, and then meets each collection again as its nodes report, and a follower has run none of that code. A save needs two or three turns, and the turns were long.

| option | |
| --- | --- |
| Hold first reports back while seals wait | Moves the long turns behind the first saves, and delays freshness as much. Not built. |
| Bound the collections of a turn | A node's first command must list all of its collections, so sessions would have to wait for the sweep. Not built. |
| **Followers rehearse** | A planner on a private copy of the catalog, with nodes that obey, whenever the log's length has doubled. |

Two clusters of 8 nodes and 1,200 collections ran side by side at 400 seals a second, on 32 cores with a load of over 100, and both leaders were killed at once. That inflates both sides, so only the ratio says anything.

| slowest save | cold | rehearsed |
| --- | --- | --- |
| first pair | 10.2 s | 3.6 s |
| second pair | 15.1 s | 9.4 s |

A rehearsal took 1.6 to 5 s of one thread there. The election is untouched: Ratis looks at its timer only once in each timeout.

In a later run the slowest save took 4.0 s, and its attempts show why. The hottest collection's first seals waited over 500 ms for the nodes to report, so the planner refused the next as a `backlog`, and the client paused. Fewer writes do not shorten a take-over, so in a leader's first 5 s as many may wait as behind a long load. We passed over waiting only for the holders' first reports, since the planner's turns stay long for a second or two after those. In [the one run since](full-size-0.4.0.md#faults-at-the-peak), the slowest saves met no refusal and still took 4.1 s.

## A worker that is silent

A node gave a worker a second, and one more for each 500 KB, before it asked another. So bulk writes waited 4.3 s for a worker that a cut had taken away. The worker is now probed every 500 ms whatever the write's size, and is left when a probe has had no answer for a second. One that answers keeps its time, so nothing is built twice for being large.

## One layer retries

| layer | did | does |
| --- | --- | --- |
| client | Sent each refused write again every 0.5 to 1 s, for a minute. | Takes retries from a budget that successes fill. |
| node | Sent a write to up to four workers if one refused it or took a second. | Passes a 429 on. Asks a slow worker whether the catalog is answering it, and tries another only if not. |
| worker | Sent a call to the leader again after 2 s, and 4 s. | Reminds the leader of it, and sends it again only if it was lost. |

To drop the worker's timeout altogether would leave a lost reply waiting for 10 s, and to call the old attempt off would cost it its place in the queue. A reminder is an empty frame.

A stub that takes 200 writes a second and refuses the rest was offered 400 a second by the Java client:

| requests a second, in seconds | 5 to 10 | 10 to 15 | 15 to 20 |
| --- | --- | --- | --- |
| before | 3,574 | 4,844 | 6,193 |
| after | 820 | 821 | 821 |

Both saved 200 a second. A budget that fails a call when it is empty would be simpler, but callers expect a write to be tried until its time is up, so they wait for it. With one retry for each success a line of waiting calls would drain one at a time.

We could not make a cell collapse on one machine. With its coordinators held to one core, the old and the new release both saved 5,000 to 6,000 writes a second of 12,000, and the client's own limits were reached first. At 300 nodes, with these changes and the new planner, 3,200 writes a second were saved with a p99 of 248 ms.
