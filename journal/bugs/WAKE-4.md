# WAKE-4: Deletes with revisions grow a full collection

**Found by** a model that tested on-demand collections.

**How it showed.** A sleeper of 111,000 rows of 64 bytes filled a node of 8 MiB. Its owner deleted rows that existed, each with a revision, and it could then not wake. A full `memory` collection refused such deletes.

**Causes.** A sleeper took these deletes unweighed. And they took more room than they freed, for four reasons.

| cause | fix |
| --- | --- |
| One revision gave every row of its segment a place for one. | Format 7 lists the marks of just the rows that have one. |
| The compactions of a delete and of its row both kept the revision. | The row's leaves it to the delete's. |
| A segment of nothing but deletes kept 17 bytes for each one's numbers, so a deleted row took 69. | It uses format 7 too, which stores distances from a base and lists the few numbers that are far from it. That row now takes 50. |
| A seal stores no seal numbers. Its first rewrite gave every row one, which took what 2% of deletes had freed. Plain deletes paid that too. | A rewrite that drops small rows uses format 7 where it would widen those numbers. |

A sleeper's deletes with revisions get `no_room` while they would cost it its last copy, which starts the compaction of the least waste.

| design | deletes taken by the sleeper | by a `memory` collection |
| --- | --- | --- |
| The refusal and listed marks | 2,000 | |
| With the compaction of the least waste (the base of the next three) | 7,000 | |
| A row's compaction takes the revision over from the other segment | 4,000 | |
| A delete's compaction leaves the revision to the row's | 4,000, with endless compactions | |
| A row's compaction leaves it to the delete's (kept) | 10,000 | 2,000 |
| With the third fix | all 111,000 | 2,000 |
| With the fourth | | all 115,500 |

We had guessed that the ledger lacked a margin, and meant to let a sleeper wake into the deletes' 2%. That would only have doubled the count.

**Cost.** Format 7 needs feature level 2, and a pipeline that reads such segments needs this release's library. Its marks and outlying numbers are found by binary searches, which were not timed.

**Tests.** `RewriteSizeTest`, `OffsetsTest` and `WakeRoomTest`.

**What is still open.** A revision is information that its row did not have, of up to 8 bytes. A row with less than that beside its id still grows by such a delete, until the revision expires. `RewriteSizeTest.evenIfThoseHadNothingButIds` is expected to fail. The commit "Try keeping room for a revision in the place of every row" has rows leave 8 bytes each. On a node of 4 MiB, with rows of 25 bytes:

| | rows taken | deletes taken |
| --- | --- | --- |
| `memory` | 149,500 | 9,000 |
| `memory`, with that room | 115,000 | all |
| `on_demand` | 146,000 | 13,000 |
| `on_demand`, with that room | 111,500 | all |

It lost, because the catalog cannot tell a row's id from its values. So every collection of small rows would pay, though nearly none needs the room, and one that is full already gains nothing. What is left to try is to have builders count the rows that need it, or to keep deleted rows' revisions on the nodes' disks.

A refusal now [names revisions](MEM-43.md) where they have filled a node. For a delete to be paid for with its row, a segment's entry must say what its rows would take as revisions, and the ledger must keep the larger figure. That is a new field in what members digest, so it needs feature level 3, and it helps only the segments that are built after it. It is not built.
