# In TypeScript a very long timeout failed every call

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** With `timeoutMs: Infinity` a write failed after 5 ms.

**Cause.** `setTimeout` takes anything over 2^31 - 1 ms for 1 ms.

**Fix.** The deadline and the waits between attempts stop there.

**Test.** "a timeout that no timer can hold is a long one" in `client.test.ts`. Without the fix: `no node answered within Infinity ms`.

**Cost.** A call ends after 25 days.
