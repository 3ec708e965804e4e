# ROW-31: a discarding publish kept the stream position of the writes that it dropped

**Found by** a model that tested the fixes to rows and drafts. The first fix of [ROW-29](ROW-29.md) caused it, and no release has it.

**How it showed.** Event 2 of a feed blocked a following copy. A publish with `discard_changes` dropped events 2 to 5, and left the feed's position at 5. So the feed never sent them again, and one that was sent again counted as a duplicate.

**Cause.** A following copy's positions move when a write is noted, before it is converted. That fix emptied the seals that were not converted, and left the positions.

**Fix.** That fix was undone. [The second](ROW-29.md) keeps with each followed seal the positions before it, and goes back to them.

**Tests.** `UnfollowTest.itHasThePositionsOfItsRows`, and `RebuildTest.aBlockedCopyIsNotPublishedWithAHoleInItsFeed` on real processes. With the positions not taken back, the first found `feed=3, mine=7, new=1` where it expects `feed=1, mine=7`.

**Cost.** See ROW-29.
