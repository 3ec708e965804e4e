# A seal that an own engine refused blocked its collection for good

**Found by** a model that ran an engine on SQLite against 0.5.0.

**How it showed.** One file was no database. No later seal was served, a compaction that removed it got 409, and status said to check the store.

**Cause.** A compaction could name only segments of current. The remedy for a stalled load did not look at who had refused it.

**Fix.** A compaction may name segments of one waiting seal, and its outputs take their place in that seal (`OpaqueCompaction`). It is as if both had entered one version, so it needs no proof that the seal is blocked, which a new leader would lack. The outputs are admitted as a seal's are. Status names the engine and the seal (`PipelineRemedy`).

A refused `open` was blamed on the last new file, so that remedy would have had a good seal withdrawn. The seals of a refused next now enter one at a time (`Trials`).

**Test.** `OwnEngineTest` withdraws and replaces files that are refused at `load` and at `open`. `RefusedOpensTest` has six seals in one next, and `OpaqueCompactionTest` a copy that follows.

**Within one seal** a refused `open` was still blamed on the last file, so a compaction of the named segment removed a good one. The node now bisects the new segments with further opens (`ProcessEngine.culpritIn`), which costs a few opens at each refusal. `ProcessEngineTest.aRefusedOpenIsBlamedOnItsBadFile` fails without that.

**Left.** An `open` that crashes the engine is still blamed on its seal's last file. Each step of a bisection could end the engine again, and with it the searches of all its collections, so that was not built. The seal is the right one, and the command withdraws it whole. `soIsAnOpenThatCrashesTheEngine` is expected to fail.

A draft that is no following copy misses a withdrawal, as it does any compaction, so its publish gets 409. That is the manual's rule for what cannot be carried over, and loses nothing. It was left as it is.

A model that tested this fix saw, once, that an `open` which is refused for a bad index names the right segment, but its file of rows. That is open too.
