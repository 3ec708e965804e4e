# MOVE-1: the retry of a drop destroyed the name's next collection, in another cell

**Found by** a model that tested final replies and cells.

**How it showed.** A gateway lost the reply to a client's `drop()`. Somebody created the name in another cell and wrote 100 rows. The client's own retry dropped them. A retried write was likewise saved twice.

**Cause.** The receipt stayed in the old cell. The new one took the token for one of its own and answered `stale_token`, which says that no attempt has taken effect.

**Fix.** A token from another cell, or from before the name came to this one, gets `expired_token`. From feature level 2, the receipts of calls about a name [go with it](../what-guards-a-name.md). A node that finds no collection asks that cell whether its own request was saved there, before it takes a write to the name's new cell.

**Cost.** A client whose call has had several attempts across a move may be told that the outcome is unknown. A write that follows its name costs one more call.

**Test.** `MovedNameTest`: `noCallTakesEffectTwiceOrAfterItsFence`, `aDropsKeyDropsNoLaterCollectionEvenWithAFreshToken` and `theOldCellSaysWhetherARequestWasSavedBeforeTheDrop`.
