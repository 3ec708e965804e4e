# A seal that an own engine refused blocked its collection for good

**Found by** a model that ran an engine on SQLite against 0.5.0.

**How it showed.** One file was no database. No later seal was served, a compaction that removed it got 409, and status said to check the store.

**Cause.** A compaction could name only segments of current. The remedy for a stalled load did not look at who had refused it.

**Fix.** A compaction may name segments of one waiting seal, and its outputs take their place in that seal (`OpaqueCompaction`). It is as if both had entered one version, so it needs no proof that the seal is blocked, which a new leader would lack. The outputs are admitted as a seal's are. Status names the engine and the seal (`PipelineRemedy`).

A refused `open` was blamed on the last new file, so that remedy would have had a good seal withdrawn. The seals of a refused next now enter one at a time (`Trials`).

**Test.** `OwnEngineTest` withdraws and replaces files that are refused at `load` and at `open`. `RefusedOpensTest` has six seals in one next, and `OpaqueCompactionTest` a copy that follows.

A draft that is no following copy misses a withdrawal, as it does any compaction, so its publish gets 409. That is the manual's rule for what cannot be carried over, and loses nothing. It was left as it is.

## Within one seal

**Found by** models that tested that fix.

**How it showed.** An `open` that crashed the engine was blamed on its seal's last file, so a compaction of the named segment removed a good one. An `open` that was refused for a bad index named the segment's rows.

**Fix.** The node opens the view with its new segments added a few at a time, and then with the bad one's indexes added one at a time (`Culprits`). The first open that fails shows the file. An open that was at a crash is first repeated whole and alone.

| also weighed | why not |
| --- | --- |
| Bisect. | It was built for refusals, and is replaced. Half of its opens fail, and each could end the engine, with the searches of all its collections. |
| Let the steps take the place of that repeat, to save a crash. | Built, and undone. A tester killed an engine once during a sound open of 64 segments, which then took 66 opens and slowed every search meanwhile. |
| Look in a second process, whose crash harms no search. | Its memory is in no node's budget, and the manual promises an engine one process on each node. |

**Cost.** Up to 64 opens more for a view that fails, or 64 for each further factor of 64 in its new segments. A bad segment ends each copy's engine three times, where it was twice. It takes a fourth crash if the segment has several new files and the bad one is not the last, and one more for each such factor.

**What it leaves.** An engine that cannot open a segment without its indexes fails in every step, so the segment's rows are named.

**Test.** `ProcessEngineTest.anOpenThatFailsIsBlamedOnItsBadFile` also counts the crashes. Six of its nine cases failed without the fix, as did `aSoundViewIsNotRefusedForACrashWhileItOpened`. On real nodes, a crash for rows, a crash for an index and a refusal for an index each named their file.

## While an engine starts again

**How it showed.** Status said that the node "cannot load" some sound object, and advised checking the store.

**Cause.** A node reports trouble by object, so it named any one of the copy's for an engine that was slow or had ended.

**Fix.** The report says that the trouble is the whole engine's, and status then names the node and the engine alone. An older coordinator ignores that field, so it needs no feature level.

**Test.** `StatusWaitsTest.anEngineThatStartsAgainIsBlamedOnNoObject` failed without the fix. `OwnEngineTest.anEngineThatHangsIsNamedAndReplaced` checks the same on real nodes.
