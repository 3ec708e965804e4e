# `½ inch pipe` found the 2 inch pipe

**Found by** a model that tested rows, drafts and searches.

**How it showed.** By `text`, and with a score of 3 by `query`.

**Cause.** `½` folds to two words, and both had the same place in the text. So the joined term `2inch` was taken to cover the `1` as well.

**Fix.** A token also knows its place in the folded text, and one spans another by that. No term changes, so no index does.

**Test.** `QuerySearchTest.aFractionIsNotOneOfItsNumbers` printed `Expecting actual: ["½", "2"] to contain exactly: ["½"]`, and the same for `¾` and `⅒`.

**Cost.** One small object for each term, which was not measured.
