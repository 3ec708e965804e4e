# The Java client: transport and hedging

The client is also the load generator's, so it must make thousands of searches a second. It must
lose no search to a paused node, and may not bring Netty into an application.

## Transport

Open loop against a server that answers at once, with four processors for the client's JVM, on a
shared 32-core machine at a load average of 14 to 20. Each run warmed up for 11 s, and then took 5 s
at 10,000 and 5 s at 2,000 searches a second. CPU is the whole process's, pacing included.

| transport | CPU µs a search at 10,000/s | p99 ms at 10,000/s | CPU µs at 2,000/s |
| --- | --- | --- | --- |
| **HttpCore's blocking connection on virtual threads** | 240, 214, 234 | 2.3, 24, 1.1 | 509, 380, 476 |
| `java.net.http`, virtual-thread executor | 611, 623, 543 | 4,220, 4,812, 2,824 | 1,641, 1,041, 1,718 |
| `java.net.http`, direct executor | 538, 409, 637 | 5,311, 2,547, 5,315 | 990, 1,174, 1,550 |

`java.net.http` (commit 3a587a7) could not hold 10,000 a second and timed searches out in four runs
of six. It never recovered within a run, so its last column shows a client in collapse, not its cost
at 2,000 a second. HttpCore is one jar with no dependencies. On a virtual thread an interrupt ends a
socket read, which gives cancellation and deadlines with no further machinery.

A search costs twice as much at the lower rate, which points to wake-ups and not to parsing. Running
the first attempt on the caller's own thread should save some of them, and has not been tried.

## Hedge on silence, not on slowness

A timer on each search cannot tell a paused node from a busy one, and doubles the load just when
there is too much. So the client hedges after 75 ms only if the node has answered *nothing*, to any
caller, for that long. A node that is still answering gets 750 ms. A silent node is then avoided for
as long again as it has been silent, from 250 ms to 4 s, so that few searches pay even the 75 ms.

With eight nodes, 1,000 searches a second over six collections and one node stopped for 7 s, three
runs on a warm cluster failed no search. The worst second's p99 was 100, 92 and 39 ms, and the
slowest search took 130 ms.

**What failed.** Against a cold cluster on a starved machine, the first version exhausted a 512 MB
heap. We took the cause to be that every node seemed silent, so that each waiting search held up to
three connections. Now it does not hedge onto a node that also seems silent, and keeps at most 256
connections to a node. A like run, at a load average of 85, kept within the heap. The cluster itself
was overloaded there, and 5,836 of 24,000 searches failed before it caught up. The first box-size
benchmark run showed the same: 10,000 searches in flight had become 20,000 sockets. So hedges also
have a budget, a burst of 500 and then a tenth of calls, and pauses grow faster after repeated 429s.
The effect of those two has not been measured.

## Learning the entries

Polling each collection's status would need a coordinator, and 1,200 calls a period from every
client. Instead a search asks, at most once a second for each collection, for the entries in a reply
header, which the node fills from its own directory. An idle collection costs nothing, and routing
goes on through a control-plane outage.

## Carrying versions and not changes

The client adds `min_version` by itself, but not `min_change` after its own writes. One client is
shared by all of an application's threads, so a single blocked seal would stall every search of that
collection, although current could still answer them.
