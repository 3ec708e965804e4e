# One search by lists of days took a node to 1.9 GB

**Found by** a model that tested rows, drafts and searches.

**How it showed.** A `query` of eight words with 60 lists of 1,024 days, on eight rows, took both nodes to 1.9 GB.

**Cause.** Each day became a filter inside an `any`, each of those has a block of scratch space, and all that was built again for each level of the query.

**Fix.** A list of days is one condition with sorted ranges, and a search's levels share its filters. See [the design](../conditions-as-written.md).

**Test.** `WholeDaysTest.aSearchTakesNoMoreHeapForDaysThanForInstants` measured 288,171,256 bytes allocated for one level, where the same list of instants took 2,252,392.

**Cost.** None.
