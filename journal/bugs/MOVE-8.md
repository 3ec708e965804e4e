# MOVE-8: restoring one collection forgot its keys

**Found by** a model that read the manual, which admitted it.

**How it showed.** The retry of a write was saved again after a move, over any later write of those rows.

**Cause.** A receipt's key is a hash of the collection's id and the caller's key, and a restore gives a new id.

**Fix.** From feature level 2 a restore takes the source's recent receipts along, and the collection looks keys up under [its former ids](../what-guards-a-name.md) too. They keep their ages. The time since the backup counts, by the clock of the machine that restores.

**Cost.** Receipts cannot be traced to their collections, so a restore within 12 minutes of its backup may copy nearly all those of the source cell. It gets `no_room` if they do not fit. If that clock is minutes ahead of the backup's, keys are forgotten that much early.

**Test.** `MovedNameTest.aRestoredCollectionKnowsJustTheKeysOfTheWritesThatItHas`, its seeded test, and `MovedCollectionTest.aMovedCollectionHasItsRowsKeysAndFences`.
