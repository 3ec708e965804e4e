# ENGINE-13: a compaction that the engine refused at `open` could not be replaced

**Found by** a model that tested the fix of [ENGINE-4](ENGINE-4.md), which had missed it.

**How it showed.** An engine loaded a compaction's file, and refused the view. A sound compaction of the same input got 409 for as long as it was sent.

**Cause.** Only a failed `load` counted as a refusal.

**Fix.** A refused `open` counts too, against the last object that is new in its view.

**Test.** `OwnEngineTest.aCompactionThatItRefusesGivesWayToAnotherOfTheSameInputs`, with the file that fails an open. Without the fix, the sound compaction was refused for all of 40 s.

**Cost.** None.
