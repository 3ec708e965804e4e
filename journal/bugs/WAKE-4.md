# WAKE-4: Deletes with revisions grow a full sleeper until it cannot wake

**Found by** a model that tested on-demand collections.

**How it showed.** A sleeper of 111,000 rows of 64 bytes filled a node of 8 MiB. Its owner deleted rows that existed, each with a revision, and it could then not wake. A full `memory` collection refused such deletes.

**Cause.** One revision gave every row of its segment a place for one. The compactions of a delete and of its row also both kept it. A sleeper took these deletes unweighed, and once it could not wake, every rewrite that grew it too.

**Fix.** Such deletes get `no_room` if they would cost a sleeper its last copy, and that starts the compaction of the least waste. A row's compaction leaves the revision to the delete's. From feature level 2 on, rewrites use format 7, which stores only the marks of rows that have one.

**Cost.** A row's mark in format 7 is found by a binary search, which was not timed.

**Tests.** `WakeRoomTest` and `RewriteSizeTest`.

**What is still open.** The collection always answers now, but it took only 10,000 of the 16,000 deletes, and a `memory` one 2,000. A revision is as large as such a row, and each further segment of revisions has its overhead. `WakeRoomTest` has the expected failure. These were tried, once each:

| design | deletes taken |
| --- | --- |
| The refusal and format 7 | 2,000 |
| With the compaction of the least waste (the base of the next three) | 7,000 |
| A row's compaction takes the revision over from the other segment | 4,000, since it then stayed in both |
| A delete's compaction leaves the revision to the row's | 4,000, and the same compaction was repeated without end |
| A row's compaction leaves it to the delete's (kept) | 10,000 |

What is left to try is to let a sleeper wake into the deletes' 2%, by as much as its own deletes take.
