# Real groups under seeded faults

The simulator models the log, so none of our tests saw the bugs between Ratis and our layer over it. `LogFaultsTest` runs real groups of one, three and five in one process, with a snapshot every five entries. Each group meets each of eight faults in a seeded order. After each, every member must have applied one history, with every confirmed entry.

## What it finds in 0.4.0

Since the first failure ends a run, it was run there with one fault for each of 48 seeds. 23 failed.

| fault | failed | bug |
| --- | --- | --- |
| A deposed leader returns, leads, and feeds a member on an old disk | 4 of 4 | [LOG-1](bugs/LOG-1.md) |
| A kill between writes, after a large entry | 2 of 6, both alone | [LOG-2](bugs/LOG-2.md) |
| A kill in a write | 2 of 6, both alone | [LOG-3](bugs/LOG-3.md) |
| A kill after a snapshot was swapped in | 4 of 4 | [LOG-4](bugs/LOG-4.md) |
| The leader's snapshot is damaged | 4 of 4 | [LOG-6](bugs/LOG-6.md) |
| A kill during that swap | 6 of 6 | [LOG-11](bugs/LOG-11.md) |
| A missing file | 1 of 6 | The vote's file was gone, and the member refused to start. |
| A flipped bit | 0 of 6 | |

Six more seeds paired a lone member with a fault that needs others, and did nothing. It did not find LOG-5, 7, 8, 9 or 10, which have tests of their own. With the fixes, seeds 0 to 8 passed with all faults.

## What it leaves out

It cannot kill a thread, so it stops a member and then makes the files that a kill at that step would leave. Those states come from reading Ratis, and one that we did not think of is not tried. The seed does not fix the timing. It harms one disk at a time.

## In chaos

One round of kills, partitions and lost disks, with seed 29, sent one snapshot. A log is trimmed by whole files of 4 MiB, so few faults last long enough. Each round now starts by cutting off or killing a leader. The new term ends a file, and the leader stays away until the others have trimmed it. The rule `evidence` fails the run unless that member's `snapshots_installed_total` then rises. `ChaosTest.soDoesOneInWhichADeposedLeaderInstallsASnapshot` runs such a round.

## Directories that 0.4.0 really left

Processes of 0.4.0 were driven into these states, killed, and started as 0.5.0.

| state | under 0.4.0 | after the upgrade |
| --- | --- | --- |
| LOG-1, five members | 2 of 22 rows | The wrong member exited and was started again. All rows of the majority were there. The one write that the wrong member had acknowledged was not. |
| LOG-1, three members | no write was taken | The wrong member exited and was started again. All rows were there. |
| LOG-2, after concurrent writes | three starts failed | It started. All 1,120 rows had their last acknowledged value. |
| LOG-2, after a restore | three starts failed | It started, with all 100 rows. |
| LOG-3, killed in a write | two starts failed | It started, with 16 writes, of which 14 had been acknowledged. |
| LOG-4 | one member never ready | All ready, and all rows. |
