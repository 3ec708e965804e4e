# MOVE-13: `upgrade finalize` expires a later cell's write tokens

**Found by** a model that tested moves between cells. Rank 3.

**How it showed.** Once the upgrade was finalized, a token that a later cell had given out 5 s before got 412 `expired_token`, "the call may have taken effect in another cell". That error should come only after ten minutes, or after a drop. So a call with two attempts under way ended as unknown. A repeat of a saved write still got its 200, and 1,019 client writes across a finalize had no error or loss.

**Cause.** Below feature level 2, `Catalog.token()` names cell 0 in every cell. From then on it names the cell itself, and `CallRules.check` refused a token that names another.

**Fix.** A later cell that has had collections marks the revision at which it leaves level 1. Until that mark expires with them, it accepts the tokens from below it that name cell 0 (`NameGuards.mayHaveGiven`). Every later fence, change or arrival of a name has a higher revision, and so still stops them. A node's reply replaces such a token with one that names the cell.

**Cost.** For ten minutes more, as before the upgrade, another cell's token with a low revision can pass for the cell's own.

**Test.** `MovedNameTest.aLaterCellsTokenOutlastsTheUpgrade` failed before, and `butNoOtherThatNamesTheFirstCellPassesForIt` is new.

**In 0.7.0.** The fix and its tests went with feature level 1, which is now left only at a full stop. A later cell's token from before that gets `expired_token`, which is safe.
