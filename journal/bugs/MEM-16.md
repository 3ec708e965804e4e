# A patch beside an index rebuild was acknowledged and never loaded

**Found by** a model that tested histories.

**How it showed.** A node of 32 MiB was 55% full. The analyzer was set to one with far larger indexes, and a batch then patched a number in 2,500 rows. It got 200 and was never served, even once the analyzer was set back.

**Cause.** The patched rows were weighed by their stored segments, which had the old indexes, and were built with the new settings. And the planner remembered what the node had lacked for them until a seal was served, whatever the settings.

**Fix.** Outdated indexes count ten times in a patch's room, and that room is kept twice. What a node lacked is forgotten when the index settings change, so it tries again.

**Test.** `WriteAdmissionTest.besideARebuildAPatchNeedsRoomForLargerIndexes`. The second half of the fix has no test of its own.

**Cost.** During a rebuild a full node takes smaller batches of patches. One that was saved just before the settings changed can still lack room, until they are set back.
