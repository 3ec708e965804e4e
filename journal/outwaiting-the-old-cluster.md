# A replacement waits the lease out

## The problem

A restore and `forget-cell` [asked the old coordinators](known-to-be-stopped.md) whether they had stopped. A refused connection counted as a yes, so a firewall that rejects connections lost writes with no flag given. Silence needed `--assume-stopped`, which is what every real disaster looks like, and coordinators that ran on then acknowledged writes that nobody saw ([STORE-35](bugs/STORE-35.md), [CELL-17](bugs/CELL-17.md)).

## The rule

A leader now acknowledges changes only under a lease, which a look in the store begins. So the replacing side asks nobody. `Evictor` writes the eviction note, reads the lease that the cluster recorded, and sleeps for that long. A restore from the archive then reads the archive again, and uses that reading. An evicted leader archives the rest of its log meanwhile, so a cluster that took writes until its eviction loses none (`OutwaitedClusterTest`).

Eviction cannot be undone, and it now works on a cluster that is running. So all that can be refused is refused first:

- The old store must show the backup's own cluster, or one whose archive is of the same cell and service. No flag overrides that, since a mistyped store would end a live cluster.
- The backup's files are copied, or in the old store verified.
- For a later cell, the first cell is asked whom the call would replace, and the store must be theirs. `forget-cell` asks through `GET /v1/cells/{cell}/absence`, since it has only a node's address.

## Options

| | verdict |
| --- | --- |
| Skip the wait if every old address refuses a connection, or has the new coordinators | Reasoned. It would give most restores their old time, and it is the guess that lost writes. |
| Skip it on `--assume-stopped` | Reasoned. Operators give that flag when they know least. It only stands in for a store or a lease that is missing. |
| Count from the time in an earlier attempt's note | Reasoned. It compares two machines' clocks. A second run waits again, unless the first got as far as taking the old cluster's mark. |
| Have the first cell's leader write the note for `forget-cell` | Reasoned. Its nodes need not have the keys of another cell's store, and an HTTP call would last a whole lease. |
| Delete the cells' fence too | Not done. It still stops a cell that was down, was written off with `--assume-stopped`, and comes back with its store (`GhostCellTest`). |

## What went wrong

An evicted cell that still reported would have kept the first cell from giving its place away, so it stops reporting. It then never hears that it was forgotten, and `tidemark up` waited three minutes for such a cell. `CellCuresTest` found that. It also found that a replacement which is lost before it has archived anything looked like a stranger in its own store.

## What it deleted

`Predecessors`, fencing on request and the followers' way back from it, the confirmation of an absence, telling every cell of a first cell's restore, and the looks at whether the archive grows. A first cell can now be restored while the others are down, and the old store is reused without deleting a claim by hand.

## What it costs

Every replacement takes one lease longer, which is 30 s by default. Three coordinators lost their disks three times, with one node and 1,000 rows. Both releases ran side by side on eight cores of a busy machine, so only the difference counts.

| from `restore --archive` to the first saved write, s | | | |
| --- | --- | --- | --- |
| 0.6.0 | 4.6 | 5.5 | 9.9 |
| with the default lease | 36.8 | 34.3 | 33.7 |

With a lease of 5 s, single runs took 11 s from the archive, 9 s for `--replace` and 8 s for `forget-cell`. The drill under load was not run again. Its target is 60 s, and it took 8 to 11 s without the wait.

A cluster that has not finalized the upgrade has recorded no lease. It needs `--assume-stopped`, and is given six seconds to see the note. Forgetting a cell that stopped cleanly needs a flag where it needed none.
