# FEED-9: a backlog of upserts never fitted

**Found by** a model that tested the Kafka feeder against a real broker.

**How it showed.** 9,000 upserts for a node that was 40% full got `no_room` for ever.

**Cause.** The feeder made a write smaller only after 400 or 413.

**Fix.** Any write that fails halves its collection's next one. Each success allows an eighth more. A call is given up after 15 s, where it had 60.

**Cost.** That backlog took 66 s on a busy machine, since each halving waits for the timeout.

**Test.** `CollectionFeedTest.aBacklogThatLacksRoomGoesInSmallerWrites`.
