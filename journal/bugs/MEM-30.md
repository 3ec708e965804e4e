# MEM-30: A tail's charge stays as it was when a field is added

**Found by** the simulator's model runs, as a ledger that was 16 bytes off.

**Cause.** An unbuilt row is charged for each field. `TailCharge` worked its sums out again only when the tail had changed, so a new field counted only from the tail's next change, which need not book the share.

**Fix.** It does so when the number of fields has changed too. That costs nothing.

**Test.** `TailRoomTest.aNewFieldChangesATailsChargeAtOnce`, which failed before.
