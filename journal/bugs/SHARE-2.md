# SHARE-2: Deletes with revisions pass a quota

**Found by** a model that tested guards and floods.

**How it showed.** Deletes with revisions, of ids that did not exist, took 31 times a collection's quota and filled its node.

**Cause.** Every delete was exempt from the quota, though these free nothing and stay for days.

**Fix.** They count against it, in seals and in the tail. As on a full node, the node that takes a refused batch looks its ids up, and sends it again as exempt if all have rows.

**Cost.** Past its quota, a collection refuses a batch in which some delete has a revision and no row. A node of the last release does not make the second attempt.

**Tests.** `RoomCheckTest`.
