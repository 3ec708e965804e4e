# MOVE-10: for 10 s after a move, a fenced write got 503 and not 409

**Found by** a model that tested moves between cells.

**How it showed.** The reply said that the call may have taken effect in another cell. Nothing was saved wrongly.

**Cause.** A node confirms a refusal by asking once more. That attempt did not say that its token was the node's, so the catalog took it for a client's from before the move.

**Fix.** Every attempt says so.

**Cost.** None.

**Test.** `ForwardedWriteTest.everyAttemptSaysWhetherItsTokenIsTheNodes`.
