# Whose word opens the first cell

Release 0.7.0 replaced much of this: [a replacement waits the lease out](outwaiting-the-old-cluster.md).

## The problem

A first cell that has been down waits for another cell's word. A restore finds it stopped, but it can start again, and any cell that has not heard of the restore opens it ([CELL-17](bugs/CELL-17.md)). It must stay closed, and a first cell that has only restarted must still open while most other cells are down.

## Options

| | verdict |
| --- | --- |
| Warn the cells that run, in memory | Built for [CELL-16](bugs/CELL-16.md). A restart forgets it. |
| Refuse the restore until every cell has joined the new cluster | Reasoned. Every cell's coordinators restart before the restore can begin, and a stale `--join` undoes it. |
| The first cell waits for all the others, and the restore tells one | Reasoned. One cell that is down keeps a restarted first cell closed. |
| The first cell listens to its oldest cell alone | Reasoned. The same, if that one is down. |
| The first cell waits for one, and the restore tells all, in their logs | Built. |

## The rule

The cells that a restore tells, and those that can open the first cell, must be the same.

- The restore asks the cells of the backup and of the new cluster for their lists, and then the cells on those. It is refused unless all answer, and unless every first cell on any list is stopped. Then each puts those groups in its log, and the restore looks once more whether they are stopped.
- A cell's leader vouches for a group only after it has confirmed its office, and not if its log has that group. The confirmation is for a leader that slept through the notice and its own deposition.
- The first cell takes the word only of coordinators on its list. A *newcomer* is one that some other cell has not yet reported knowing. Any cell on the restore's path knows all the rest, so only a newcomer can be missed, and its word alone does not count. The word of all cells together does, or two newcomers would wait for each other.

A first cell that is told no puts that in its own log, and takes no call again, not even `forget-cell`. Nor does a cell let a first cell that it knows to be replaced fence it. That one could otherwise forget its cells, and wait for none.

## On the operator's word

`--assume-stopped` is also how a trial copy is made, and the live cells must not be told then. So it tells only cells whose first cell it finds stopped, and only of such groups. The new first cell has the silent ones on its list, and a cell learns of them when it joins. If the first cell that it leaves has come back, it tells that one too. One that answers the restore is [not replaced until it stops](bugs/CELL-21.md).

To have every move put the former first cell on record was weighed. One mistyped `--join` would then end the real first cell for good.

## What we first got wrong

Our first rule counted cells that a restored directory has yet to meet. A service that is restored cell by cell would have closed its first cell from the second restore to the last.

We also let any coordinators that answered under a stopped cell's name stand for it. `CellHistoriesTest` found at step 65 of seed 44 that they may be a forgotten cell's, with the real one untold. Only those that have joined the new cluster count now.
