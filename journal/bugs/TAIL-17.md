# TAIL-17: A draft that follows could be read without the last small write

**Found by** `RebuildTest.aDeleteByFilterInABlockedDraftIsRefused`, which failed once in CI.

**How it showed.** For up to a tenth of a second, the draft's `saved` lacked a write that its collection had acknowledged. A delete by filter then did not wait for that write, and was not refused although the write blocked the draft.

**Cause.** Only a *copy* that follows took in the tail before a call. An empty draft that follows did so at the next tick.

**Fix.** Any draft that follows does so before it is read (`AppendsTest`).
