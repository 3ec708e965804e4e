# TENANT-1: New collections pile up on two nodes

**Found by** a model that tried other systems' public reports about growth on this one.

**How it showed.** 24 collections were created together on four nodes that were about equally full. Their copies all went to the two emptiest, and had to move as they filled.

**Cause.** An empty collection weighs nothing, so placing it did not change which node was emptiest. The price of a copy also grew with its node's budget, so the smallest node won every tie.

**Fix.** For such a collection, nodes are ranked as if each empty copy had grown to the cell's mean size, with full nodes last (`Cluster.byFillOnceGrown`, `NewCollectionsTest`). These imagined bytes take no room, so they move no real data.
