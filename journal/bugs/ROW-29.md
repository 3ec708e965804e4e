# ROW-29: a write that a draft cannot take puts its own writes out of reach

**Open** for a following copy, and fixed for a draft that does not follow. **Found by** the model that fixed drafts, while it taught the model of every call to change and drop fields.

**How it shows.** A following copy meets a value that does not suit its fields. Its publish gets 409, with `discard_changes` too, and its own later writes are never served. The collection loses nothing. A draft that does not follow stayed blocked after such a refusal, so its searches for later changes and its deletes by filter waited until its next write.

**Cause.** The write waits for a worker for good, with all later seals behind it. Only a publish that discarded changes lifted it off, and a following copy has no top to lift.

**What is fixed.** A draft that does not follow is lifted when its publish is refused or given up. A following copy's refusal no longer advises `discard_changes`, and says to make the draft again.

**Why the rest is open.** A discarding publish must give the copy's own writes, a prefix of the collection's, and the stream positions of that prefix.

| cure | verdict |
| --- | --- |
| Stop following, and empty the seals that are not converted yet. | Built, and undone. It kept the positions of the writes that it dropped ([ROW-31](ROW-31.md)), and served later writes without earlier ones ([ROW-32](ROW-32.md)). |
| Empty every followed seal from the blocked one on, and go back to the positions before it. | Not built, for lack of time. A converted seal does not say whether it was followed, and may have been merged with the copy's own. No seal keeps the positions before it. Both would have to be saved in the catalog. |

**Tests.** `RebuildTest.itLeavesThoseOfAFollowingCopyWithinReach` is expected to fail. `aLineThatDoesNotFitLeavesTheDraftsOwnWritesWithinReach` has the draft that does not follow. Without the fix its delete got "not in service yet".
