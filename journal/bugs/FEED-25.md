# FEED-25: a feeder that was started during an outage of Kafka exited

**Found by** a model that tested the Kafka feeder. Rank 3.

**How it showed.** It exited after 60 s with a timeout, where a feeder that was running waits.

**Cause.** Its first question, for the topic's id, was outside its retries.

**Fix.** That is retried too. The cost is that a wrong address or topic now shows as repeated warnings, and not as an exit.

**Test.** `KafkaFaultsTest.itWaitsForKafkaAtItsStartToo`, which failed without the fix.
