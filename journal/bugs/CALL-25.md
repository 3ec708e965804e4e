# CALL-25: a write got 429 while its own hedge could still be saved

**Found by** a model that read the code.

**How it showed.** Only in a test. An attempt got a final refusal, and its fence, or the question after the fence, got 429. The client was told that this request had not taken effect and would not.

**Cause.** The node passed that refusal on as the call's own.

**Fix.** It answers 503 `unavailable`, and goes on fencing the request if the fence had failed.

**Cost.** None.

**Test.** `ForwardedWriteTest.aCallThatMayHaveATwinIsNeverSaidToHaveBeenTurnedAway`.
