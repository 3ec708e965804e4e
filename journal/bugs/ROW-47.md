# ROW-47: a following draft missed the last writes before a rollback

**Found by** `tidemark model --seed 318`, which a model ran beyond the seeds of the tests. Rank 1. By reading, 0.6.0 has it too.

**How it showed.** A delete was acknowledged while a rollback of its collection waited for the nodes. A draft that followed the collection went on showing the row, though the delete was saved before the rollback. The collection itself was right, and that draft could be published only by discarding changes.

**Cause.** Drafts take a collection's small writes from its tail once a tick, and before any call that could tell. A rollback or publish is saved some time after its call arrives, and takes the tail away. The writes between the last tick and that moment reached no draft.

**Fix.** The one method that saves a switch first has every draft catch up.

**Test.** `WritesBeforeASwitchTest`, with a rollback. A publish of another draft goes through the same method, and has no case of its own.
