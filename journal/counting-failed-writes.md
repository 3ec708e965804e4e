# Counting failed writes where they are answered

## The problem

Each [problem](health-and-quotas.md) was made where its cause was known: the planner knew of room, and a worker of its store. A cause that nobody owned showed nowhere. With the worker cut off from the nodes, every process was right to call itself healthy, and every write failed.

## Options

| option | outcome |
| --- | --- |
| A warning for each cause, such as a node that cannot reach a worker | Passed over. The next cause would be missed in the same way. |
| A leader that makes trial writes | Passed over. It needs a collection to write to, and tries only one path. |
| An alert on `tidemark_refusals_total` | Passed over. Status and the console would still say nothing, and the series names no collection. |
| Each node counts what it answers | Built. `WriteOutcomes` sits where the HTTP reply is made, so it sees any cause. It goes to the leader in the health report that nodes already send, and the planner's thread has no part in it. |

Counting errors was not enough. Under a hanging store a write of 1 MB had not failed after 20 s, since each of its six attempts gets 12 s. So a write that has had no answer for 5 s is a problem too, of a milder kind, because a very large write may take that long. A client that hangs up first has seen a failure, and is counted as one, unless it [may have hedged](bugs/STATUS-4.md).

A 4xx is the caller's mistake, and is left out: otherwise any token could page the operator. A 429 for load counts as `backlog`, so that an import pages nobody. Refusals for room and quota stay with the planner, which knows when they are cured.

Failures are shown until there has been none for 10 s. Clearing at the next success would hide a store that fails a third of the writes.

## Measured

One run each, with two nodes, one worker and one writer of 1 MB batches, on a machine with a load over 100. Status was read once a second for 20 s.

| fault | first shown | looks that showed it | gone after the cure |
| --- | --- | --- | --- |
| store `hang=1` | 6.3 s, as unanswered; the store's warning at 12.5 s | 15 of 20 | at the next look |
| store `error=0.8`: 11 of 34 writes failed | 3.2 s | 18 of 20 | 10.9 s |
| the worker cut off from the nodes | 6.1 s, as unanswered; 9.2 s as failing, with the cause | 15 of 20 | 10.3 s |

## What it does not do

A node reports to its own cell. A write that entered through another cell is in the service's `health`, but not in its collection's status. Two nodes' troubles with one collection are one problem, but a collection with two kinds of refusal counts twice in the console's "Refusing writes".
