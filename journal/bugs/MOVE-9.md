# MOVE-9: a held-up write overwrote a newer one, though its repeat had got a 404

**Found by** a model that tested moves between cells.

**How it showed.** A proxy held a write that had a key and no token. Its repeat came between the drop and the restore, and got 404. After the restore, the first attempt was saved over a newer write.

**Cause.** A 404 needed no fence, since whatever cures it makes the call's token stale. A request without a token gets a fresh one from its node.

**Fix.** The node fences such a write or rollback before it answers 404. A collection that is restored refuses that key for ten minutes. One that is created does not: to create it and send the write again is common, and looks just like the late attempt ([CALL-9](CALL-9.md)).

**Cost.** Each such 404 takes a log entry, and needs the first cell. A writer that goes on repeating a key through a move gets 409, and must take another. So does one whose new collection has been through a whole restore or a forced start since the 404.

**The first fix broke plain use.** A model that tested it before its release found that, once the coordinators had ever restarted, the write after a 404 and a create got 409. The fix had taken any gap in a collection's numbers for a restore, but a restart leaves one too, and every later collection inherits it. Its tests had only a catalog that never restarted. Now a restore shows by its used lease, or by the upload epoch that it moved. The node had also fenced a rollback that lacked only its checkpoint, and no longer does.

**Tests.** `RestoredFencesTest`, and in `MovedCollectionTest`, `aMovedCollectionHasItsRowsKeysAndFences` and `aRollbackThatFoundNoCheckpointCanBeSentAgainOnceThatIsSet`.
