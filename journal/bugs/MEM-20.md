# After a patch of every row, the old rows stayed for good

**Found by** a model that tested the core with recorded histories.

**How it showed.** A copy of a collection that took 38% of its nodes got a small patch for each row, and was published. The collection stayed `blocked` at 63%, and writes got `no_room` when its live rows came to 54%. There was no fault.

**Cause.** A node reports a patched row as hidden in its old segment, so one compaction took nearly all those segments, and expected to write almost nothing. But until a patch is settled, any compaction beside it writes the patched row. So did the patch's own, which landed first. The other then lacked room and kept its inputs. It would now have come out empty, but was planned again only if more of its rows were hidden.

**Fix.** A compaction that lacks room is also planned again once a segment with edits that it was planned beside has gone. Each repeat takes such a segment's end, so it cannot loop. Leaving the old segments alone until their patches settle was weighed: under a steady feed of patches they would never be compacted.

**Test.** `PatchedCopyTest`, with one shard, was `blocked` for three minutes without the fix. With it, ten runs with 1 to 16 shards passed, and so did the tester's script.

**Cost.** The first compaction's work is still wasted, and the collection can show `blocked` until the second is planned.
