# LOG-35: several kinds of start on older disks passed over the archive

**Found by** a model that tested the fix of [LOG-33](LOG-33.md), and by one that read the code for more of the kind.

**How it showed.** The group went on without writes that the archive had, or gave a final 404 for every collection.

**Cause.** Whether it compared itself with the archive, and what came of that, depended on the very disks that were in doubt.

| start | what went wrong |
| --- | --- |
| Two members on older copies, and the third given up with `--force` | The break was logged first, so the catalog passed for later than the archive. |
| Copies from before the cluster had a store or feature level 2, as before `restore --archive` | No comparison. A lone coordinator answered before its first look in the store. |
| Two members given up beside one that ran on, or copies from before the first entry | Only a restarted member with entries ordered the skip, and without one nothing is compared. |
| A copy from over 16 restarts ago | The catalog had forgotten its earlier restarts, so the archive was not known to continue it. |
| A damaged archive, or copies with changes of their own | The group logged an error, and went on. |
| Empty coordinators, whose cluster was lost before its first snapshot | They took a claim without an archive for no sign of a lost cluster. |

**Fix.** One rule: a group whose majority has restarted or was given up answers nothing until its catalog has all that the archive has. It catches up if it can, and otherwise waits for the right disks, a restore, or `accept-loss`. The disks no longer decide whether it asks: any node or worker of this release can read for it, and the place needs a mark only if the disks know of one. From level 2 the catalog keeps every restart, as each collection's definition already did. Another cluster's claim is now sign enough for empty coordinators.

The skip before a first collection ([LOG-31](LOG-31.md)) used the same order as a restart. It is now the leader's own matter, or a new cluster whose store is down could not have created anything.

**Cost.** A group that cannot catch up is down until an operator acts. A restarted lone coordinator with no store yet answers a node only once that node can read one. Each restart adds 16 bytes to the catalog for good. Empty coordinators on a store with another cluster's claim answer 503, not 404, until their first collection.

**Tests.** Each of these was seen to fail with its part of the fix taken out.

- `CoordinatorGroupTest`: `soDoesOneThatIsForced`, `andOneOnCopiesThatKnowOfNoStoreSinceTheyAreFromBeforeItsRestore` and `oneThatCannotCatchUpAnswersNothingUntilTheLossIsAccepted`
- `OldDiskTest`: `andOnceAMajorityIsGivenUpBesideOneThatRanOn` and `andOnceAllHaveGoneBackToBeforeTheirFirstEntry`
- `StartCheckTest.soAreDisksFromBeforeManyRestarts`
- `LoneStartTest.norDoesOneThatKnowsOfNoStoreAnswerANodeThatHasYetToLook`
- `LostDisksTest.noSearchGetsAFinal404ThoughEveryProcessHasRestartedAndNothingWasArchived`

**Limit.** While every node and worker that is connected still runs the release before, nobody can read for the leader, and a loss is found only afterwards, as in that release.

**In 0.7.0.** That limit is gone. Every process that can connect supports level 2 and so can read for the leader, on either release. A group whose upgrade was never finalized catches up too (`StartCheckTest.disksOfAnUpgradeThatWasNeverFinalizedCatchUpToo`).
