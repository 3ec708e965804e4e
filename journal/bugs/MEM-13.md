# MEM-13: a node kept a closed version's patched rows, and the collection never settled

**Found by** the model-based test, `ModelOnProcessesTest`, once, at seed 7 on a loaded machine. A model traced it.

**How it showed.** After patches, a publish, an analyzer change and a compaction, status said `node n1 has not yet freed all superseded data`, 2,227 bytes, for 119 s. The node's event log had a free for every superseded object that it had loaded. Patched rows are the only objects that this log leaves out. It also showed that the node had let go of the collection, was given current 20 and next 21 together, and opened 21 first, because its objects arrived first.

**Cause.** A replica kept the patched rows of the last snapshot that it had opened, so that one that is behind need not build them again. That assumed that the last to open is the one that stays. Here it was 20, so its patched rows outlived it until another version opened, and on a quiet collection none does. A next that was abandoned left its rows in the same way, and they could hold the very room that the following version needed.

It was a real leak, of one version's patched rows for each replica at most. The report was right, and the draft's objects played no part. Nor is it from opening edits on other threads: the order was set by the loads, and the tests have no threads.

**Fix.** A dropped snapshot's patched rows are kept only while an assigned snapshot that has yet to open would take it as its base. Otherwise the replica goes back to the newest snapshot that it has open. One method, `Snapshots.baseFor`, decides both what an open builds on and what is kept.

**Test.** Four in `PatchedRowsTest` fail without the fix:

| Test | What the keeper did without it |
| --- | --- |
| `thoseOfACurrentThatOpenedAfterItsNextGoWithIt` | `close 1, free a`, and no `free p` |
| `thoseOfAnAbandonedNextGoWithIt` | `close 2`, and no `free q` |
| `thoseOfANextThatIsAbandonedWhileItOpensGoWithIt` | `open 2, close 2`, and no `free q` |
| `thoseThatNoOpenCanBuildOnLeaveItTheirRoom` | no `free q` |

`aNextThatReplacesAnotherBuildsOnThoseOfThatOne` passes either way, and shows that rows that are of use still stay.

**Cost.** If a next is abandoned and nothing replaces it at once, a later open builds its patched rows again. No format or protocol changes.

**Not shown.** Version 20's segment had been swept from the store, so that the 2,227 bytes were its patched rows is inferred from the event log. The order of opens was not forced on real processes. The simulator builds no patched rows, so it could not have found this.
