# ROW-31: a discarding publish kept the stream position of the writes that it dropped

**Found by** a model that tested the fixes to rows and drafts. The first fix of [ROW-29](ROW-29.md) caused it, and no release has it.

**How it showed.** Event 2 of a feed blocked a following copy. A publish with `discard_changes` dropped events 2 to 5, and left the feed's position at 5. So the feed never sent them again, and one that was sent again counted as a duplicate.

**Cause.** A following copy's positions move when a write is noted, before it is converted. That fix emptied the seals that were not converted, and left the positions.

**Fix.** That fix is undone, with its record in the log. A following copy is published only once it has converted every write that it has noted, so its positions are those of its rows.

**Test.** `RebuildTest.aBlockedCopyIsNotPublishedWithAHoleInItsFeed`.

**Cost.** Such a copy has to be made again: ROW-29 is open.
