# A write that outlasted a gateway's timeout was never saved

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** The store took 5 s, and a gateway gave up after 4 s. The Python client sent 28 requests in 60 s, each uploaded in full, and the write failed.

**Cause.** That of [CLIENT-13](CLIENT-13.md). The gateway hung up on the first attempt, which the client leaves to run.

**Fix.** The same. It covers a repeat with a key and no token too.

**Test.** `WriteUploadsTest`. It failed without the fix, as there.

**Cost.** As there.
