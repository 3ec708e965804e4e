> Partly overtaken by [Fencing a cell that has been replaced](ghost-cells.md): what a restored or forgotten cell does when it wakes.

# Cells behind one address

One planner saturates well short of the 8,000 seals a second that the growth target needs with half to spare: `scale.md` has the curve. The first plan was cells that share only a directory of names and version floors. The options below were weighed by reasoning, and only the chosen ones were built.

## Who owns a name

| option | outcome |
| --- | --- |
| Hash the name | No directory, but adding a cell moves names, and an existing cluster's names are all in the wrong place. |
| A Raft group for the directory alone | Three more processes to run, for one entry a create. |
| The first cell's catalog, with a name freed by its drop | Freeing races with a create that has its home and has yet to arrive, so it needs a second round with fencing, and a floor carried back from every drop. |
| **The first cell's catalog, with a name bound for good** | Chosen. A create is two idempotent steps, and a crash between them leaves only an unused home. One catalog issues all of a name's versions. |

The price is a directory that grows until it is [nearly full](bugs/CELL-9.md), at 100,000 names, and that a collection cannot move.

We first thought that a permanent home made floors unnecessary. It does not: a name that was dropped before the second cell joined left no record, and would have started again at version 1 elsewhere. So a home comes with the first cell's floor. The same number covers a restored directory and a forgotten cell.

## Who talks to whom

| option | outcome |
| --- | --- |
| Every node links to every cell's coordinators | Each group again has 1,000 peers, and node ids collide between groups. |
| Copy the whole directory into every catalog and node | Every create is an entry in every log, and one made just before an outage may not have spread. |
| Each node asks the directory once for each name | 1,000 nodes by 12,000 names is 12 million calls on one planner, and none while it is down. |
| **Ask a node of each other cell** | Chosen. It already has its cell's names in memory. Only the list of cells is copied, and that changes only with their gateways. |

A node's memory can hold a name that was dropped long ago, so its answer is a hint, and "not found" is believed only once the directory names that same cell. That also heals every node's cache after a restore, with no invalidation. In exchange, a name that no cell has gets 503 and not 404 while the first cell is down.

A call to another cell's coordinators is never hedged, since a spare drop on a paused node could hit a later collection of that name. A greeting is hedged in its place, and the call goes to the node that answered.

## Costing one cell nothing

A node that has heard of no cells answers by itself, with no look-up, and the catalog records no names. What if it has merely not heard yet? The list of cells leaves each coordinator when the entry is applied, on the connection that carries its answers, and so ahead of them. The node looks again after a refusal, and the planner refuses any create that lacks a home. We missed at first that a write's refusal comes by way of a worker, so it is now followed by one read of the log.

A joining group records its name in its planner's very first batch. Had that waited for the first cell to answer, a create could have slipped in and made a collection that the directory never saw.

## Lists that lack a cell

A 200 with a list of missing cells would mislead every program written for one cell: it would take an outage for a drop. So the default is 503, and a partial answer must be asked for.

## Choosing a cell

By bytes alone, a burst of empty collections would all go to one cell, and it is seals and not bytes that fill a planner. Each collection therefore counts 1 MiB more, and the first cell adds what it has handed out since a cell's last report. Two generators creating 72 collections at once in three cells gave 24 each. Six made one by one in two cells gave 4 and 2, probably because a report that falls between a name's binding and its create misses it. The next report corrects that, but it kept the first chaos run from filling, so chaos now names the cells.

## What was run

| run | result |
| --- | --- |
| A cluster made by 0.1.0, with TLS and tokens: upgraded, joined by a cell, each cell lost and restored, and the second forgotten | Rows were kept and versions rose. A name created after the first cell's backup stayed in its cell. |
| `chaos --cells 2 --nodes 4 --memory 16m --fill 70 --rate 60`, seeds 1 and 2, on 3 cores | 87 and 57 faults, and 21,298 and 24,193 answers. Every promise held. |
| 40,000 searches of 100 rows over plain HTTP from 8 threads, three times after a warm-up, on a busy machine | All nodes together spent 120 to 140 µs of CPU on a search at its entry, and 320 to 443 µs through another cell. The Java client pays that once for each collection. |

The simulator still runs one cell. `RegistrarTest` covers the directory's rules, and `CellsTest` the real processes.
