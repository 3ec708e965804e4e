# RESTORE-34: The third of three quick restores found the archive damaged

**Found by** a script that went back in time, forward, and back again, in one of five runs. It is a refusal, and nothing is lost.

**How it showed.** "The archive is damaged: its cluster was unable to add the changes between …", for good, though status had shown no lag.

**Cause.** Two faults met. The nodes' last word of the second cluster still had a lag of some hundred milliseconds, since status was ahead of it ([TEST-5](TEST-5.md)). The third cluster was then killed before its first snapshot, so its words named no file. A node takes such a word for that of a restarted leader, and [lets the earlier lag run on](RESTORE-4.md). So the seconds that the restore had taken became seconds of lost changes, which began before the wanted time. `ExpectedEnd`, our first suspect, only read what the nodes had added up.

**Fix.** A lag runs on only within one cluster. A restored cluster's own lag still counts, so a restore is still refused if that cluster took writes for long and could archive none. What the replaced cluster lacked was settled by the restore that replaced it.

**Cost.** None.

**Test.** `ArchiveEndTest.aRestoredClusterHasOnlyItsOwnLag` fails without the fix. We found the cause by reading, as the only path to that message with no later snapshot, and did not catch the script's failure again.
