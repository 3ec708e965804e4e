# Patches that had filled a node were never compacted

**Found by** `PatchRoomTest`, in one run of the whole suite. A model then repeated it on real processes, in 2 of 10 trials.

**How it showed.** A node of 32 MiB was 59% full of rows. After three batches of 500 patches, the fourth got `no_room` for a minute, while status said `settled`.

**Cause.** The room that is kept for patched rows brought the node to within a few kilobytes of its line. Fresh patches are settled only after a split by shard, and a split was not tried unless the overhead of its segments fitted below that line. So the room that was kept for this compaction kept it from starting.

**Fix.** A split of patches counts the room that is kept for them.

**Test.** `CompactionPolicyTest.patchesAreSettledAlsoWhenTheRoomThatIsKeptForThemFillsTheNode` saw no such job without the fix. With it, all of 36 trials on real processes passed.

**Cost.** None known.
