# FEED-22: a valid consumer setting kept the feeder from starting

**Found by** a model that tested the Kafka feeder against real brokers.

**How it showed.** With `default.api.timeout.ms=10000` it exited at its start.

**Cause.** Kafka's `Admin` refuses that setting below `request.timeout.ms`, and was given the consumer's settings.

**Fix.** `Admin` is not given it, which costs nothing.

**Test.** The feeders of `KafkaFaultsTest` run with such a setting, and exit at their start without the fix.
