# ENGINE-22: with one copy behind, a refused compaction stopped all later seals

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** One node's engine refused a file that the other took, so its copy was behind. The other then refused to open a compaction. A later seal was not served in 40 s, in six collections of six.

**Cause.** A stalled next was given up only for a change that troubled every copy of a shard. The copy that was behind never came to open next, and so never spoke of the compaction.

**Fix.** Once a shard is stalled, any copy's refusal of a change is enough to give next up and [try its changes apart](ENGINE-15.md).

**Test.** `RefusedOpensTest.soItIsWhileAnotherCopyIsBehind`. Without the fix the seal was not served: "expected: 4L but was: 2L".

**Cost.** While a shard is stalled and some engine refuses one of next's changes, next is chosen anew twice a second.
