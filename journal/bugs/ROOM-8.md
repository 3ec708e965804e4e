# ROOM-8: Small deletes on a full node need a worker and the store

**Found by** a model that compared the manual with that of 0.5.0.

**How it showed.** Once rows had reached their line, no delete joined a tail. So a full node took none while the store or the workers were down. It was shown on the planner with fake nodes.

**Cause.** An unbuilt write is charged the most that it could take, and deletes were held to the rows' line by that charge.

**Fix.** They get the first half of the deletes' room, or of a sleeper's. The other half is left to deletes whose exact size is known.

**Cost.** None was seen. Deletes that pass that half, or whose charge is over a sixteenth of a step, are still built first. Freeing their rows needs the store in any case.

**Test.** `WakeRoomTest.smallDeletesOnAFullNodeNeedNeitherWorkerNorStore`, which failed before.
