# MOVE-13: `upgrade finalize` expires a later cell's write tokens

**Found by** a model that tested moves between cells. Rank 3. It is open, and no fix was built.

**How it shows.** Once the upgrade is finalized, a token that a later cell gave out 5 s before gets 412 `expired_token`, "the call may have taken effect in another cell". That error should come only after ten minutes, or after a drop. So a call with two attempts under way ends as unknown. A repeat of a saved write still gets its 200, and 1,019 client writes across a finalize had no error or loss.

**Cause.** Below feature level 2, `Catalog.token()` names cell 0 in every cell. From then on it names the cell itself, and `CallRules.check` refuses a token that names another.

**Test.** `MovedNameTest.aLaterCellsTokenOutlastsTheUpgrade` is expected to fail.
