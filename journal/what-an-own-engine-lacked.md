# Atomic changes, metadata and pins for an own engine

## The problem

An engine with immutable segments updates a row by adding a segment and giving an older one a new list of deleted rows. That took a seal and a swap, and a query between them saw the row twice or not at all. Such an engine also keeps facts about each file, and it finds ids with one query and fetches their rows with another. It had no place for the first, and could get two versions for the second.

## One change that adds and removes

| option | why not, or why |
| --- | --- |
| A compaction with more keys | Compactions enter in any order, and `min_change` does not wait for them. New rows need both an order and that wait. |
| A list of changes that enter together | Reservations, trials, stalls and drafts all reason about one change. Each would need groups. |
| A seal that adds an old segment again with other indexes | It is charged for rows that are already loaded, and looks like a segment that can be withdrawn. |
| **A seal with `remove` and `reindex`** | `Step` applies it, so checkpoints, backups and drafts' copies have it without knowing. An altered segment keeps its place in the order. |

A compaction that passed such a seal would bring back what the seal removed, so no segment waits for both. The other choice was to hold the compaction behind the seal, but it was built without the seal's deletes.

A seal is admitted for all that it adds, with no credit for what it removes. With credit, a seal could be saved that never fits beside its own inputs, and every later seal would wait behind it.

A seal was withdrawn by a compaction of its segments. That would have kept its removals, and could not name a seal that has only indexes. So `withdraw` is a change of its own, and the command no longer works out the segments.

A draft's trail holds only added rows. An altering seal goes the way of a compaction: into a copy that follows and has the same segments, and otherwise the publish gets 409.

## Metadata

It is on the segment and the index, and not on the stored object. Objects are equal if their bytes are, so a version's difference would have missed a change of it. It is limited to 1 KiB because it is on the coordinators' heaps, and in every `open`.

## Pins

A query uses a search's pinned cursors, with their leases and parking. Holding the version in memory would have been less code, but a reader that stalls would then block writes on a full node. The built-in engine reads a parked version a few segments at a time. An own engine's segments may hide each other's rows, so it gets them all in one view, which lasts for one query. After a plain seal that costs an `open` and a `close`. After a removal it also costs the loads, which were not measured.

Nothing in an opaque result says that it is the last, so a query that does not pin again ends the pin. Left to expire, pins would limit a node to 16,384 a minute.

## Not tested

The simulator, the model of every call and `chaos` make no altering seals and pin no queries. `OpaqueCompactionTest` and `OwnEngineTest` cover them, without faults.
