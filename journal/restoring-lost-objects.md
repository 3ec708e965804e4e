# Putting back one object of a lost file

A seal is one upload, so its rows and indexes are ranges of one file. Nodes load and free those
objects separately: after an index swap, a node holds a file's rows but not its old index, and the
shards of a large seal sit on different nodes. So no node can be counted on to rebuild a lost file.

| option | why not, or why |
| --- | --- |
| Write the file again with holes. | Two nodes that each hold one range would overwrite each other, and S3 cannot patch a range. A file would no longer be written once. |
| Upload under a new name and record that in the catalog. | It needs a new kind of change, and a new version of every view that uses the object, while promotion is blocked on that very object. |
| **A side file for each object, which reads fall back to.** | Idempotent, from any node, with no catalog change. |

These were compared by reasoning; only the last was built. A healthy read pays nothing for it. A
delete pays one listing of `restored/`, which is nearly always empty. The side files share that one
folder so that a batch of deletes needs a single listing, not one for each file.

Calling an object lost sets off repairs and can block a collection, so the store is slow to say it.
An unmounted directory, a missing bucket, a 403 and a connection that closes mid-body are all
transient, and bad bytes are read twice.
