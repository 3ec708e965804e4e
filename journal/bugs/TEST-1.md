# TEST-1: `LogFaultsTest` failed now and then

**Found by** CI, which did not keep the test's name, and by a model that then ran the slow tests on a busy machine.

**How it showed.** On a machine with a load of about 100 on 32 cores, 2 of 240 seeds failed in `KILLED_AFTER_A_SWAP`, since a snapshot's file was gone. No seed failed otherwise.

**Cause.** It was the test's. It took a leader with no draft file for one that would take no more snapshots. But Ratis asks for a snapshot after it has confirmed an entry, so one can begin, and replace the last, after the test has looked. `DamagedLeaderTest` had the same race.

**Fix.** `TestGroup.useSnapshot` copies or damages the snapshot that is in place, and does so again if that was replaced meanwhile. A bit is flipped in place, so that a deleted file is not made again. The faults, seeds and checks are the same. `.ci/run` now ends with the name and message of each failed test.
