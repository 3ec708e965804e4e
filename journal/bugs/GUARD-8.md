# Limits that were not kept, and a wrong blame

**Found by** the model that listed the known bugs of 0.4.0, from the journal and from what testers, also models, had seen by hand.

**Fixed.**

| fault | cause and fix | test, and what it printed before |
| --- | --- | --- |
| An `_if` of 65 filters passed. | See [ROW-9](ROW-9.md). | |
| A `text` of 65 words passed. | Only a ranked search counted its words. It now gets 400. | `QuerySearchTest.textHasTheLimitOnWordsToo`: `Expecting code to raise a throwable`. |
| A pipeline's wrong compaction was blamed on another id. | The verifier tries again under the other rule for edits, and reported that try's failure. It now reports the first. | `ObjectChecksTest.aWrongCompactionIsBlamedOnTheRowThatItLoses` named `"a"`, not `lost3`. |

**Still open.** One collection's `Idempotency-Key` gets another's call a 409, for calls that change a definition. Their receipts are kept under the key alone. Keeping them by collection would make a retry across the upgrade a new call, unless both were looked up, and I did not build that. `SwitchesTest.oneCollectionsKeyIsNotAnothers` is expected to fail.
