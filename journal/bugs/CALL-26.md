# CALL-26: a small write got 429, and was saved all the same

**Found by** a model that tested the record of requests against every promise.

**How it showed.** Small writes waited in the leader for a node whose tails were full. The connection between their node and the leader broke. About once in some hundred breaks, a batch of them got `backlog`, and their rows were served.

**Cause.** The node sent each write again, and passed on the second attempt's refusal as the write's. The first still waited, and was saved when room came free.

**Fix.** If an earlier attempt of a client's change has had no answer, any retryable refusal of a later one becomes 503 `unavailable`. The node then fences the request.

**Cost.** A small write that has lost an attempt and then finds the log full gets 503, where it went to a worker.

**Test.** `CoordinatorLinkTest.aChangeWhoseFirstAttemptWasLostIsNeverSaidToHaveBeenTurnedAway`.
