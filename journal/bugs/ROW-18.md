# `discard_changes` kept the collection's later fields and analyzers

**Found by** a model that recorded histories under faults.

**How it showed.** A draft was checked, the collection got another analyzer and a field, and the draft was published with `discard_changes`. It had both, and no longer found what it had found when it was checked.

**Cause.** Every publish gave the draft the collection's later definitions, and so did every write to the collection.

**Fix.** A draft that does not follow gets them only for a publish that keeps changes. Its trail now holds two definitions: the one that reads its entries, and the one that the draft has taken over.

**Test.** All three cases of `SwitchesTest.discardingLeavesLaterDefinitionsOut` found the field `colour` in the published collection.

**Cost.** A new field in the trail, in log format 4. Such a draft's own writes cannot name a field that its collection added later, which they could once the collection had been written to.

## After a refused publish

The first fix missed this. A publish that kept changes and was then refused, as for `min_rows_share`, had given the draft those definitions, and a later one that discarded changes kept them.

Rewriting the draft's rows without the field was weighed, and is not needed. The draft's own rows and definition are now noted before it takes anything over, so the definitions lie on top with the trail, and are lifted off with it: at a final refusal, for a publish that discards, and before the draft gets a write, a field or index settings of its own. A write that was built while they lay there is built again.

**Tests.** `SwitchesTest.discardingLeavesOutTheDefinitionsThatARefusedPublishCarried` was expected to fail, and found the field `colour`. It now also goes on with the draft in between. `aWriteThatWasBuiltForAnUnfinishedPublishIsBuiltAgain` is new.

**Cost.** The publish after such a refusal carries the trail again. A draft of 0.4.0 keeps the definitions that it had taken over by the upgrade.
