# Deleted rows' revisions filled the room for deletes

**Found by** a model that tested memory, hangs and crashes.

**How it showed.** Full nodes took deletes with revisions, of ids that they never had, until those too were refused. A delete of real rows then got `no_room` for two minutes.

**Cause.** Any batch of nothing but deletes could use the 2% between the lines, on the argument that it frees more than it takes. A delete with a revision leaves a tombstone for a day, whether or not it frees anything.

**Fix.** Whatever may stay stops half way between the lines, at 97%. That is any batch of deletes with an edit in it, unless a delete by filter made it. Such batches no longer share a seal with plain deletes. [A full node can be emptied](../emptying-a-full-node.md) has the options, and a second way in which that room filled for good: deletes of tiny rows.

**Tests.** `MemoryTest.deletedRowsRevisionsLeaveRoomForTheDeletesThatEmptyANode` failed with `LOCKED_OUT: shop refused`. Beside it, a feed that always sends revisions empties a full node, and so do the deletes of rows that are as small as they are.

**Deletes of real rows.** Once tombstones had filled that 1%, even the feed's deletes of real rows were refused, since the catalog knows no ids. Now the node that is refused searches for the ids (`RevisedDeletes`). If each delete with a revision has a row, it sends the batch again, saying so, and that counts as plain deletes. A row that is deleted in between has left its revision already, so the race adds nothing that stays. `MemoryTest.evenIfThoseCarryRevisionsToo` failed with `LOCKED_OUT` at 97%, and `RevisedDeletesTest` has the node's part. On real processes, 1,000 such deletes were saved at once on nodes that tombstones had filled.

Letting such deletes in on credit, for as long as the last ones had freed something, was passed over: deletes of absent ids would use up the credit first.

**Cost.** A refused batch of such deletes costs a search for each 1,000 ids, and is built twice. One that has an absent id is still refused at 97%, since it grows the node as a new row would.
