# ROW-29: a write that a draft could not take put its own writes out of reach

**Found by** the model that fixed drafts, while it taught the model of every call to change and drop fields.

**How it showed.** A following copy met a value that did not suit its fields. Its publish got 409 and the advice to discard changes, and with `discard_changes` it got the same 409. Its own later writes were never served. A draft that does not follow stayed blocked after such a refusal, so its searches for later changes and its deletes by filter waited until its next write.

**Cause.** The write waited for a worker for good, with all later seals behind it. Only a publish that discarded changes lifted it off, and a following copy has no top to lift.

**Fix.** A publish that discards has such a copy stop following, and empties the seals that it has yet to convert. Any other draft that does not follow is lifted when its publish is refused or given up.

**Test.** `RebuildTest.aLineThatDoesNotFitLeavesTheDraftsOwnWritesWithinReach`. Without the fix the following copy got its 409 twice, and the other's delete "not in service yet".

**Cost.** One more record in log format 4. The copy keeps those of the collection's later writes that it had converted, so some may be there without earlier ones.
