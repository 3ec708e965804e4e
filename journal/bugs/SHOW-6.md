# SHOW-6: a follower whose disk hung was up and ready

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** One follower's syncs hung. After 45 s and 45 writes it was ready, status said `up`, and no problem was listed. The other follower was stopped, as in a rolling restart, and writes got 503.

**Cause.** `up` and `/readyz` said only that the member had once passed its gate.

**Fix.** The leader's polls carry the index that it has applied. A member that has not applied what the leader had 5 s ago is not ready, warns, and counts as down (`ApplyLag`). The rule asks for no reason, so it covers a hung sync, a snapshot that does not arrive and a stuck apply thread alike.

We passed over timing the follower's syncs, which sees one cause only, and judging by the leader's match index, which leaves the follower's own `/readyz` wrong.

**Test.** `KeepingUpTest.aFollowerWhoseDiskHangsIsNeitherReadyNorUpUntilItIsMended`. With the rule switched off: `Condition with alias 'it is not ready' didn't complete`. The tester's script passes.

**Cost.** A poll and its answer each have a new field, in wire protocol 4. A hung disk shows only 5 s after the next entry.
