# MOVE-11: a move before the upgrade was finalized forgot keys and fences

**Found by** a model that tested moves between cells.

**How it showed.** The moved collection knew none of its idempotency keys or fences. Against coordinators of the release before, `backup --drop` failed with a message about another cluster.

**Cause.** The records that carry them need feature level 2, and nothing checked the level.

**Fix.** Finalizing leaves a mark in the catalog, which expires with the tokens from before it. Below the level, and while that mark lasts, `backup --drop` drops nothing, and the first cell gives no name to another cell. So the move's trial restore is refused too, whichever drop was to follow. A cell below the backup's level refuses the restore.

**Cost.** One more pass of the backup, which copies only what is new. During that time, a dropped name cannot be created in another cell either.

**Test.** `LastBackupTest` and `MoveRulesTest`.
