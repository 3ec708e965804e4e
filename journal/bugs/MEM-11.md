# MEM-11: `safe_to_stop` said yes when the other copy could not carry the searches

**Found by** a model that ran the [full-size trial](../full-size-0.4.0.md) of 0.4.0.

**How it showed.** A rolling restart at the peak left 0.89% of searches unanswered. Nearly all were of one hot collection with two entries, and then one.

**Cause.** The answer asked whether other copies were in sync and [warm](../warming-up.md), and never how busy they were.

**Fix.** `Takeover` hands the node's heat, shard by shard, to the other copies in proportion to their spare cores, and sums it over collections. The node is safe only if none would pass 80% of its cores. That is twice the share at which heat adds copies, so the wait ends by itself where there is room. An even split was passed over: it says no when one copy is busy and another idle, and entries avoid the busy one.

**Test.** `ListingsTest.aNodeMayStopOnlyIfTheOtherCopiesCanCarryItsSearches` and the two after it. Without the fix no node was unsafe, where two at 60% each should be: `Expecting actual: [] to contain exactly in any order: ["n1", "n2"]`.

**Cost.** A rolling restart under heavy load waits for more copies, or for the load to fall.

**Not shown.** The full-size restart was not run again, so the 0.89% stands as the last figure. That trial also stopped several machines at once, and its nodes shared cores. The answer knows of neither.
