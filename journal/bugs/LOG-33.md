# LOG-33: A group whose disks are all old uses numbers again

**Found by** a model that restarted three coordinators on copies of their disks, beside a running node.

**How it showed.** A new write got the number of a lost one. The node took the tail entry that it still held for the new write, and served the lost rows in its place.

**Cause.** Members of a group check only each other's disks. The tally in the store and `OldDiskCheck` guard a lone coordinator alone.

**Fixed in part.** A node discards its tail if a new leader names a shorter length than it has been told is in service (`LocalTailTest`).

**Why it is open.** The numbers are still used again, so a node that first hears from the group after as many new writes keeps the wrong ones. The group must notice that it went back, and make its numbers jump. `ForcedGroupTest` has the expected failure.
