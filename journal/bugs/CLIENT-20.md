# A client followed its addresses to an unrelated cluster

**Found by** a model that tested the fixes of the calls, as a lead.

**How it showed.** A client with one address took the name in any 421 for its cluster's successor, and went on writing there. It was read from the code.

**Cause.** To go on after a restore, clients follow most of their addresses, and [could not tell](../a-client-names-its-cluster.md) a restore from a reused address.

**Fix.** A restore records the first cluster that its rows came from, and nodes end their name with it. A 421 names its cluster only to a request of the same descent, so clients have no other to follow. The clients did not change.

**Test.** `ClusterNameTest`, whose first case had asserted that a stranger is told the name. Without the fix, `[a name to follow]` was in the 421.

**A second fix.** A copy that was restored for a trial was still followed, if it took over most of a client's addresses. We had argued that only the operator can tell it from a real restore. But the restore sees that its source still answers. Such a copy now begins a descent of its own, so only its own clients follow it and its heirs. `BackupTest.clientsMayFollowARestoreButNotACopyOfAClusterThatRuns` shows it.

**A third fix.** A model that tested the operator's tools found that the trial copy of a *first cell* still took the live clients' writes, as soon as one of its nodes had a live node's former address. A name lists the later cells' origins, the copy had them from its backup, and one number in common is enough. A service that begins as a copy beside its running source now has a number in its list of cells (`Lineage.copy`), which its nodes mix into every origin. Its heirs keep that number, and it goes if the copy takes its source's place after all.

To leave out the origins of cells that have not joined the copy was weighed. A cell that is restored into the trial does join it, with the live one's origin. The number needs feature level 2 in the copy, which a new cluster has.

`ClusterNameTest.noCellOfATrialCopyTakesTheLiveServicesCalls` and `RegistrarTest.aCopyAndItsCellsAndHeirsAreMarkedUntilItTakesItsSourcesPlace` show it. On real processes, the live service had 8 of 22 acknowledged writes before the fix, and all of them after it.

**A fourth.** A model that tested the clients lost a cluster, restored it, and then rehearsed from a copy of the old backup. The rehearsal's source did not answer, so it was of the same descent as the live successor, whose clients followed it. A restore now records whose place it takes: its source and that one's predecessors, and the earlier restores that it knows of and finds silent. A 421 has a name only for their clients. A rehearsal of a later cell that answers is a copy too.

From a backup with no note of the successor, that rehearsal has the same inputs as a second real restore. So the successor's clients follow neither, and must be made anew after the latter. A client that still names the lost cluster follows both. Below feature level 2 nothing is recorded, and the descent alone decides.

`BackupTest.theyMayFollowOnlyFromAClusterThatTheRestoreKnowsToBeGone` and the test after it, and `ClusterNameTest.itTellsOnlyThoseOfAClusterWhosePlaceItTook`, show it.

**The rule.** Another tester rehearsed an older backup of a first cell beside its running successor, and the origins matched again. All these finds have one cause: a restored cluster took over every name in its backup unless it saw a reason not to. Now it answers to another cluster's clients only on evidence:

- It offers its name only to clients of a cluster that it knows to be gone.
- It uses a cell's origin only once that cell has joined it.
- It is a copy if its source answers, or any first cell that answers has cells and is no trial. It then offers its name to nobody, and mixes its origins.
- A first cell that is given a restored cell whose origin it never knew mixes its origins from then on.

What is left is a rehearsal of *all* cells, with `--assume-stopped`, that can neither reach nor know of the live ones. It has the inputs of a real restore. `ClusterNameTest.norDoesARehearsalOfAllCellsThatCouldNotReachTheLiveOnes` gives a node the name that such a restore leaves, and is expected to fail. `BackupTest.soIsOneBesideAnEarlierRestoreUnlessThatWasATrial` and `ClusterNameTest.norByTheOriginOfACellThatHasNotJoinedIt` show the rest.

**Cost.** After a first cell's restore, its nodes give 421 to the service's clients until a cell has joined, or the client follows. A client must be made anew for a cluster that was filled again by import, or restored while the old one ran. One that was restored while the old one was stopped is its successor, and is followed as the manual says.

## In 0.7.0

**Fixed.** [A restore is a copy unless told to replace](../a-restore-is-a-copy.md), whoever answers, and a copy's cells share no number with the live ones. Origins left the name, a 421 names nobody, and clients follow nobody. `ClusterNameTest.theCellsOfOneServiceTakeEachOthersCallsAndNoneOfACopys` takes the place of the expected failure, and `EvictedClusterTest` shows it on real processes.
