# RESTORE-25: a restored draft of a moved collection could not be published

**Found by** a model that tested the operator's tools.

**How it showed.** A collection was moved or restored alone, and later got a draft. After a restore of the cluster, the draft's publish with the right `expect_saved` got 409, as if it had been written between two restores.

**Cause.** A draft has its collection's gaps, and its id told which of them came before it. The restore of one collection raises no id, so that gap counted as the draft's own.

**Fix.** A draft's own breaks are those after the history that its collection had when it began.

**Cost.** None. A draft of format 2 does not know where it began, and is still refused.

**Test.** `BegunBeforeABreakTest.aMoveOfItsCollectionBeforeItBeganIsNoBreakOfADraft` failed without the fix, for each kind of break.
