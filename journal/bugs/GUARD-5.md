# Tokens reached further than their roles

**Found by** a model that tested tokens, TLS and bad input.

**How it showed.** A `write` token discarded an admin's draft that it could not publish. A `monitor` token read a row's id and value in why a draft was blocked.

**Cause.** A discard did not look at the draft's layout. Status is the same for every role, and quotes the row that does not fit.

**Fix.** The catalog refuses the discard of a draft whose layout is not the one that it was given by its collection. Replies to a token that may not search have the quotation cut out, in one place for all calls. Other messages still quoted rows: [GUARD-12](GUARD-12.md).

**Test.** `SecureClusterTest.aWriteTokenDiscardsOnlyDraftsThatItCouldHaveMade` saw no refusal without the fix, and `SecurityTest.aMonitorTokenReadsNoRowInWhyADraftIsBlocked` found the id and the value.

**Cost.** A drop on the wire has one more field.
