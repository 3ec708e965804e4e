# FEED-6: records for a draft were replayed into the next night's

**Found by** a model that tested the Kafka feeder against a real broker.

**How it showed.** Records had the key `shop/nightly`. Monday's products came back in Tuesday's draft, and a live record was saved twice.

**Cause.** Each new draft looked like a collection that had gone back to position 0. Its publish also put the draft's position in place of the collection's.

**Fix.** A key must be a collection's name. A record for a draft is logged and skipped.

**Cost.** A draft must be filled by `import` or a client. A record cannot say which night's draft it is for, so no rule could replay it exactly.

**Test.** In `KafkaFaultsTest`, `keysOfDraftsAndKeysOutsideTheTokenStopNobody`.
