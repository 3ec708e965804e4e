# ENGINE-3: an engine with a child process was not started again

**Found by** a model that tested clients, the command line and engines.

**How it showed.** A Python engine with a process pool was killed once. It never came back, and `/readyz` stayed 200.

**Cause.** The node learned of an engine's end from the end of its output. The child had inherited that, and held it open.

**Fix.** A thread waits for the process itself. A dead process has no descendants to list, so the node remembers those that it sees while it measures the engine's memory, four times a second, and kills them at the end. A child that was started in the last quarter of a second can be missed. It then lives on, but delays the restart by a second at most.

**Test.** `SupervisedEngineTest.anEngineWhoseChildHoldsItsOutputIsStartedAgainWithoutIt`. Without the fix the engine did not answer again in 15 s.

**Cost.** One more thread for each engine.
