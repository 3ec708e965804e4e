# ROW-29: a write that a draft could not take put its own writes out of reach

**Found by** the model that fixed drafts, while it taught the model of every call to change and drop fields.

**How it showed.** A following copy met a value that did not suit its fields. Its publish got 409, with `discard_changes` too, and its own later writes were never served. The collection lost nothing. A draft that does not follow stayed blocked after such a refusal, until its next write.

**Cause.** The write waits for a worker for good, with all later seals behind it. Only a publish that discarded changes lifted it off, and a following copy has no top to lift.

**Fix.** A draft that does not follow is lifted when its publish is refused or given up. In a following copy, each waiting seal of the collection's is marked `Followed`, with the positions that it moved as they were before. While an earlier seal may still fail, marked and unmarked ones are not merged: the planner does not propose it, and the catalog refuses it. A publish that discards takes back every marked seal from the failed one on, with its positions, and the copy stops following. What is published is a first part of the collection's writes, the positions of that part, and all the copy's own writes.

| cure | verdict |
| --- | --- |
| Stop following, and empty the seals that are not converted yet. | Built, and undone. It kept the positions of the writes that it dropped ([ROW-31](ROW-31.md)), and served later writes without earlier ones ([ROW-32](ROW-32.md)). |
| Convert one run at a time, so that nothing behind a failed one is converted. | Not built. A copy whose own writes alternate with a stream's would need a job for each, one after another. |
| Stop following as soon as a job fails for good. | Not built. Searches of the draft would fall behind in silence, and a lost file can be put back. |
| **Mark the seals, and take them back for a publish that discards.** | Chosen. |

A seal that 0.4.0 followed has no mark, and nothing says what the positions were before it. If such a seal blocks a copy, its publish still gets 409: that is [ROW-37](ROW-37.md).

**Tests.** `RebuildTest.itLeavesThoseOfAFollowingCopyWithinReach` was expected to fail, with "cannot be carried over", and passes. `aCopyThatHasGivenUpWritesIsPublishedOnlyByDiscarding` goes on after a refusal. `UnfollowTest` has the catalog's part. `aLineThatDoesNotFitLeavesTheDraftsOwnWritesWithinReach` has the draft that does not follow: without the fix its delete got "not in service yet". The model of every call no longer allows a discarding publish a 409 for this, nor a hole.

**Cost.** A new record in the log, and a mark on each waiting seal of a following copy. A job fails as a whole, so good writes that shared it with the bad one are given up too. A blocked copy's backlog is merged less, so it is overrun sooner.
