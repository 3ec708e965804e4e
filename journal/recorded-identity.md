# Recording which store, and which backup

## The problem

Three things were guessed. A folder named `uploads` meant "this is a store", a time of day meant "restored from that backup", and a missing claim meant "no other cluster is here". Each guess lost data: [STORE-1](bugs/STORE-1.md), [STORE-3](bugs/STORE-3.md), [STORE-5](bugs/STORE-5.md) and [STORE-8](bugs/STORE-8.md).

## Options for the store

These were reasoned, and only the last was built. Nothing was timed.

| | verdict |
| --- | --- |
| A note on each worker's disk | Workers are often started on empty disks. |
| Claim only a store that has the catalog's files | A cluster whose rows are all still in the log has none. |
| A flag in the catalog, and the claim as the proof | Two workers that start at once with different stores both pass. And operators are told to delete claims, so a slip would stop a live cluster. |
| A random mark, of which the catalog records the first | Chosen. The claim stays, and means only "not gone". |

A directory can become another place at any moment, so its mark is looked at before and after each upload. A bucket cannot, so its uploads go by the last look. Reads need no proof, since they have checksums. Only the verdict "missing" does.

A cluster of an earlier release has no mark. Its first worker marks only a store that has one of its files, and either its claim or no other cluster's claim or mark. One that uses no file needs only the second ([STORE-16](bugs/STORE-16.md)). At first a claim or any one file was enough, but 0.4.0 left its claim on every mount point that it met. A model that tested the fix showed that, and also that a cluster of 0.4.0 came back, upgraded, into a store that a restore had taken over (`StoreClaimTest.aClusterOfAnEarlierReleaseDoesNotMarkAStoreThatAnotherHasTakenOver`).

The first design asked for the list of collections before every first mark. A new cell that waits for a restore is fenced and refuses that call, so it could never have been restored into. The answer now says whether there has ever been a collection.

## What it does not cover

The coordinators' notes in `groups/` are read before there is a catalog to ask. To refuse every place without a mark would stop for good a new group that restarts before its first worker has run. So each coordinator keeps a file that says that its cluster has a store, and refuses such a place from then on.

A copy of the store has the mark too, and is told apart by a stamp ([STORE-15](bugs/STORE-15.md)).

A brand-new cluster whose volume is not mounted marks the mount point, [unless the system declares that volume](bugs/STORE-14.md). After the mount it refuses the volume, and its files are under it.

## Backups

A backup is named by its cluster, its position and its time, which every format has or can do without. The restoring command puts that name into the image that it sends, so a restore that an earlier release logged replays as it did.
