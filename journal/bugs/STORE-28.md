# A few hundred publishes of small collections got 409 for a day

**Found by** a model that tested the fix of [STORE-20](STORE-20.md), which had caused it.

**How it showed.** With a heap of 2 GiB, 100 collections of 250 rows were each replaced again and again. In the sixth round, 73 publishes got "the coordinators need a larger heap".

**Cause.** A small write stays in the log until a compaction takes it to the store, and none takes a checkpoint's. So each checkpoint kept about 240 KB on the heap for its day, where stored rows take one or two.

**Fix.** Once checkpoints take a quarter of their budget, a job *spills* each one's logged segments to a file, and a record has the checkpoint read them there. The file is named in the message that ends the job, which a planner takes once, and the sweep spares a running job's files. A checkpoint that has changed meanwhile, or that a rollback is loading, is left alone. So is a logged segment with an index that was swapped in.

Spills were quick jobs at first. While the store hung they could fill that lane, which small publishes need, so they now run with the long ones. `HistoryTest.spillsThatHangOnTheStoreLeaveTheQuickLaneToPublishes` had found all 16 quick slots taken.

| also weighed | why not |
| --- | --- |
| Compact what a publish brings, or never log a draft's rows. | The collection's own small writes would still be in each checkpoint. |
| Spill every checkpoint at once. | An upload for each publish, and every small rollback would need the store. |
| Upload the bytes under the name that they have in the log. | Its epoch may be over, so a sweep could take the file before the record. |

**Test.** `HistoryTest.loggedRowsOfCheckpointsGoToTheStoreBeforeTheyFillTheRoom` got that 409 without the fix. `JobTest` reads a spilled file back. With it, the tester's case passed 24 rounds, and rollbacks to spilled checkpoints gave their rows, also after a restart and a restore. With every checkpoint spilled at once, for one run, the model-based tests passed in the simulator and on processes.

**Cost.** One upload and one record for each such checkpoint, in format 4. A rollback to it then reads the store. While the store is down, or other long jobs keep every slot, the limit can be reached as before.
