# A file that crashed the engine at `open` did so without end

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** Two nodes restarted their engines 88 times in 50 s, and the compaction could not be replaced.

**Cause.** Only loads and queries were suspected of an end ([ENGINE-14](ENGINE-14.md)).

**Fix.** An open is suspected as a load is, and is known by the objects that no view has had. A crash in it counts as a refusal at once, so the planner [tries its changes apart](ENGINE-15.md). The tester's script then counted four ends.

**Test.** `OwnEngineTest.aCompactionThatItRefusesGivesWayToAnotherOfTheSameInputs`, with the file that crashes an open. Without the fix it got "is being replaced" for all of 40 s.

**Cost.** A virtual thread for each open. Opens wait while a suspect file has its turn.
