# HEAP-1: Allowed synonyms ended coordinators and nodes

**Found by** a model that tested limits and floods.

**How it showed.** Empty collections that each had 50,000 characters of synonyms used up a coordinator's heap, again at every start. About 250 such shops of ten rows ended a node that was 0.3% full.

**Cause.** No definition was charged to anything. Each had its own lists of strings, and on a node each collection kept its own maps to look them up. `TailWriter` kept the definition of every collection that it had written to, and checkpoints were not charged for an own engine's settings.

**Fix.** `SynonymGroups` packs a list into one text, and equal lists are one instance. A definition is packed as it is read, so a catalog that had outgrown its heap needs about a sixth as much. `CatalogHeap` [charges definitions and collections](../catalog-heap.md). On a node the look-up is a sorted array that only the bounded `SearchCache` keeps, and `TailWriter` keeps 16 MiB of definitions. The packed list is [still uncharged on its nodes](HEAP-4.md).

**Cost.** Creates and new definitions can get `no_room`. A node that searches more than about 120 different lists of the largest size builds their look-ups again as they drop out of its cache.

**Tests.** The first four of `HeapSharesTest`, `VocabularyTest` and `TailWriterTest`.
