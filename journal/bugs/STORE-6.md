# The scrub missed checkpoints, drafts and most damage

**Found by** a model that tested the log and the store.

**How it showed.** A file that only a checkpoint used could be lost unnoticed. Damage inside a file was found only by chance. A restarted node could not put back an object of up to 64 KB.

**Cause.** The scrub asked for each current version, and read a random sample. A small object lives on a node's heap, and has no file there.

**Fix.** The scrub asks for all that a backup would hold, which an adviser lists. Each round goes on reading where the last ended. A node writes a file for each small object that is not in the log, on a thread of its own, and loads it from there after a restart. No load or free waits for that, so a node that is killed may lack the last few. Writing them only at a clean stop would have missed every crash.

**Test.** `ScrubRoundsTest.roundsGoOnWhereTheLastEndedUntilEveryObjectIsRead`, which with random starts printed "Expected size: 400 but was: 341". `ScrubTest.whatOnlyACheckpointNeedsIsMissedToo` covers checkpoints. `NodeProcessTest.aSmallObjectOutlivesARestartSoThatItCanBePutBack` was expected to fail.

**Cost.** One more kind of call. A round reads as much as before. Each such small object takes a block of the node's disk.
