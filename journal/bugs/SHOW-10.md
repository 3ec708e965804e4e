# SHOW-10: a coordinator of a replaced cell or cluster stayed ready

**Found by** a model that checked the fixes of cells, by reading. The model that fixed it then saw it on real processes.

**How it showed.** A cell was forgotten while it slept. Once awake, its node's `/readyz` said "was forgotten", and all three of its coordinators' said "ready" for as long as they were asked. They acknowledged nothing, but a probe could not tell them from sound ones.

**Cause.** A coordinator's readiness came from its log alone. What it told its nodes, that they were shut out, did not count for itself.

**Fix.** A member that knows that its cluster was evicted, or its cell replaced or forgotten, is not ready, and gives that reason. Of a later cell only the leader knows, since it alone talks to the first.

We did not make every closed fence unready. A cell that waits to hear from another, a lone coordinator that has yet to look in the store, and new coordinators that wait for a restore all need other processes, which an operator's script may start only once these are ready.

**Tests.** `GhostCellTest.aForgottenCellAcknowledgesNothingFromItsFirstMomentAwake` waited three minutes in vain without the fix. `CellFenceTest` has each state.

**Cost.** None measured.
