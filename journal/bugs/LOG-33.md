# LOG-33: A group whose disks are all old uses numbers again

**Found by** a model that restarted three coordinators on copies of their disks, beside a running node.

**How it showed.** A new write got the number of a lost one. The node took the tail entry that it still held for the new write, and served the lost rows in its place.

**Cause.** Members of a group check only each other's disks. The tally in the store and `OldDiskCheck` guard a lone coordinator alone.

**Fix.** One rule now covers a group of any size: when a majority has restarted, the leader logs [the lighter skip](LOG-21.md#the-lighter-skip) before it plans. Such a member passes the gate only once every other knows that a skip is owed (`SkipOrders`). A node discards the tail entries whose numbers were skipped, however late it hears of that.

The skip now raises the catalog's term too. A group may have changed leaders in the history that it lost, and nodes would ignore its lower terms for good. If a node shows a number that was skipped, the group also logs a full break, since the store's stamp and the upload epochs have moved on as well.

| also weighed | why not |
| --- | --- |
| Skip only if no member stayed up. | Two members can confirm a change, both go back, and elect the third, which never had it. |
| Skip in every term. | Each skip adds to every collection's definition, and would slow every hand-over. |
| A full break at every such restart. | It expires every token, and ends the sweep of older files, though nearly always nothing was lost. |
| Stop, as a lone coordinator does. | Every member has been heard. They would all have to be marked, and then all be released by hand. |

**Tests.** `OldDiskTest` restarts one, two and three members. `ForcedGroupTest` has 20 seeds with a paused node and lost terms, and `CoordinatorGroupTest` has real processes.

**A second fix.** If the nodes had restarted too, nothing showed the loss. The catalog kept an old stamp, so workers refused the store as a copy, for good. Now the archive is a witness as well: a group that restarted from before its end logs the full break (`ArchiveTest.itTellsAGroupThatHasStartedOnOlderDisksAndNoOther`).

**Cost.** Numbers have 15 digits once a group has restarted as a whole. A rolling restart changes nothing. If all of one cell among several restarts, its nodes serve nothing until another cell answers.

## The argument, checked

A second model asked what the store knows, and **most of the limit fell**. The archive has the lost writes, so the group now [catches up from it](../catching-up-from-the-archive.md) before it answers. `StartCheckTest` tries copies from every moment of ten histories, and `CoordinatorGroupTest.aGroupOnOlderDisksCatchesUpFromTheArchiveBeforeItAnswers` has real processes.

What stands is a write that never reached the archive: one of the last second, or of an outage of the store. Disks and store then have the same bytes as after a power cut just before that write. A running node may show the loss, which causes a break. It cannot undo it, as it holds only its own shards' lines and no receipt. `StartCheckTest.aCopyIsFoundOutThoughTheArchiveNeverHadWhatItLacks` is expected to fail.

## A clean stop

A third model found that one part of that limit was needless. A leader that got SIGTERM left without archiving its last second, though putting directories back begins with just such a stop. It now hands over, and then writes what its generation lacks, as any deposed leader may. So a copy or a restore from the archive loses nothing after a clean stop of all members at once, if a query node was still running, and [a lone coordinator](LOG-21.md) finds out every copy.

A worker asks the planner before it saves, so that last write goes to the next peer after 50 ms. On real processes, three members lost the last write in three stops of three without this, and in none with it.

That holds a stop up by one write to the store, and for at most 2 s. The tests are `StartCheckTest.aLeaderThatStopsLeavesTheArchiveWithItsLastSecond` and `OldCopyTest.soItDoesOneFromTheLastSecondBeforeACleanStop`.

## Members that are stopped one after another

A model that tested this fix stopped three members in turn under load, and put older copies back. With the leader first, 252 of 749 acknowledged writes were lost. With the leader last it was 35 of 1,033, and with all at once none. Only a member that still led at its SIGTERM wrote the rest, and the last one had lost its majority by then.

**Fix.** Every member that stops now writes what the archive lacks of its committed entries, if it has heard how far the archive has come. A follower may not have heard of the last commit, but the member that acknowledged it has, and it stops too. One that is evicted, replaced or unsure of its store writes nothing (`Archiver.Host.mayAct`), nor does one that has heard nothing since it started.

**Cost.** A follower's stop may also take one write to the store, and at most 2 s. Its part overlaps the leader's next.

**Tests.** In `StartCheckTest`, `soDoesOneThatLostItsLeadSinceTheOthersStoppedFirst` failed before, and `aFollowerThatStopsOverlapsItsLeadersPartsAndHarmsNone` and `oneThatIsEvictedOrHasJustStartedCompletesNothing` are new. On real processes, five stops with the leader first, second or last lost none of 3,570 writes. Without the fix, the same script lost 58 of 182 with the leader last.

## What is left in 0.7.0

A group with `--acknowledge store` [loses nothing](../replying-from-the-archive.md) (`LeaseTest`). Without it, [the lease](../a-lease-from-the-store.md) ends while the archive lags by 30 s, which bounds the loss in an outage of the store. It stays a known issue, since the cure costs every write a trip to the store.
