# A 401 on a retry left the first attempt alive

**Found by** a model that tested clients and connectors.

**How it showed.** One node lacked a new bearer token. A write was with the worker when its second attempt got 401 there. All three clients gave up without a fence, and the write overwrote their next.

**Cause.** Every refusal that is not retryable was taken to speak for all attempts. Only 400, 409 and 413 do, and a 404 leaves no valid token.

**Fix.** Any other that follows another attempt with the same token becomes `unavailable`, and the call is fenced like any that is given up.

**Test.** The case "a refusal of one attempt does not speak for an earlier one" in each client's tests got `unauthenticated` without the fix.

**Cost.** Such a call reports 401 only in its message, and may take a second longer.
