# ROW-37: a following copy that was blocked before the upgrade could not be published

**Partly open.** It is what was left of [ROW-29](ROW-29.md). **Found by** the model that fixed that.

**How it showed.** A write that 0.4.0 saved does not fit a following copy. After the upgrade its publish got 409, with `discard_changes` too, and said to make it again. The collection lost nothing. The copy's own writes had to be sent again.

**Cause.** That publish must leave out the collection's writes from that one on, and give the stream positions from before them. 0.4.0 did not mark those seals, and kept no earlier positions.

**Fix.** Two earlier attempts concluded that neither is in what it stored. Often both are, and `UnmarkedSeals` works them out:

- A seal is the collection's if it still has the collection's files, or lies wholly after the copy's last own write. It is the copy's if it is as it was saved, with the copy's files.
- The positions are those of the draft's start if none has moved since, or if the blocked write is the first that the copy followed.

The publish then goes on as for marked seals. It needs feature level 2, since the release before cannot replay the record for an unmarked seal.

**Still open.** If a merged seal behind the blocked one may have writes of both, or a position had moved before the blocked write, the publish still gets 409. 0.4.0 stored the same for histories that need different outcomes, and a guess gives [ROW-31](ROW-31.md) or [ROW-32](ROW-32.md). The refusal loses nothing. `OlderDraftsTest.oneWhoseWritesWereMergedIsPublishedToo` is expected to fail.

**Cost.** None.

**Test.** `OlderDraftsTest.aBlockedOneIsPublishedByDiscarding` was expected to fail, and the three after it cover the other cases. On real processes, a draft that 0.4.0 had blocked was published with its own rows and the right position in both of those cases, and refused in the third.

**In 0.7.0.** The planner no longer works marks out. [The upgrader](../one-upgrader.md) does, once, for a copy that comes straight from 0.4.0. What is left is [a step of the upgrade](../../docs/upgrading.md#damage-that-earlier-releases-did).
