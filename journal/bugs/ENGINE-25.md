# A seal that an own engine refused blocked its collection for good

**Found by** a model that ran an engine on SQLite against 0.5.0.

**How it showed.** One file was no database. No later seal was served, a compaction that removed it got 409, and status said to check the store.

**Cause.** A compaction could name only segments of current. The remedy for a stalled load did not look at who had refused it.

**Fix.** A compaction may name segments of one waiting seal, and its outputs take their place in that seal (`OpaqueCompaction`). It is as if both had entered one version, so it needs no proof that the seal is blocked, which a new leader would lack. The outputs are admitted as a seal's are. Status names the engine and the seal (`PipelineRemedy`).

A refused `open` was blamed on the last new file, so that remedy would have had a good seal withdrawn. The seals of a refused next now enter one at a time (`Trials`).

**Test.** `OwnEngineTest` withdraws and replaces files that are refused at `load` and at `open`. `RefusedOpensTest` has six seals in one next, and `OpaqueCompactionTest` a copy that follows.

**Left.** Within one seal, a refused `open` is still blamed on its last file. The first remedy named that segment, and the test showed it to be a good one, so the command withdraws a whole seal. A draft that is no following copy misses the withdrawal, as it does any compaction, so its publish gets 409.
