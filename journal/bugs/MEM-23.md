# A rollback needs room for rows that its checkpoint had replaced

**Open.** It is a refusal, and nothing is lost.

**Found by** a model that tested the core with recorded histories.

**How it showed.** A collection that took 42% of its nodes was imported again, and a checkpoint was set at once. That was listed at 81%, and a rollback to it got `no_room` for good. A checkpoint that was set after `settled` took 40%, and was rolled back to in 2 s.

**Cause.** A checkpoint keeps the segments of its moment, with their hidden rows, and nothing compacts one.

**Why it is open.** It was found just before the release, and no fix was built. The rollback could stage the whole checkpoint, have workers rewrite that in the store as they do a draft that lacks room, and then serve the rewritten segments. But a rollback is a record that names a checkpoint, so that takes a new record in the log, or a publish, which treats revisions and positions otherwise. Either changes the one command that undoes a mistake, and a fault there would lose rows.

**Test.** `SwitchesTest.itNeedsNoneForRowsThatItsCheckpointHadReplaced` is expected to fail. The test before it is the same with a compacted checkpoint, and passes.
