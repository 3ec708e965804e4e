# RESTORE-28: `--at` a time during a full stop lacked the last writes before it

**Found by** a model that tested restores.

**How it showed.** A lone coordinator was stopped cleanly and started again. A restore to a time in between had 26 of 30 rows. It printed a note, and exited 0.

**Cause.** A restart begins a new generation of the archive, and the entries that the last one lacked were dropped. So were those of any other generation that ended early. The reader gave the state before the gap for every time in it.

**Fix.** Before it begins a generation in the same history, the leader adds to the last one all that it lacks, as far as the leader's own log has it. The reader then requires proof that nothing changed between a generation's end and the wanted time: the next snapshot has the same position, or records a later restart from that position. Otherwise it refuses, and `--up-to-damage` gives the state before the gap. The end of a history that a restore or a loss has ended is still only noted, since those writes are in no later state either.

| also weighed | why not |
| --- | --- |
| Ship the last entries at SIGTERM. | It covers no crash, and no stop in which the workers go first. |
| Ship the skip as well, for its time. | Disks of another branch could then pass for a continuation of that generation. |

**Cost.** With `--history`, a new generation takes a listing and a write more. A time in a gap that an earlier release left, or whose entries a member's snapshot had already replaced, needs `--up-to-damage`.

**Test.** `ArchiveTest.aTimeDuringAFullStopHasEveryWriteOrIsRefused` fails in both cases without the fix.

**A second fix.** A model that tested this one found that a time just before `upgrade finalize` was refused as damaged. The entry that raises the level [ends a generation](RESTORE-12.md), and was in no log, so nothing showed when the state before it had ended. It is now added to the generation that it ends. The leader also stops adding once it has reached the position at which it began, as steady writes would otherwise put the next snapshot off for ever. `ArchiveTest.aTimeJustBeforeAnUpgradeIsFinalizedCanBeRestored` fails without either change. Neither was run on real processes.
