# Packed copies and eager gathering

Both are real trade-offs, and neither has been built both ways and timed. This is the evidence so far.

## A copy on one node, or spread

Spreading a copy lets one search use many cores, and costs a message for each node. Early trials put an exchange at about 50 µs at these rates, mostly thread wake-ups. A whole text search of 64,000 rows takes 31 to 86 µs in the engine, so a second node would cost as much as it could save. Copies are therefore packed, and at full size 1,200 collections needed 2,487 copies where 2,400 is the least possible.

The price showed at 300 nodes (`scale.md`). A collection that turns hot has only two nodes until more copies load, and at 85% memory few nodes have room for a whole one. That is where the unanswered searches of the full run came from.

## Eager or lazy compaction

Each segment costs every search something: the engine takes 86 µs over 35 segments and 31 µs over 7. Searches outnumber seals a hundred to one, so small segments are gathered as soon as there are four, in tiers so that a gather is usually a few hundred rows. The fresh tier is drained at a twenty-fourth of the collection, which rewrites each small update about 24 times.

At full size, workers used 12 cores against the nodes' 65, sealing and a constant index rebuild included. `--gather-at` and `--span-bytes` make it lazier, and are there to be measured.

The starting design had one segment for each shard. Letting compacted segments span neighbouring shards, up to 4 MB, came from the same sum. It brought Tidewell's 48,000 shards down to 22,160 segments after loading, and a collection of tiny shards down to one.
