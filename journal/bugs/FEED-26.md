# FEED-26: the feeder exited in an outage in which the brokers' names left DNS

**Found by** a model that tested the feeder with a real broker. Rank 2.

**How it showed.** Docker and Kubernetes drop a stopped broker's name. A feeder that started in such an outage exited after 2 s, and one that had a backlog after 82 s. No record was lost.

**Cause.** The constructors of Kafka's clients resolve the bootstrap names, and their failure is not retriable. Since [FEED-25](FEED-25.md), a running feeder also builds a new consumer in place of one that has stalled.

**Fix.** Every client is built through `Bootstrap.onceResolved`, which logs that failure and tries again each second. Any other bad setting still ends the feeder.

**Cost.** A misspelt broker's name is now waited for, with a warning, as a wrong port is. The failure is known by its text, which the test holds against Kafka's own constructor.

**Test.** `BootstrapTest.aClientIsBuiltOnceItsBrokerHasANameAgain` failed without the retry.
