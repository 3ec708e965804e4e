# ENGINE-28: a draft's seal with `remove` hid the collection's later writes

**Found by** a model that tested own engines, on real processes.

**How it showed.** A draft showed a write of its collection, because it followed or a publish had been refused. It then replaced one of its own segments by a seal. After the publish, that seal had the higher number. So an engine whose newer rows hide older ones lost the acknowledged write. So did one whose draft withdrew a seal and then got another.

**Cause.** A seal that names segments was treated as a compaction, and did not lift the trail off. But a compaction's outputs keep their inputs' place in the order, and a seal's go on top.

**Fix.** A seal that names only the draft's own segments lifts the trail like any other (`CarryOver.sealing`), and so does the withdrawal of its own seal. Lifting gives the segments new ids, so the seal is saved with those. One that names a carried segment was built for the carried rows, and stays on top.

**Test.** `OpaqueCompactionTest.aDraftThatReplacesItsOwnSegmentKeepsTheCollectionsLaterWritesOnTop` and the case after it, which fail without the fix.
