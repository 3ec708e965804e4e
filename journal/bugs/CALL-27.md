# CALL-27: a plain write to a draft held up its collection's writes

**Found by** a model that tested the fix of [CALL-21](CALL-21.md), which caused it. Rank 2.

**How it showed.** Bulk rows went to `shop/nightly` over plain HTTP while a feed patched the same ids in `shop`. The patches took 8 s at the median, and three of eight got 429. While the store hung, all got 429.

**Cause.** `PlainWriteOrder` kept one queue for a collection and its drafts.

**Fix.** A write waits only for earlier ones that change the same rows: those of its own collection or draft, and for a draft those of its collection.

**Cost.** A draft's write whose hang-up is late can again be saved after a newer write of the collection. In a copy that follows, it then lies on top, as any later write of that draft does. The collection's own rows change only at a publish.

**Test.** `PlainWriteOrderTest.aDraftsWriteHoldsUpNeitherItsCollectionNorAnotherDraft`, which got 429 without the fix.

## A bad body could end the node

The same tester found a second fault of that fix, also of rank 2. To compare ids, the node read bodies that nobody had checked, with a parser that keeps every key of an object. One object of a million keys took twelve times its 12 MB, and two of them ended a node of the manual's size. `RevisedDeletes` read such bodies in the same way. Both now keep no keys, and the worker still refuses repeated ones. `LineIdsTest` reads that body on a small heap.

## Batches that shared no row

Ids were compared by `String.hashCode`. Two batches of 100,000 ids nearly always have such a hash in common, so parallel loads would go one at a time. This was a lead from reading, and is shown by two ids that collide. The hashes now have 64 bits.
