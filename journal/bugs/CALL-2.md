# A held-up drop deleted what was filled after it

**Found by** a model that tested recorded histories under faults.

**How it showed.** Two drops were held up for 6 s between a node and the leader, and their callers hung up. A draft was then filled and a collection published, with 200 each, and the drops deleted those rows.

**Cause.** Only a create of the collection made an earlier drop stale. Settings, publishes, drafts and writes did not.

**Fix.** Every call that changes a collection or its draft marks both as in use. Writes make no marks, so `DropGuard` keeps the revision of the last one. See [Stopping one request](../stopping-one-request.md#a-drop-and-a-stream-of-writes).

**Test.** `LateDropTest`. Without the fix, eleven of its twelve cases failed with "the drop's refusal: Expecting actual not to be null". `CallRulesTest` had asserted that a setting leaves an older drop valid, and now asserts the opposite. The first version gave a new drop a token that was already too old, which `FinalRepliesTest` found.

**Cost.** A drop of a collection that was written lately takes one more log entry, and its writes wait for a round trip. If the drop's caller has gone they wait for 2 s. A caller that is more than 2 s away cannot drop a collection that is written all the time.
