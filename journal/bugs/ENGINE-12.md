# ENGINE-12: a valid reply past the parser's limits got the engine killed

**Found by** a model that tested the clients and connectors, on real processes.

**How it showed.** An engine's result had a key of 60,000 characters, a number of 1,200 digits, or 600 levels. The client got 503, and 20 s later the engine was killed for its silence.

**Cause.** Replies were read under Jackson's default limits, and a line that fails to parse is taken for a log line.

**Fix.** Replies are read without those limits, by the node and by the Java client.

**Test.** `SupervisedEngineTest.aResultMayBeAnyJson` got "did not answer a call of merge".

**Cost.** None.
