# LOG-22: a follower whose disk was full when a snapshot arrived stayed ready

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** A follower was cut off until it needed a snapshot, and its disk filled. Every transfer failed with "No space left on device". After 30 s it still ran, was ready and `up`, and the next restart of another member stopped all writes.

**Cause.** Only a failed swap of snapshots stopped a member, and not a chunk that could not be written. Nothing noticed how far behind it was.

**Fix.** [SHOW-6](SHOW-6.md)'s rule shows any member that falls behind. And a full disk now stops the member here too. Ratis throws the same kind of exception for a chunk that is out of turn, so after a failure the member tries to write as many bytes itself, and stops if it cannot.

**Test.** `KeepingUpTest.aMemberStopsIfItCannotWriteAChunkButNotIfOneIsOutOfTurn`. Without the trial: `Expecting <CompletableFuture[Incomplete]> to be done`. In the tester's script, on a full tmpfs, the member exits with `could not save the leader's snapshot: No space left on device`.

**Cost.** One synced write of a chunk's size after each chunk that fails.
