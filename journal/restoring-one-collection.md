# Backups in a bucket, and restoring one collection

A shop that was dropped by mistake could come back only with its whole cluster, and none could move between cells. A backup had to be a directory. These choices were made by reasoning and checked by tests. The alternatives were not built, so they have no timings.

## A bucket has no lock, and replaces no file

A directory's backup is safe because one run holds a lock and renames the manifest. Without the lock, one run deletes an object that another has just found present.

| option | outcome |
| --- | --- |
| A lock file with a lease | It rests on clocks, a paused run outlives its lease, and a killed one blocks the next. |
| Overwrite the manifest if its ETag is the same | Not every server has `If-Match`, and one that ignores it says nothing. |
| **Number the manifests, and create each only once** | Chosen. It needs only the `If-None-Match` that the store already probes for. |

Our first version had only the numbers, and we found a hole on paper: a run that begins after another's commit can reuse a leftover that the other is about to delete. So a run lists the files before it takes its image, and deletes only those. The catalog never uses a file again once it has let go of it, so no later run can want them.

An update of a directory reads every object again, and so mends a damaged one. In a bucket that would download the whole backup each time. We first thought of trusting objects that are older than the manifest, but a damaged backup that is copied to a bucket would then pass for ever. The manifest has each file's ETag instead.

We did not put directories on the store's own `DirectoryBackend`. It writes to its directory when it is opened, and a read-only backup must restore.

## The sweep deletes uncommitted files after ten minutes

Copying a large collection takes longer.

| option | outcome |
| --- | --- |
| Create the collection empty, and submit its segments as a pipeline would | Searches see a part of it, and a killed command leaves that part behind. A tail and checkpoints are no changes. |
| Fill a hidden draft, and publish it | A draft needs its collection, which would be visible and empty. |
| The planner's holds, as for a backup | A new leader knows none, and its first act is a sweep. |
| **A lease on the new id, in the catalog** | Chosen. It is two marks among the revisions of calls, which already expire by upload epoch, so snapshots gain no field. A lease that has lapsed or been used is never held again. |

One record then adds the whole collection. Its copies are placed and charged in the same turn. If the adviser placed them later, as after a full restore, two restores could both be let into the same room. A fresh packing is tried first, and then the nodes that the copies had.

The source is read twice, once to check it and once to copy it. Taking the lease makes a cluster no longer new, so a damaged backup would otherwise cost an empty cluster its full restore.

## A collection brings its own clock

A deleted row's revision is dated, inside its segment, by the upload epochs that its cluster has lived through. We nearly missed that. In a cluster that is a day older, every such revision would expire at once, and the replay that follows a restore would bring deleted rows back. In a younger one, dates from the future would expire the new ones. Rewriting the segments would need the engine, and hours. So a collection has an offset to its catalog's age.

## What comes along

Checkpoints do, since a move would otherwise destroy them. Drafts do not: each has an id and a trail of its own, and is work that its maker can do again. Receipts cannot, since each is a hash of a key and the old id.

## A dropped name goes to another cell

Only the old cell knows that it has no such collection, and a create may be on its way there. The sweep of unused names had solved that already, by voiding the homes given so far and waiting for the cell's report. A move does the same for one name, when somebody wants it elsewhere. Freeing each name at its drop would void homes, and every node's hints, at each drop.

Two creates of one name in two cells can now take the name from each other. The loser's node asks for the home again, and is then told that the name is in use.
