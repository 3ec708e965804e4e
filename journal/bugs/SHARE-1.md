# SHARE-1: One tenant's fences stopped every other's writes

**Found by** a model that tested limits and floods.

**How it showed.** Fences of 1,000 keys, sent to 40 collections in turn, got another tenant's keyless writes refused.

**Cause.** A call was asked whether its collection was within its share, and not whether it would be afterwards. The last fence overdrew the room, and then nobody had a share.

**Fix.** `Receipts.requireRoom` takes the amount. Small fences through many collections could still leave next to nothing, so each collection is also assured of an equal part of an eighth of the room, and of two receipts at least.

**Cost.** A crowded epoch can keep that many more receipts.

**Tests.** `ReceiptSharesTest.byFencesOfAnySizeThroughManyCollections`.
