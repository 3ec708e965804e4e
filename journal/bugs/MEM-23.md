# MEM-23: a rollback needed room for rows that its checkpoint had replaced

**Found by** a model that tested the core with recorded histories.

**How it showed.** A collection that took 42% of its nodes was imported again, and a checkpoint was set at once. That was listed at 81%, and a rollback to it got `no_room` for good. A checkpoint that was set after `settled` took 40%, and was rolled back to in 2 s.

**Cause.** A checkpoint keeps the segments of its moment, with their hidden rows, and nothing compacts one.

**Fix.** A rollback that lacks room stages the whole checkpoint. Workers rewrite that in the store, as they do any draft that lacks room. Once it fits and is loaded, a repeat of the call publishes the stage. The checkpoint itself is not changed.

We had expected this to need a new record. It does not: a stage has no fork to carry anything over from, so its publish takes the rows and positions just as a rollback does. A rollback that keeps the writes behind a blocked switch already went that way. Rewriting the checkpoint in place was passed over, since a fault in that would damage the only copy of those rows.

The first form of this fix was refused for good in a band of fullness, as a tester found. The rollback had room, but its stage lacked spare memory and was never rewritten. Any lack of room now starts the rewrite, and the call keeps to that unless it lacks room too.

The same tester then saw 2 rollbacks of 25 stay refused. The rows that a rewrite stores for patches hide others, and their bytes were counted net of the dead rows that the same job had dropped. So no second rewrite seemed worth while. A draft that lacks room is now rewritten for as long as its last rewrite has left any such row.

**Cost.** If two of its checkpoint's segments share a shard, a refused rollback has workers write a copy of it, even if that will not fit either. The copy goes a minute after the last call.

**Test.** `SwitchesTest.itNeedsNoneForRowsThatItsCheckpointHadReplaced`, which was expected to fail, and the two cases after it. The simulator now compares such a stage's versions with the checkpoint's rows.
