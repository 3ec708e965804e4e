# MEM-32: A full node that was given many fields refused every delete

**Found by** a model that tested full nodes. Rank 3.

**How it showed.** A node of 8 MiB was filled with a collection of 64 shards, and 120 fields were then added. After 1,200 deletes, even single ones got `no_room`.

**Cause.** Adding a field asked for no room. But a segment gains an index for each added text or vector field when it is next rewritten, even an empty one. That took more than the deletes had freed, so nothing was compacted.

**Fix.** Such a field needs 1 KiB for each segment, and the ledger keeps that from rows until the segment has its index. The same script now has its text fields refused, and empties the node. So does one that adds them first and then fills the node.

**Cost.** A full node refuses a new text or vector field with `no_room`. One that got its fields from an earlier release is not helped.

**A regression.** A model that tested this fix gave a sleeper 40 text fields, and it never woke: the room was in its copy's share, and not in what a wake asks for. On-demand collections now keep no such room (`WakeRoomTest.aSleeperWakesHoweverManyFieldsItHasGained`). That left them with this bug, which is [WAKE-11](WAKE-11.md). A neighbour's fields could also keep a sleeper from waking, which is [WAKE-12](WAKE-12.md).

**Test.** `RoomCheckTest.anAddedFieldNeedsRoomForAnIndexOfEachSegmentAndKeepsIt`.
