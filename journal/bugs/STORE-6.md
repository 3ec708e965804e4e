# The scrub missed checkpoints, drafts and most damage (partly open)

**Found by** a model that tested the log and the store.

**How it showed.** A file that only a checkpoint used could be lost unnoticed. Damage inside a file was found only by chance. A restarted node could not put back an object of up to 64 KB.

**Cause.** The scrub asked for each current version, and read a random sample. A small object lives on a node's heap, and has no file there.

**Fix.** The scrub asks for all that a backup would hold, which an adviser lists. Each round goes on reading where the last ended. **The third part is open**: it needs a file for each small object, on the path of every seal, and that was not tried. Its test is `NodeProcessTest.aSmallObjectOutlivesARestartSoThatItCanBePutBack`.

**Test.** `ScrubRoundsTest.roundsGoOnWhereTheLastEndedUntilEveryObjectIsRead`, which with random starts printed "Expected size: 400 but was: 341". `ScrubTest.whatOnlyACheckpointNeedsIsMissedToo` covers checkpoints.

**Cost.** One more kind of call. A round reads as much as before.
