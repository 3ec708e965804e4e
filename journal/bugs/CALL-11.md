# A draft that was refused with 400 was made afterwards

**Found by** a model that tested recorded histories under faults.

**How it showed.** A request for a draft named an index of a missing field, and got 400. The field was added, and a twin with the same key and token made the draft.

**Cause.** The node checks a layout before it passes the call on, so nothing was fenced, and no change of the definition made that token stale.

**Fix.** A request with a layout is guarded by the collection's definition, as a change of an index already was. Whatever cures the refusal thus makes the twin stale.

**Test.** `DraftAgainTest.aLayoutFromBeforeTheDefinitionChangedIsStale` failed with "Expecting code to raise a throwable".

**Cost.** One more round trip if the definition has just changed.
