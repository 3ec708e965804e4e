# Deleted rows' revisions fill the room for deletes

**Found by** a model that tested memory, hangs and crashes.

**How it showed.** Full nodes took deletes with revisions, of ids that they never had, until those too were refused. A delete of real rows then got `no_room` for two minutes.

**Cause.** Any batch of nothing but deletes may use the 2% between the lines, on the argument that it frees more than it takes. A delete with a revision leaves a tombstone for a day, whether or not it frees anything.

**Open.** No fix has been tried. Stopping such deletes at the line for rows would be wrong the other way: a feed that always sends revisions could not empty a full node. Tombstones that stay need a bound of their own within that 2%.

**Test.** `MemoryTest.deletedRowsRevisionsLeaveRoomForTheDeletesThatEmptyANode`, expected to fail.
