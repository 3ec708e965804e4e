# ENGINE-27: a withdrawal took back only half of an update

**Found by** a model that tested own engines, on real processes.

**How it showed.** In three ways, each after a `withdraw` that was acknowledged:

- One seal replaced segment S by X, and the next replaced X by Y. Once the first was withdrawn, S and Y were both served.
- An empty draft that follows had a waiting seal with `remove`. The collection was written, and then the draft again. Once that seal was withdrawn, the draft had neither its new segment nor the old one, and was published so.
- A copy that was made while such a seal waited lost both in the same way.

**Cause.** In the first, `Step` skips the removal of a segment that is not there. In the others, the seal had become part of a cut of the saved rows, which has no record of what was removed. Lifting a trail off goes back to such a cut.

**Fix.** A withdrawal that cannot be whole gets 409 (`Withdrawal`), and a trail is not laid on a draft while a seal with alterations waits in it. Withdrawing the later seals too would have dropped acknowledged changes that nobody named.

**Tests.** In `OpaqueCompactionTest`: `aSealIsWithdrawnOnlyAfterThoseThatBuildOnIt`, `aCopyThatHasBuiltOnASealMissesItsWithdrawal`, `aDraftsSealIsWithdrawnWholeWhateverIsWrittenMeanwhile` and `aCopyThatNeverHadWhatASealRemovesCannotWithdrawIt`. Each fails without the fix.

**A second fix.** The first recognized a copy by the collection's waiting seal, and so missed one that the collection had since withdrawn, or had already served. A cut of the saved rows now lists the seals that can still be withdrawn whole, and a copy, a publish or a rollback refuses any other. The three tests that follow the last one above have those cases.
