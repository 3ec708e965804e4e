# "Made" kept the draft of a failed night

**Found by** a model that tested clients, the command line and engines.

**How it showed.** The manual's nightly recipe failed before its publish. The next night every step succeeded, and the collection had a recalled row and an old price.

**Cause.** A request for a draft that existed with the same layout got 200 and did nothing, whatever the draft held and whenever it had begun.

**Fix.** It gets 200 only if a new draft would be no different (`Draft.isAsNew`), and otherwise 409. A repeat with its key and token is still answered from its receipt. To replace the old draft was rejected: a job that is still filling it would send its remaining batches to the new one, and publish half a file. The recipe now discards a leftover first, and the reference model no longer allows the old reply.

**Test.** `DraftAgainTest`. Without the fix, its four cases with a write failed with "Expecting code to raise a throwable".

**Cost.** A job that relied on the 200 must discard its draft first, or accept the 409. A retry without a token, beside a stream of writes, may get 409 for the draft that it made.
