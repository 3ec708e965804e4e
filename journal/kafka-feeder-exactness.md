# How the Kafka feeder shows that it has missed nothing

## The problem

The first feeder took a partition for an array that only grows, and a key for fixed to its partition. Kafka promises neither. Against a real broker, [FEED-1](bugs/FEED-1.md) to [FEED-8](bugs/FEED-8.md) lost, repeated or reordered records, or stopped for nothing.

These facts are from the source of Kafka's client, 4.2.1:

- A consumer follows a topic's name. When the id changes, it forgets the leader's epoch and reads on.
- It checks for truncation only by leader epochs, and not at all after a seek to a bare offset.
- It ignores metadata with a lower epoch than one that it has seen or was given in a seek.
- Its position moves past markers and aborted records, and it fetches ahead.

## Order across partitions

Only the last row was built.

| option | flaw |
| --- | --- |
| Stop when a key appears in a second partition. | Adding partitions is routine, and nothing is missing. |
| Drain old partitions before new ones. | From two partitions to three, keys swap between the old two. |
| Let each partition's reader wait for the others' timestamps. | One full collection stops all, and two keys that swap wait for each other. |
| **Scan all partitions ahead, and merge each collection by itself.** | Chosen. A backlog is read twice. |

The scan notes where each collection has records. Once it has reached the ends that Kafka gave after some record was read, everything that was produced before that record is known. Every record waits for that. At first a key that was known in just one partition did not, which was [a wrong guess](bugs/FEED-12.md).

Each partition has one window in memory, at the lowest offset that a collection can use. So a restore of a thousand collections reads the topic once. A collection that is held claims no window.

A write has one source, so a strict merge of a key that is spread over partitions would save a record at a time. A record may therefore overtake those of other rows. In `CollectionFeedTest`, 1,000 alternating records take two writes.

Timestamps are the only order that Kafka has across partitions. If producers' clocks differ, the order is theirs.

## A log that changes

| option | flaw |
| --- | --- |
| Bookmark the leader's epoch, and let the consumer check it. | A cluster that starts on an older disk uses its epochs again. A seek with a higher epoch than the broker's makes the consumer ignore all metadata. |
| Stop if the partition's end is below the bookmark. | New records soon fill the difference. |
| **Fetch the last record again after each read.** | Chosen. |
| For compaction, read only the topic's policy. | It can be changed back while the feeder is down, and reading it takes a right that a consumer need not have. |
| Stop at any gap. | Transactions leave gaps. |
| **Walk each gap one batch at a time, uncommitted.** | Chosen, beside the policy. It reads the batches' headers, since [a consumer takes an empty batch for a marker](bugs/FEED-14.md). |

A consumer's fetch-ahead could answer such a check from before the loss, so `Cursor` fetches twice in that case. A running consumer would also ignore a cluster whose epochs have gone back, so one that stalls is replaced.

## What the collection remembers

The feeder first kept all its evidence in its bookmarks. A second feeder, a killed one and one without bookmarks each lacked some ([FEED-16](bugs/FEED-16.md) to [FEED-18](bugs/FEED-18.md)). Now the collection keeps three things beside its positions: a mark of each one's record, how far each had come, and an id of its history, which a write can name.

| option for the mark | flaw |
| --- | --- |
| Put it in the position's low bits. | Saved positions, and those that operators set, are plain offsets. |
| A second map beside the positions. | Checkpoints, drafts, withdrawals and backups each copy positions, and each would have to copy it too. |
| **One more entry among the positions, tied to its position's value.** | Chosen. |
