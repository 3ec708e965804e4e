# MEM-43: A node that deleted rows' revisions had filled advised deleting rows

**Found by** a model that tested as a user. Rank 2.

**How it showed.** A job board kept 2,000 listings, and its feed added and deleted rows with revisions. The deleted rows' revisions filled a node of 8 MiB. The refusal, status and `explain` named no cause, and advised deleting rows, which makes it worse.

**Cause.** The catalog counts a delete that keeps a revision as a row, so that no compaction is planned for it. The planner thus saw a node full of rows.

**Fix.** `RememberedDeletes` compares the stored rows with the live ones that copies report. If the difference, in segments that may have revisions, is over an eighth of the node or the quota, the refusal and the status name revisions and their collection, and advise more room or waiting. A count in each segment's entry would be exact, but members of two releases would then differ in their digests, and stored segments would lack it.

**Limits.** The figure includes replaced rows that are yet to be compacted, so it says "up to". A collection that is asleep has no copy to count its rows, and its refusals do not name revisions. The revisions still take the room. To free it they would have to be kept on the nodes' disks.

**Test.** `RoomCheckTest.aRefusalSaysWhenDeletedRowsRevisionsAreItsCause`.
