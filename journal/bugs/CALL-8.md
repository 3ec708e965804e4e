# A cursor of a removed node got 503 for good

**Found by** a model that tested recorded histories under faults.

**How it showed.** A pin's node was drained and forgotten, and the next page got a retryable 503 for as long as it was asked for.

**Cause.** Only the pin's own node ever said that a cursor had expired.

**Fix.** A node that cannot reach it asks the coordinators, and answers 410 unless it is up.

**Test.** `PinsTest.aCursorOfANodeThatIsGoneHasExpired` got `UNAVAILABLE` without the fix.

**Cost.** A cursor whose node is cut off from everybody may get 410 where it could have waited.
