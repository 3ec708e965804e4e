# `discard_changes` kept the collection's later fields and analyzers

**Found by** a model that recorded histories under faults.

**How it showed.** A draft was checked, the collection got another analyzer and a field, and the draft was published with `discard_changes`. It had both, and no longer found what it had found when it was checked.

**Cause.** Every publish gave the draft the collection's later definitions, and so did every write to the collection.

**Fix.** A draft that does not follow gets them only for a publish that keeps changes. Its trail now holds two definitions: the one that reads its entries, and the one that the draft has taken over.

**Test.** All three cases of `SwitchesTest.discardingLeavesLaterDefinitionsOut` found the field `colour` in the published collection.

**Cost.** A new field in the trail, in log format 4. Such a draft's own writes cannot name a field that its collection added later, which they could once the collection had been written to.

**Still open.** A publish that keeps changes and is then refused, as for `min_rows_share`, has given the draft those definitions, and a later one that discards changes keeps them. Taking a field away again needs the draft's rows rewritten, since a compaction may have built them with it. `SwitchesTest.discardingLeavesOutTheDefinitionsThatARefusedPublishCarried` is expected to fail.
