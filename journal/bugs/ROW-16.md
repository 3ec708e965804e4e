# A deleted row's revision did not always survive a publish

**Found by** the model that listed the known bugs of 0.4.0, from the journal and from what testers, also models, had seen by hand.

**How it showed.** A row was deleted with a revision before an empty draft began. Then the collection wrote it again without one, or a carried delete by filter took the draft's own row of that id. After the publish a late write could bring the row back. The model of every call allowed both outcomes.

**Cause.** The old revisions were laid on last, and only for ids that the draft knew nothing of at that moment. What it knew depended on how much of its trail had been carried when a publish was first tried.

**Fix.** They are laid on the draft's own rows, beneath its trail, which is lifted off first if need be. A delete by filter that takes a row on either side leaves the collection's revision, if the row is then gone on both. The model now allows one outcome. See [the design](../replaying-deletes.md).

**Test.** `RebuildTest.aRevisionThatWasDeletedBeforeTheDraftOutlastsWhatCameSince` printed `Expecting empty but was: {"again"=8L, "filtered"=8L}`, with and without `follow`.

**Cost.** An empty draft that follows carries its trail once more at its first publish.
