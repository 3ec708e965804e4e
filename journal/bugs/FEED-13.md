# FEED-13: a replay skipped records that were saved while the feeder was away

**Found by** a model that tested the rewritten Kafka feeder against real brokers, before its release.

**How it showed.** 30 records named a field that a rollback removed. The feeder had been killed between their save and its answer, or had been down while a second feeder saved them. It skipped all 30 as bad, and they stayed lost when the field was added again.

**Cause.** The fix of [FEED-7](FEED-7.md) held only records that this feeder had seen saved.

**Fix.** The bookmark keeps the collection's newest change that the feeder has heard of. After a start or a failed call, it asks whether a rollback, a publish or a restore came later. If so, any record that Kafka has by then may have been saved. One that is refused holds its collection, unless it is not even JSON. Bookmarking each write before it is sent would have covered only the kill.

**Cost.** A record with a wrong field or type holds its collection if it is in such a backlog, though it may never have been saved. The log says how to skip it.

**The first fix broke plain use.** A model that tested it found that one bad record held a collection after a clean restart of the coordinators: 0 of 20 later records were saved. The fix had taken every gap in the collection's numbers for a restore. Now a gap counts only if it lost a change that the feeder had heard of, moved the upload epoch, or came with a new id, which the bookmark keeps. The epoch alone would miss the restore of one collection.

**Test.** `SourceWriterTest`, and in `KafkaFaultsTest`, `itAlsoHoldsOneThatWasSavedAndRolledBackWhileItWasDown` and `aRollbackBeforeItsLastWriteMakesItHoldNoBadRecord`. [FEED-16](FEED-16.md) is what is left.
