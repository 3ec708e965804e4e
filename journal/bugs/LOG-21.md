# LOG-21: a lone coordinator on an old copy of its directory used numbers twice

**Partly open.** **Found by** a model that tested the operator's tools, on real processes.

**How it showed.** A coordinator refused a damaged log, and said to put the files back. The copy that was put back lacked three writes. It started without a word, and two nodes then answered one version with different rows.

**Cause.** The mark that shows a loss is in the same directory, and went back with it. `accept-loss` did nothing where no damage was seen.

**Fix.** The coordinator asks two witnesses outside its directory. If either knows more, it marks the directory and stops. It does not jump on its own, because the right disk may only be unmounted. `accept-loss` always makes numbers jump.

- *The store.* `Tally` counts, first in the directory and then among the group's notes: at each start, and at most once a second while the catalog changes. A restarted coordinator already answered no call until it had read those notes. Now it also tells no node anything until then, and a count below the store's stops it.
- *The nodes.* Until its first report, a node has been told nothing by this process. So it must know no version or term past the catalog that the process began with, but for [one next](LOG-29.md).

The first fix had only the nodes. We had reasoned that a small write leaves no trace outside the log, so that the store could not help. But the store need not know what was lost. One note that is later than the copy is enough.

| option | outcome |
| --- | --- |
| Note the catalog's term and position. | An old copy that is started a few times with no node raises its own term, and so passes the note. A count that rises only after the comparison does not. |
| Refuse to start until the note is written. | With a full store nobody could then drop a collection to make room. The coordinator waits for one try, and then goes on trying. |
| Acknowledge no change before its note is in the store. | Exact, but every commit would wait for the store, and an outage of the store would stop small writes, promotion and drops. Not built. |
| Jump at every start. | It would hide the loss that it is there for. Each jump also ends the sweep of all older files, so a cluster that restarts would never free what it had abandoned. Not built. |
| Tell a copy by its files' inodes. | A machine or volume that is rolled back keeps them. Not built. |

**Still open.** A copy passes if the store took no note after it was made, and no node that knows more has reported. So it was made in the coordinator's last second of changes, or in an outage of the store that lasted until then, or the store was rolled back with it. A copy that knows of no mark is caught only by a later look if it predates the first worker, or if its first look is at a bare mount point. To the coordinator, such a copy is the disk that a power cut at that moment would have left. Only the third or fourth option can tell them apart or make it not matter. A larger group keeps no tally: its gate covers a minority of old disks, and nothing is promised if all go back together.

**Tests.** `OldCopyTest` sends writes throughout each start of the copy. Without the tally both of its first two cases got 200 for one, the first although its node was running. `numbersAreNotUsedTwiceThoughNeitherANodeNorTheStoreKnowsMore` is the remainder, and is expected to fail. `TallyTest` has repeated starts, a damaged file, a full store, and one that deletes nothing, which is given no more once it has 500 notes. `CellFenceTest.noNodeHearsFromALoneCoordinatorThatHasYetToLookInTheStore` failed without its rule.

**Cost.** While its catalog changes, a lone coordinator syncs one small file a second, and a node or worker puts, deletes and lists in the store for it. No change waits for that. Nodes load nothing from a restarted one until the store can be read, as with a group that has restarted. A copy that lacks nothing is refused too if the coordinator has run since.
