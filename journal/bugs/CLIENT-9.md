# One bad certificate failed calls, and undid a write

**Found by** a model that tested clients and connectors.

**How it showed.** With one of two nodes' certificates expired, about half of the Java client's searches failed for good. A write that was hedged to that node failed unfenced, and later overwrote the next.

**Cause.** One node's handshake failure was the whole call's final refusal.

**Fix.** The call goes on at the other nodes, and fails so only once every known node is untrusted. It is then fenced by the rule of [CLIENT-10](CLIENT-10.md). The other two clients already retried it.

**Test.** `SecureClusterTest.oneAddressWithABadCertificateFailsNoCall` threw "the certificate of https://localhost:15941 is not trusted" without the fix.

**Cost.** With one untrusted node and one dead one, a call now runs until its timeout.
