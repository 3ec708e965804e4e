# OWN-5: an untouched following copy could not be published

**Found by** a model that tested own engines and the object cache at 367849ef.

**How it showed.** Its publish got 409 if a seal had reindexed while it was made, or after two quick swaps of one segment.

**Cause.** `Replacements` had its own, stricter rules, and judged by what the copy served at that moment.

**Fix.** Segments are matched by what is saved, and the change is checked by the collection's own `ChangeRules`. A copy that is only behind makes the followed changes current at once (`OpaqueMirror`). That gives up no file, since the collection keeps the inputs until its engine has loaded the outputs.

**Cost.** Searches of such a copy wait until it has loaded again.

**Test.** `OpaqueHistoryTest.aCopyThatFollowsTakesEveryChangeHoweverSlowItIs`.
