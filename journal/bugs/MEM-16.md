# A patch beside an index rebuild was acknowledged and never loaded

**Found by** a model that tested histories.

**How it showed.** A node of 32 MiB was 55% full. The analyzer was set to one with far larger indexes, and a batch then patched a number in 2,500 rows. It got 200 and was never served, even once the analyzer was set back.

**Cause.** The patched rows were weighed by their stored segments, which had the old indexes, and were built with the new settings. And the planner remembered what the node had lacked for them until a seal was served, whatever the settings.

**Fix.** Outdated indexes count ten times in a patch's room, and that room is kept twice. What a node lacked is forgotten when the index settings change, so it tries again.

**Test.** `WriteAdmissionTest.besideARebuildAPatchNeedsRoomForLargerIndexes`. The second half of the fix has `PatchBeforeRebuildTest.itIsServedOnceTheAnalyzerIsSetBack`, whose patch still waits without it.

**Cost.** During a rebuild a full node takes smaller batches of patches.

**The other order.** A patch that was saved just before the settings changed was weighed by the old ones, and built with the new. New settings are now admitted like a write: they get a retryable `no_room` while the patches that wait could lack room under them. Once a patch is known to lack room any settings are taken, since they may be its cure. `PatchBeforeRebuildTest.theNewAnalyzerWaitsUntilItIsServed` shows it. Holding the settings back from the nodes was passed over, as answers name the definition that they were made under.

Rows that still waited behind next did not count ten times either. The second case of the first test shows that.

**Still open.** A patch that outgrows its estimate needs room for all its rows beside the old ones, and holds up its collection's later writes. 0.4.0 weighed patches [too lightly](ROW-11.md), and an index can grow more than tenfold. `UnbuiltPatchesTest.itIsServedWithoutMoreRoom` and `PatchBeforeRebuildTest.itIsServed` are expected to fail. Storing the rows a segment at a time would show a part of a batch. The version before the patch needs all the old rows, and the one with it all the new, so both are resident unless the collection goes unserved in between. It is `blocked` with the bytes that it lacks, and shards move for it. `SealChargesTest` shows the growth on the real engine, with short codes that go from `whitespace` to `folded`.

Two cures were built. [Rewriting the collection in the store](../turning-without-room.md) forces a promotion. The commit "Try weighing patches by the most that any analyzer makes of their rows" uses the bound of [ROOM-9](ROOM-9.md). A patch of 64 MB of rows then needed 21 GB, so a rebuild would stop most feeds of patches. The same estimate also says whether a saved sleeper may wake.

**With [exact charges](../exact-charges.md)** this is left only for patches in writes of over 128 KB. A small patch is served from a buffer, which takes no more under any analyzer. If its rows then outgrow their estimate, only its flush waits. The large ones still need a base that holds a patch of text as a buffer does, with only the fields that it names, so that their rows can be stored a segment at a time.
