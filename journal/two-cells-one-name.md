# When two cells have one name

## The problem

A name could end up in two cells in three ways: a later cell's backup was restored after its names were freed ([CELL-2](bugs/CELL-2.md)), a forced first cell lost a name's home ([CELL-4](bugs/CELL-4.md)), or a first cell was restored from before another cell joined ([CELL-5](bugs/CELL-5.md)). The first cell then refused the whole other cell, while that cell's nodes went on answering searches that carry a version.

## What can be prevented

The first two can. A restore into a later cell now asks the first cell before it is logged, and one call checks the cell's identity and takes its names. Checking afterwards is too late, since nodes serve what they have loaded without asking. A forced first cell waits for every cell's names, as a restored one does.

The third cannot: a backup that is older than a cell holds nothing that tells of it, and such a cluster looks just like one that never had cells.

## Options for the third

These were reasoned, and only the last was built.

| | verdict |
| --- | --- |
| Refuse the joining cell, as before | All its collections stop for one name. |
| The directory's home wins | The home usually has the empty collection that an application has just defined again, and the other has the data. |
| Rename the loser | Drafts, checkpoints and receipts all carry the name. |
| Admit the cell, serve the name in neither, and let the operator drop one | Chosen. Nothing acknowledged is dropped without being asked for. |

The list of cells carries the clashes, so every node knows them. A clash ends when one side reports, having heard of it, that it no longer has the collection. A report from before that proves nothing, since a create may be on its way.

The collection that stays may have lower versions than a client has seen of the other. So both cells jump their numbers when the clash is found, with the entry that a forced group uses. No new way to renumber one collection was needed. The price is one restart of each planner.

## What it does not cover

Until the older cell has joined, the two are separate services, and each serves its own collection. A forgotten cell that reaches a restored first cell before any cell that knows better is served until one reports.
