# ROW-32: a discarding publish served later writes without earlier ones

**Found by** a model that tested the fixes to rows and drafts. The first fix of [ROW-29](ROW-29.md) caused it, and no release has it.

**How it showed.** Of writes 0 to 99, write 1 blocked a following copy. A publish with `discard_changes` served 10 to 99, and dropped the good writes 0 and 2 to 9. The collection had never been in that state.

**Cause.** Runs of writes are converted side by side, also behind one that has failed for good, and a run fails as a whole. That fix emptied only the runs that were not converted.

**Fix.** That fix was undone. [The second](ROW-29.md) takes back every followed seal from the failed one on, converted or not.

**Test.** `UnfollowTest.aPublishThatDiscardsHasNoWriteFromThatOneOnButTheCopysOwn`. With only the seals that are not converted taken back, it found a third segment, of the writes after the bad one.

**Cost.** That publish gives up the collection's good writes behind the bad one, and those that shared its job, though some were converted. The rest is [ROW-29](ROW-29.md)'s.
