# MOVE-2: a fence did not hold in the next cell of its name

**Found by** a model that tested final replies and cells.

**How it showed.** A fenced plain write overwrote a newer one after its collection had moved. With cells, the fence of a name that had never been used got 200 and stopped nothing.

**Cause.** Fences stayed in the old cell. A name without a home had no cell to send the fence to, and the node took the directory's 404 for a fence that was recorded.

**Fix.** Fences [go with their name](../what-guards-a-name.md), from feature level 2. The fence of an unused name is recorded in the first cell, and then in the name's home if it has one.

**Cost.** Such a fence takes up to three log entries. A name with over 100,000 recent receipts, which is 50,000 fenced keys, gets `backlog` in another cell until they expire. A fence that an earlier release recorded does not move, and those of a cell that is forgotten are lost with it.

**Test.** `MovedNameTest.keysAndFencesLastAsLongAsIfTheyHadStayed`, its seeded test, and `MovedCollectionTest.aFenceOfAnUnusedNameHoldsInWhicheverCellTakesIt`.
