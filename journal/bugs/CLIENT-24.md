# CLIENT-24: a Java write that `completeOnTimeout` had ended undid the client's next

**Found by** a model that tested the clients.

**How it showed.** A gateway gave 503 for 3 s. `writeAsync(…).completeOnTimeout(…)` ended, and a later write was acknowledged. The first went on retrying, and overwrote it.

**Cause.** Only `cancel` and `completeExceptionally` of the first future stopped the call. By reading, `GivenUp` also forgot a key while its fence was under way, so a call could pass a fence that had just failed.

**Fix.** Ending the future or any later stage of it, in any way, gives the call up. A `copy()` is exempt. A key stays until its fence is answered.

**Cost.** Timing out one stage now cancels the call for its other stages too.

**Test.** `GivingUpTest`.
