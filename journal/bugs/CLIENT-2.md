# A gateway's 504 was taken for a final refusal

**Found by** a model that tested clients, the command line and engines.

**How it showed.** A gateway held a write up and answered 504 with `{"error": {"code": "GatewayTimeout"}}`. The TypeScript client neither retried nor fenced, and the held attempt undid a later write. The other clients did not retry it either.

**Cause.** Any body with an `error.code` was taken for Tidemark's own.

**Fix.** All three believe a body only if it has Tidemark's whole shape and agrees with its status. A 5xx is thus never final: it is retried, or is `internal` and fenced.

**Test.** The two cases about a gateway in each client's tests. Without the fix TypeScript threw "late", Python `KeyError: 'retryable'`, and none fenced after a 500 with a code of its own. Java's retry case passed before the fix.

**Cost.** None.
