# ENGINE-14: a file that crashed the engine did so without end

**Found by** a model that tested the fix of [ENGINE-4](ENGINE-4.md), which had missed it.

**How it showed.** An engine exited while it loaded a compaction's output. Two nodes restarted it 36 times in 30 s, and the compaction could not be replaced.

**Cause.** Only searches and merges were suspected of an end.

**Fix.** A first load is suspected as they are. One that ends the engine with no other first load beside it is taken for refused. The tester's script then counted four restarts.

**Test.** `OwnEngineTest.aCompactionThatItRefusesGivesWayToAnotherOfTheSameInputs`, with the file that crashes a load. Without the fix, the sound compaction was refused for all of 40 s.

**Cost.** A sound load that two unrelated ends interrupt waits a minute on that node.
