# MEM-29: A compaction of patched rows never opened on a full node

**Found by** `PatchRoomTest`, which failed once in CI.

**How it showed.** A collection stayed `rolling` for good. Its node tried to open the next version several times a second, and had no room for the rows that it built.

**Cause,** found by reading. The compactions stored over half of the rows that the node had built from patches, so it set out to build the others again in a smaller segment. The planner keeps no room for that.

**Fix.** An open that lacks the room leaves those segments as they are (`CopyHistoryTest`).
