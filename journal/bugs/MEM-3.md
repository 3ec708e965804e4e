# Deleted rows' revisions filled the room for deletes

**Found by** a model that tested memory, hangs and crashes.

**How it showed.** Full nodes took deletes with revisions, of ids that they never had, until those too were refused. A delete of real rows then got `no_room` for two minutes.

**Cause.** Any batch of nothing but deletes could use the 2% between the lines, on the argument that it frees more than it takes. A delete with a revision leaves a tombstone for a day, whether or not it frees anything.

**Fix.** Whatever may stay stops half way between the lines, at 97%. That is any batch of deletes with an edit in it, unless a delete by filter made it. Such batches no longer share a seal with plain deletes. [A full node can be emptied](../emptying-a-full-node.md) has the options, and a second way in which that room filled for good: deletes of tiny rows.

**Tests.** `MemoryTest.deletedRowsRevisionsLeaveRoomForTheDeletesThatEmptyANode` failed with `LOCKED_OUT: shop refused`. Beside it, a feed that always sends revisions empties a full node, and so do the deletes of rows that are as small as they are.

**Cost.** A feed with revisions has 1% of a full node for its deletes, not 2%. A delete with an `_if` counts as one with a revision, since a segment's entry does not tell them apart.

**Still open.** The catalog knows no ids, so once tombstones have filled that 1%, even the feed's deletes of real rows are refused, although they would free memory. The refusal says to delete by a filter or without revisions. `MemoryTest.evenIfThoseCarryRevisionsToo` is expected to fail: 1,600 bytes of such deletes were refused for a minute, at 97%. Asking the nodes which ids exist was weighed, and not built.
