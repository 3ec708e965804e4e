# FEED-23: the feeder could not trust a cluster's own authority

**Found by** a model that tested the Kafka feeder. Rank 3.

**How it showed.** Against a cluster with certificates from `tidemark certs`, the feeder's handshakes failed, though `TIDEMARK_CA` was set as for the command line.

**Cause.** It read only `TIDEMARK_TOKEN`.

**Fix.** It reads `TIDEMARK_CA` too, which costs nothing.

**Test.** `KafkaFaultsTest.itTrustsTheAuthorityThatItsEnvironmentNames`, which failed without the fix.
