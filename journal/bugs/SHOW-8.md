# One batch that was too large made a nearly empty node "full", and its collection `blocked`

**Found by** CI, as an occasional failure of `PatchRoomTest`, and traced by the model that led the work. [MEM-8](MEM-8.md)'s fix had caused it.

**How it showed.** A node with a budget of 24 MiB held 3.5 MB. It had refused a batch of 25 MB, and had served smaller ones since. Status called the collection `blocked`, and said that the node "is full, and keeps 887278 bytes free for a segment that it cannot make smaller". That pages an operator. It took a segment of between 3% and 4% of the budget, which depended on how a job happened to cut the rows.

**Cause.** Status took any node that would still refuse the last refused write for a full one. It never asked whether the larger slot had any part in the refusal.

**Wrong guess.** That patches had stalled, since the test ended on a timeout. Every write had been served.

**Fix.** The slot is blamed only if its excess is more than the room that rows have left. The refusal stays listed as the problem `no_room`.

**Test.** `SmallerBudgetsTest.aBatchThatIsTooLargeForANearlyEmptyNodeBlocksNothing` found the problem `blocked` without the fix. `PatchRoomTest` is unchanged.

**Cost.** None.
