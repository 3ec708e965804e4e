# ENGINE-11: after a restart, one refused file kept all of an engine's collections down

**Found by** a model that tested the clients and connectors, on real processes.

**How it showed.** A restarted engine refused one collection's file. The node killed it 16 times in 25 s, and all 80 queries of a sound collection failed.

**Cause.** Any failure while a new process was given its objects counted as a state that is no longer known. But a refused load leaves it known.

**Fix.** Each load and open is repeated by itself until it is taken or no longer wanted, as already for a file that cannot be fetched. Only the collections that lack an object are reported. A close no longer waits for such an object, which would have held up every free. A new view that needs one fails, and is tried again.

**Test.** `SupervisedEngineTest.whatItRefusesAfterARestartHoldsUpNothingElse`, for a load and for an open. Without the fix both waited in vain for the refusal to be reported.

**Cost.** A refused file is read again for its checksum every 8 s.
