# ROW-37: a following copy that was blocked before the upgrade cannot be published

**Open.** It is what is left of [ROW-29](ROW-29.md). **Found by** the model that fixed that.

**How it shows.** A write that 0.4.0 saved does not fit a following copy. After the upgrade its publish gets 409, with `discard_changes` too, and says to make it again. The collection loses nothing. The copy's own writes have to be sent again.

**Why no fix is possible.** That publish must leave out the collection's writes from that one on, and give the stream positions from before them. 0.4.0 moved a copy's positions without keeping the old ones, and merged converted writes with the copy's own. So neither is in what it stored, and a guess gives [ROW-31](ROW-31.md) or [ROW-32](ROW-32.md).

**A second attempt.** Another model checked that argument, and let a discarding publish take back a blocked seal that has no mark. The catalog then finds no seal to drop, and no positions to go back to. Dropping every unmarked seal from that one on would drop the copy's own writes too, and keep the feed's position past them. The refusal loses nothing, and stays.

**Test.** `OlderDraftsTest.aBlockedOneIsPublishedByDiscarding` is expected to fail.
