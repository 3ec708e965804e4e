# Where a Kafka feeder resumes

## The problem

One partition has the records of many collections, and each collection saves its own position with its rows. That makes each record take effect once. It does not say where to start reading after a restart, since a quiet collection's position may be days old.

Only the last row was built.

| option | flaw |
| --- | --- |
| The lowest saved position | Each start reads nearly the whole topic. A collection that a restore took back to no position looks like one that never had a record. |
| The consumer group's committed offset | After a rollback or restore, the records between the collection's position and that offset are skipped, and nothing shows it. |
| Empty writes that move quiet collections on | A change for each collection and partition, all the time. |
| **A local bookmark: an offset, and each collection's position as of that offset** | Chosen. |

A bookmark says that a collection which has reached its listed position needs nothing below the offset. No later event makes that false, so it can be old or lost. A collection that is found below its listed position sends the reader back to there. [What else a bookmark must show](kafka-feeder-exactness.md) came later.

## The test

Prices that are replayed in order end as they should, so a check of prices alone would pass a feeder that saves records twice. Three records in ten therefore toggle a field with conditions, which shows both a repeat and a loss. With `after` taken out of the feeder, the test failed on that field.

The test took 41 and 81 s on an overloaded machine, with Kafka's server inside the test's JVM.
