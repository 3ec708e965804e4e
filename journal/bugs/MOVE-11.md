# MOVE-11: a move around an upgrade forgot keys and fences

**Found by** a model that tested moves between cells.

**How it showed.** A collection that moved before the upgrade was finalized knew none of its idempotency keys or fences. One that moved in the ten minutes after it lacked the fences that the release before had made, so a late write was saved.

**Cause.** The records that carry them need feature level 2, and the older receipts do not say which name they guard. Only the manual told the operator to wait.

**Fix.** A name whose guards cannot all go with it stays in its cell until they have expired (`NameGuards.obstacle`). That was already the rule for a name with too many. Finalizing leaves a mark in each catalog that has receipts, and it expires with them. Below the level, and while the mark lasts, a cell reports each name that it lately dropped or fenced as untraced. The first cell then neither moves nor frees it.

So that this refusal does not come with the collection gone, `backup --drop` drops nothing meanwhile, and the move's trial restore says not to drop yet. The fences of a name that no collection had now reach a cell below the level too, in the older record.

| also weighed | why not |
| --- | --- |
| Refuse every move until ten minutes after the first cell is finalized. | Built, as "Refuse the steps of a move that would leave something behind". It missed a cell that was finalized later and names that a sweep frees, and it stopped names that had been dropped long before. |
| Take every untraced receipt along. | A fence holds a revision, which must be renumbered, and nothing tells it from a call's receipt. |

**Cost.** Around an upgrade, a dropped name goes to another cell only after ten minutes. A fence that reaches a cell below the level lasts its 20 minutes anew.

**What it leaves.** The trial restore's warning comes from the first cell, so it is missing if the collection's own cell was finalized later. `backup --drop` still refuses. A model that tested this also saw that finalizing expires a later cell's tokens, which name their cell only from then on. That is safe, and was left. A cell whose coordinators still run the release before reports no such names, so a name that leaves it loses what that release lost.

**Test.** In `MovedNameTest`, `aNameStaysUntilItsGuardsFromBeforeTheUpgradeHaveExpired` and the two after it, which failed without the fix, and `LastBackupTest`.

**In 0.7.0.** A cell that reports no such names can no longer connect, and every cell leaves level 1 before it plans. The mark stays, since a full stop can bring receipts of level 1, and the upgrader records it. Levels 2 and 3 move guards alike, so no mark is needed between them.
