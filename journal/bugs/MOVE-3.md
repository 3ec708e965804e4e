# MOVE-3: a reply carried another cell's token, which no fence stopped

**Found by** a model that tested final replies and cells.

**How it showed.** While an unrelated name moved, a node gave a writer the token of its own cell, which had the higher revision. A write with that token was fenced, and was saved all the same once its cell had counted that far.

**Cause.** A move voids the homes that nodes remember, and the node took a forgotten home for its own cell. Nothing in a token said whose it was.

**Fix.** A node that does not know the home gives back the token that was used. From feature level 2 a token [names its cell](../what-guards-a-name.md), and any other cell refuses it.

**Cost.** The tokens of later cells are longer. Those from before `upgrade finalize` expire then, so a call that is being retried at that moment may end in doubt.

**Test.** `HomeFinderTest.aForgottenHomeIsNotTakenForThisCell` and `MovedNameTest.aTokenOfAnotherCellNeverBecomesGood`.
