# FEED-3: a topic that was made again was saved twice

**Found by** a model that tested the Kafka feeder against a real broker.

**How it showed.** The new topic's records were saved under the old topic's source, and then again under their own.

**Cause.** A consumer follows a topic's name. The feeder compared the id only every 30 s.

**Fix.** The id is confirmed after each read, before its records are used. The old topic's bookmarks are kept, so a rollback that would need its records stops the feeder.

**Cost.** One request to Kafka for each round that reads something.

**Test.** In `KafkaFaultsTest`, `aTopicThatIsMadeAgainIsSavedOnce`.
