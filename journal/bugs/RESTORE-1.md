# RESTORE-1: A compaction from before a restore deletes the restored rows

**Found by** a model that tested restores from the archive.

**How it showed.** A mistaken delete started a compaction. The operator went back to before the delete, and left the workers running, as the manual says. The compaction then committed, and 12,000 restored rows became 8,000.

**Cause.** A job goes on through a change of leader, and names its files by the newest upload epoch. The catalog checked only that its inputs were still there. But a compaction also leaves out the rows that other segments hide, and the restore had taken those away.

**Fix.** Each submitted change carries the [history number](../one-history-number.md) of the rules that it was built by, and `HistoryRules` refuses any other. That covers every kind of job, and large writes, which are built again. A job of a worker that does not send the number is taken only by the leader that ordered it. A delete by filter carries the number under which it sought its matches.

A pipeline's change is dated by the upload epoch of its files, which a restore ends. That was not enough for an own engine, whose segments [now get new ids](RESTORE-27.md).

**Cost.** The jobs that are running when a majority of the coordinators restarts are done again. A delete by filter makes one more call to the leader.

**Tests.** `BegunBeforeABreakTest` submits every kind of change across each kind of break. `ModelTest` has workers run through breaks.
