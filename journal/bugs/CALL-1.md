# A write that was answered "duplicate" was saved later

**Found by** a model that tested recorded histories under faults.

**How it showed.** With one worker 5 s away, a feed replayed an event and was told that it was a duplicate. The collection was rolled back, the held-up twin was saved, and the position jumped over events that the feed then never sent.

**Cause.** A node fenced a call before a 400, 409 or 413, from a list of three codes. `DUPLICATE` is just as final, and a rollback cures its cause, but it was not on the list.

**Fix.** `ErrorCode.judgesTheCall` goes by HTTP status, so any code with a final status is fenced. That takes in `DUPLICATE`, and a 403 from the catalog.

**Test.** `ForwardedWriteTest.aDuplicateIsFencedLikeAnyOtherFinalReply`. Without the fix the steps were `["send 1.1", "DUPLICATE"]`, with no fence.

**Cost.** A duplicate takes a log entry and two more round trips, as other final refusals do.
