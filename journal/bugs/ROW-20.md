# A field added after a refused publish lacked the collection's values

**Found by** a model that recorded histories under faults.

**How it showed.** An empty draft was made without a field, and the collection acknowledged values for it. A publish got 409. The field was then added to the draft, the next publish got 200, and those values were gone.

**Cause.** The refused publish had converted the trail without the field and laid it on. Only a write to the draft lifted it off again.

**Fix.** So does a new field that the collection has.

**Test.** `RebuildTest.aFieldThatIsAddedAfterARefusedPublishGetsTheCollectionsValues` printed `Expecting actual: ["{}", "{}"] to contain exactly: ["{"price":5}", "{"price":7}"]`.

**Cost.** The trail is carried once more. Until the nodes serve the lifted draft, another change of its definition gets 409, as after any lift.
