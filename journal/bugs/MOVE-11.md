# MOVE-11: a move before the upgrade was finalized forgot keys and fences

**Found by** a model that tested moves between cells.

**How it showed.** The moved collection knew none of its idempotency keys or fences. Against coordinators of the release before, `backup --drop` failed with a message about another cluster.

**Cause.** The records that carry them need feature level 2, and nothing checked the level.

**Fix.** `backup --drop` first takes a backup, and refuses to drop if that is of a lower level. The refusal names `upgrade finalize`. The restore does not refuse, since the collection is gone by then. So a move with a plain drop ([MOVE-7](MOVE-7.md)) is not covered.

**Cost.** One more pass of the backup, which copies only what is new.

**Test.** `LastBackupTest`.

**Open.** Nothing enforces the ten minutes. 8db96fff has an attempt, which was taken out with [MOVE-7](MOVE-7.md)'s.
