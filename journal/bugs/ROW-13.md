# A pipeline's swap on an older segment stopped all later writes

**Found by** a model that tested rows, drafts and searches.

**How it showed.** A text field was added, and a pipeline swapped that field's index on a segment from before it. The swap got 200, and no later write was served.

**Cause.** The verifier took the index, which is sound and empty. A node refused the segment for having an index of a field that its rows lack.

**Fix.** A node takes such a segment, and leaves that index out. Refusing the swap would have been as short, but would have left a collection that 0.4.0 stopped as it was.

**Test.** `DefinitionTest.aSwapOfAFieldThatIsNewerThanItsSegmentIsServed` printed `file0@0 has an index that no field needs`.

**Cost.** None.
