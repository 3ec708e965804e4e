# FEED-21: the feeder believed a broker that no longer led

**Found by** a model that tested the Kafka feeder against real brokers.

**How it showed.** A partition's leader was cut off from Kafka's controller, and another took over. The feeder took the old one's end for the partition's, and saved a newer price from another partition first, so the row ended at the older one. In other runs it stopped with "Kafka has lost the end", though nothing was lost.

**Cause.** Kafka's clients keep a leader until it gives an error, and such a broker gives none.

**Fix.** `Leaders` asks every in-sync replica who leads, and takes starts and ends only from the leader of the highest epoch. An offset counts as out of range only if that leader lacks it. Asking the controller would need a right that a consumer does not have.

**Cost.** Each look at the ends takes a request to each of the topic's brokers. The feed waits while an in-sync replica does not answer, until Kafka has taken it out.

**Test.** `LeadersTest`. Its first two cases fail if the first broker is believed.

**Added partitions.** A model that tested this fix found that the number of partitions still came from one broker, so 3 of 10 feeders missed a new one and put an old price over a new one. The feeder now takes the most that any in-sync replica knows of, at the cost of another request to each. `LeadersTest.andTheReaderReadsIt` fails if the reader takes one broker's count.
