# RESTORE-3: an archive that could restore nothing showed no lag

**Found by** a model that tested restores.

**How it showed.** An operator deleted `archive/`, and `histories/` four seconds later, as the manual's last resort for a full store says. From then on nothing could be restored, while status showed no lag.

**Cause.** The first delete made the leader begin a generation, and the second took that one's head. A write of the log checks only the file before it, and an idle leader checked nothing.

**Fix.** Every 10 s, `ArchiveAudit` looks for the newest snapshot's head and parts, and lists the log after it for a gap. A generation that lacks any is given up. That counts as lag, and holds deletes back, until the next has its snapshot.

**Cost.** Two small reads every 10 s, and one more for each further 12 MiB of snapshot. The log is listed as often while it grows, and every five minutes otherwise. A loss goes unnoticed for that long. The audit reads no file whole, so a damaged one is found only by a restore, which has the snapshot before to go by.

**Test.** `ArchiveTest.aLossOfAnyFileThatARestoreNeedsShowsAsLagUntilItIsMended`, whose eight cases fail without the fix.
