# A patch beside an index rebuild was acknowledged and never loaded

**Found by** a model that tested histories.

**How it showed.** A node of 32 MiB was 55% full. The analyzer was set to one with far larger indexes, and a batch then patched a number in 2,500 rows. It got 200 and was never served, even once the analyzer was set back.

**Cause.** The patched rows were weighed by their stored segments, which had the old indexes, and were built with the new settings. And the planner remembered what the node had lacked for them until a seal was served, whatever the settings.

**Fix.** Outdated indexes count ten times in a patch's room, and that room is kept twice. What a node lacked is forgotten when the index settings change, so it tries again.

**Test.** `WriteAdmissionTest.besideARebuildAPatchNeedsRoomForLargerIndexes`. The second half of the fix has `PatchBeforeRebuildTest.itIsServedOnceTheAnalyzerIsSetBack`, whose patch still waits without it.

**Cost.** During a rebuild a full node takes smaller batches of patches.

**Still open.** Two kinds of saved patch can still lack room, and hold up their collection's later writes. Each has a test that is expected to fail, with the collection `blocked` by memory after a minute. Both use the planner alone, with a node that says what the rows take. Neither was run on real processes, and no fix was built.

- One that was saved just before the settings changed was weighed by the old ones, and is built with the new. It waits for room, or until they are set back (`PatchBeforeRebuildTest.itIsServed`).
- One that 0.4.0 saved was weighed [too lightly](ROW-11.md), and needs room for all its rows beside the old ones (`UnbuiltPatchesTest.itIsServedWithoutMoreRoom`).
