# Python never got an answer that needed over 2.25 s

**Found by** a model that tested clients, the command line and engines.

**How it showed.** A query that took 3 s of its 5 s was answered over plain HTTP, and never through the client.

**Cause.** The client hung up on each attempt before it made the next.

**Fix.** Like the others, it leaves the first attempt to run and hedges beside it. Each attempt has a thread, since `http.client` cannot wait for two replies, and a readable TLS socket need not hold a reply.

**Test.** `test_leaves_a_slow_first_attempt_to_run` ended with `TimeoutError` without the fix.

**Cost.** A thread is started for each attempt.
