# Limits that were not kept, and a wrong blame

**Found by** the model that listed the known bugs of 0.4.0, from the journal and from what testers, also models, had seen by hand.

**Fixed.**

| fault | cause and fix | test, and what it printed before |
| --- | --- | --- |
| An `_if` of 65 filters passed. | See [ROW-9](ROW-9.md). | |
| A `text` of 65 words passed. | Only a ranked search counted its words. It now gets 400. | `QuerySearchTest.textHasTheLimitOnWordsToo`: `Expecting code to raise a throwable`. |
| A pipeline's wrong compaction was blamed on another id. | The verifier tries again under the other rule for edits, and reported that try's failure. It now reports the first. | `ObjectChecksTest.aWrongCompactionIsBlamedOnTheRowThatItLoses` named `"a"`, not `lost3`. |
| One collection's `Idempotency-Key` got another's call a 409. | Calls that change a definition kept their receipts under the key alone. The collection's name is now part of it. A receipt of an earlier release is still found, and counts only if its digest is the call's. | `SwitchesTest.oneCollectionsKeyIsNotAnothers`: "was used for another call". |
| A rollback's key with another checkpoint was carried out, and a publish's with other conditions was a repeat. `openapi.yaml` promised 409. | Their receipts hold a change in place of a digest. Each now has a second one, for its body. | `SwitchesTest.theKeyOfARollbackIsOfOneBody`: the second rollback was carried out. |

**Cost.** One more record for each publish and rollback.

**The documents** disagreed on what a used key gets, on what a 409 says of its first use, on which conditions get 409, and on which imports need `admin`. The manual now has one table for keys, with the stronger promise.
