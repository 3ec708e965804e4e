# UPGRADE-4: a retry across an upgrade from before 0.5.0 was carried out twice

**Found by** a model that read the changelog, which admitted it.

**How it showed.** A drop or a setting whose receipt format 3 had stored was not known for a repeat. The retry of a write in a shared seal of format 1 got 409, though it had been saved.

**Cause.** The look-ups of those receipts had been deleted as code for old programs. Receipts are stored data.

**Fix.** Both are back. Their keys are hashes, so no migration can rewrite them.

**Cost.** One more look-up for a call that is not a write.

**Test.** `CallRulesTest.aReceiptOfFormat3AnswersItsOwnCallAndNoOther` and `aWriteInASharedSealOfFormat1IsStillARepeat`.
