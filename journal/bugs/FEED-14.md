# FEED-14: a compaction that left only empty batches went unseen

**Found by** a model that tested the rewritten Kafka feeder against real brokers, before its release.

**How it showed.** A topic was compacted for a while, with the feeder down. Each record had a producer of its own. 18 of 21 were lost with no warning.

**Cause.** Kafka keeps each producer's last batch, though empty. A consumer moves over that by one offset, just as over a transaction's marker.

**Fix.** `BatchHeaders` fetches the batches of each gap below the consumer. Each must start where it is expected, and be a marker or have all its records.

Its first version believed a broker that called an offset out of range. With three brokers that were killed in turn, two feeders stopped though nothing was lost. The likely cause is a former leader that answered from its lagging copy, so the current leader's offsets now decide. That case has no test, since the tests have one broker.

**Cost.** That class uses a layer of Kafka's client that is no public API, so a new version of the client may need it changed. It has one more connection to each broker.

**Test.** `KafkaFaultsTest.soIsOneThatWasCompactedForAWhile`.
