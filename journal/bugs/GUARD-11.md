# GUARD-11: a `write` token could not discard its own draft

**Found by** a model that recorded histories under faults. The fixes of GUARD-5 and [ROW-18](ROW-18.md) had caused it, and no release has it.

**How it showed.** A `write` token made a draft. The collection gained a field, and was written. Discarding the draft then got 403, and making it again 409, so a nightly job failed until an admin stepped in.

**Cause.** The right to discard compared the draft with the collection's newest definition on its trail, which a draft that does not follow no longer takes over at once.

**Fix.** It is compared with the definition that it has taken over.

**Test.** `SwitchesTest.aDraftStaysItsMakersOnceItsCollectionHasGainedAField`. Without the fix it got "discarding it needs an admin token".

**Cost.** None.
