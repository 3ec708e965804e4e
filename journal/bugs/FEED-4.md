# FEED-4: records that took the offsets of lost ones were passed over

**Found by** a model that tested the Kafka feeder against a real broker.

**How it showed.** A broker started on an older copy of its disk. Of 100 new records, the 50 with offsets below the shop's position were never saved.

**Cause.** A bookmark was a bare offset.

**Fix.** A bookmark has the timestamp and checksum of the last record, and is on disk before that record is saved. After each read, the feeder fetches that record again, and stops if it differs. A position that it did not write must follow a record of that collection.

**Cost.** A small fetch and a synced file for each partition in each round. See [the feeder's design](../kafka-feeder-exactness.md).

**Test.** In `KafkaFaultsTest`, `itStopsIfABrokerGivesSavedOffsetsToOtherRecords`.
