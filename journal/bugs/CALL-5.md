# A write without a token was saved after its final 400

**Found by** a model that tested recorded histories under faults.

**How it showed.** One keyed write went to two nodes. One attempt got 400 for an unknown field, and the other was held up. After the field had been added and a newer row saved, the held attempt overwrote it.

**Cause.** The fence did stop the twin. But its node could not tell a fence from any other cause of a stale token, and renewed it.

**Fix.** The catalog names a fence first, with its own code and its revision. A node renews past it only if it had heard of that revision before it read the request. Never to renew would have refused a mended call for the 10 s by which a node's tokens lag.

**Test.** `ForwardedWriteTest.aTokenIsRenewedPastAFenceOnlyForARequestThatCameAfterIt` and `CallRulesTest.aFenceIsNamedBeforeAnyOtherCause`. With the rule taken out of `ForwardedWrite`, the first had the steps `["send 1.1", "send 1.2", "saved"]`.

**Cost.** A key that is sent again without a token, through another node and within 2 s of its fence, gets one retryable 503. The wire has a new error code, which clients see as `stale_token`.
