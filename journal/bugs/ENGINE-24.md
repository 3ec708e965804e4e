# A compaction brought an own engine's old rows back

**Found by** a model that ran an engine on SQLite against 0.5.0.

**How it showed.** The engine let a segment with a higher `change` hide older rows. Once two old segments were compacted, it answered with a price that a third had replaced.

**Cause.** A compaction's output had the compaction's own number, above every seal's, and `open` gave no other order. Every check summed numbers, which no order changes.

**Fix.** An output takes its number from its inputs, and a compaction with another segment between its inputs gets 409 (`OpaqueCompaction`). A copy that follows applies the same rule to its own order. Segments of one seal share a number, so outputs that leave one of them behind go just below it. The numbering is a record of its own, `Positioned`, so a log of 0.5.0 replays as it did.

**Not chosen.** A new key beside `change` would have left existing engines wrong. A flag for engines that need no order would let them compact any segments, at the price of a second rule.

**Test.** `OpaqueCompactionTest` makes random compactions, which enter in any order, and compares the newest rows with a model. An engine whose sample says `hides` also gets `engine-check`'s rule `order`, and `chaos` rewrites its rows.

**Cost.** A pipeline that joins segments by size must now pick neighbours.

**Still open.** Outputs that 0.5.0 numbered keep their numbers, and no upgrade can find their places from what it stored. Take seals A, B and C, and rewrite A and C one after the other. Either order leaves B as change 2 and two outputs as changes 4 and 5, with the same ids. One output belongs beneath B and the other above it, and only the files, which are opaque, say which. 0.5.0 also let A and C be joined, and that output has no right place at all. Nor does a segment say which release numbered it. To refuse such collections would stop every engine that needs no order, which is all that 0.5.0's manual provided for. `OpaqueHistoryTest.anOutputThat050NumberedLiesBeneathTheSealsThatFollowedItsInputs` is expected to fail.

**Checked by** a model that did not write this argument. It holds for an automatic repair from a snapshot. But a compaction that is still in the log does name its inputs. The expected failure replays just such a record, so it does not show the impossible case. Status could also name the shards that may be affected. Neither that nor a repair from the log was built, so this is an open bug and no limit.

**In 0.7.0.** What is left is damage that an earlier release did, so it is [a step of the upgrade](../../docs/upgrading.md#damage-that-earlier-releases-did).
