# LOG-21: a lone coordinator on an old copy of its directory used numbers twice

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** A coordinator refused a damaged log, and said to put the files back. The copy that was put back lacked three writes. It started without a word, and two nodes then answered one version with different rows.

**Cause.** The mark that shows a loss is in the same directory, and went back with it. `accept-loss` did nothing where no damage was seen.

**Fix.** The coordinator asks two witnesses outside its directory. If either knows more, it marks the directory and stops. It does not jump on its own, because the right disk may only be unmounted. `accept-loss` always makes numbers jump.

- *The store.* `DirectoryGeneration` counts, first in the directory and then among the group's notes: at each start, and at most once a second while the catalog changes. A restarted coordinator already answered no call until it had read those notes. Now it also tells no node anything until then, and a count below the store's stops it.
- *The nodes.* Until its first report, a node has been told nothing by this process. So it must know no version or term past the catalog that the process began with, but for [one next](LOG-29.md).

The first fix had only the nodes. We had reasoned that a small write leaves no trace outside the log, so that the store could not help. But the store need not know what was lost. One note that is later than the copy is enough.

| option | outcome |
| --- | --- |
| Note the catalog's term and position. | An old copy that is started a few times with no node raises its own term, and so passes the note. A count that rises only after the comparison does not. |
| Refuse to start until the note is written. | With a full store nobody could then drop a collection to make room. The coordinator waits for one try, and then goes on trying. |
| Acknowledge no change before its note is in the store. | Exact, but every commit would wait for the store, and an outage of the store would stop small writes, promotion and drops. [Built, and left out](#the-last-second). |
| Jump at every start. | It would hide the loss that it is there for. Each jump also ends the sweep of all older files, so a cluster that restarts would never free what it had abandoned. [Built, and left out](#the-last-second). |
| Tell a copy by its files' inodes. | A machine or volume that is rolled back keeps them. Not built. |

**What nothing shows.** [Skipping numbers](#the-lighter-skip) and [holding deletes back](LOG-32.md) cover the rest. A copy passes if the store took no note after it was made, and no node that knows more has reported. So it was made in the coordinator's last second of changes, or in an outage of the store that lasted until then, or the store was rolled back with it. A copy that knows of no mark is caught only by a later look if it predates the first worker, or if its first look is at a bare mount point. A larger group keeps no tally: its gate covers a minority of old disks, and nothing is promised if all go back together.

**Tests.** `OldCopyTest` sends writes throughout each start of the copy. Without the tally both of its first two cases got 200 for one, the first although its node was running. `DirectoryGenerationTest` has repeated starts, a damaged file, a full store, and one that deletes nothing, which is given no more once it has 500 notes. `CellFenceTest.noNodeHearsFromALoneCoordinatorThatHasYetToLookInTheStore` failed without its rule.

**Cost.** While its catalog changes, a lone coordinator syncs one small file a second, and a node or worker puts, deletes and lists in the store for it. No change waits for that. Nodes load nothing from a restarted one until the store can be read, as with a group that has restarted. A copy that lacks nothing is refused too if the coordinator has run since.

## The last second

Take two runs that are the same up to a copy of the directory. In one the power fails just then. In the other the coordinator acknowledges a write, leaves no trace of it in the store, and dies, and the copy is put back. With no node that knows more, the next start reads the same bytes in both, and so must do the same in both. It cannot stop, or no lone coordinator would survive a power cut. That leaves two kinds of fix, and we built one of each.

**Leave a trace before each acknowledgement.** The reply to a write waited for a note that began after its commit, and writes shared notes. This is the only kind that can keep the write from being lost. One client sent 400 writes of one row, one at a time, and the last 200 were timed. Each figure is from one run, on a busy machine, so the first row is within its noise.

| store | today, p50 and p99 | with the wait |
| --- | --- | --- |
| a directory | 17 and 43 ms | 23 and 46 ms |
| `slow`, as a cloud store | 10 and 20 ms | 156 and 413 ms |
| down | 3 of 3 saved | 3 of 3 got 503 |

It ends the promise that small writes go on while the store is down, for every lone coordinator.

**Skip numbers after every crash.** A ceiling in the store is of this kind: it says how far to skip, but not whether anything was lost, so each start after a crash must skip to it. The write stays lost, but a search for its number is refused. We tried it with the break that a torn log already gets, and killed the coordinator four times on its right directory.

| | today | with a break at each start |
| --- | --- | --- |
| a write with a token from before the kill | 200 | 412 |
| files once the only collection is dropped | none after 2 s | 49 after 90 s, which the sweep must now spare |
| an old copy, beside a node that knows more | stops | goes on without three acknowledged writes |
| a search for a lost change there | | 409 |

The third row could be mended by comparing before the break. The second could not, since a break means that lost changes may have named any older file. A break also forgets [the store's stamp](STORE-15.md), and adds to every collection's list of lost numbers.

## The lighter skip

0.5.0 judged a skip that leaves the sweep on a greater risk than the bug. 0.6.0 has it. At every restart, before it plans anything, a lone coordinator logs `NumbersSkipped`. It does so after a clean stop too, since a machine that is rolled back with its store shows a clean stop.

| what | at a skip | why |
| --- | --- | --- |
| New versions, changes and segment ids | They resume at the time of day. The changes in between count as lost. | A fixed distance would not do: a copy passes for as long as the store was down, and two starts from one copy would skip to the same number. The clock gives 100,000 numbers a second, which is above the 60,000 changes that one collection is meant to take. |
| The floor, collection ids, and the revisions of tokens and of the directory | The same | A collection may have been created in the lost second, and a worker may still build for its id. A cluster that has had no collection keeps its last id, by which a restore knows that it is new. Its first collection takes the floor as its id. |
| Current, next, retained versions, drafts, checkpoints and definitions | Unchanged | They are in the copy, so they mean what they meant. No node loads or opens anything. |
| Tokens, upload epochs, the stamp and the sweep | Unchanged | These were the costs of the full break. |

The skip needed two other changes.

- *A node's evidence.* `OldDiskCheck` compared a node's versions with the last number given out, which one skip puts above them all. It now also compares the version that the node serves with current. A route is offered only once it is logged, so this also catches a copy that lacks a single version, which [LOG-29](LOG-29.md) had given up.
- *A replaced cell.* Its skip would put its versions above its successor's, and its nodes answer versioned searches without asking. So no node hears from a lone coordinator of one cell among several until that cell is recognised.

**Tests.** `OldCopyTest.numbersAreNotUsedTwiceThoughNeitherANodeNorTheStoreKnowsMore` was expected to fail, and now also requires a higher version and 409 for the lost change. `BreaksTest` has the table, and `OldDiskCheckTest` and `CellFenceTest` the two changes.

As a trial, we made the simulator's planner skip in every term, and ran 120 seeds each of the plain, `--drafts`, `--patches` and `--calls` runs. Three of the 480 failed, each with a 409 for a `min_change` that had been saved. None did once a new collection inherited no lost numbers, so that is the last of the costs below.

**Cost.** Numbers have 15 digits from a lone coordinator's first restart on. Each restart adds two numbers to each collection's definition. A cell's nodes that restart together with its lone coordinator serve nothing until another cell answers. A collection that is dropped and created again refuses its predecessor's `min_change` with 409, as it does after a restore.

**What it rests on.** The writes that the copy lacks stay lost, and the sweep may take their files. The skip trusts the clock [as a restore does](STORE-7.md). If that is behind the catalog, numbers leap by 100 million, which is 28 minutes at the full rate.

## The argument, checked

A second model checked it by reading what each witness holds. **It stands.** In the two runs of "The last second", disks and store are the same, and restarted nodes and workers know nothing. A client knows its write's number, and gets 409 for it, but cannot give the write back.

## The archive as a third witness

The archive and the tally are written apart, so it can show a copy that the tally misses. From feature level 2, a restarted lone coordinator asks it [as a group does](../catching-up-from-the-archive.md), before it answers anything or leaves a note. It stops if the archive has more, and does not catch up, since the right disk may only be unmounted. A copy still passes if neither has heard of the later writes.

Our first version asked the archive before it compared the tally. `LoneStartTest` showed that a copy which the tally had already exposed then waited for the archive.

It costs a restart three listings and a read or two. The test is `OldCopyTest.theArchiveStopsACopyThatTheNotesMissAndTheRightDirectoryStillStarts`.

## Closed in 0.7.0

We took the first kind of fix after all. A lone coordinator [replies once the archive has the change](../replying-from-the-archive.md), so a copy of any age catches up with every acknowledged write. The tally, and the tests named above that were about it, are gone. The skip and the nodes' evidence stay, for a store that goes back together with the directory.

`OldCopyTest.soDoesOneFromTheLastMomentBeforeACrash` takes the place of the test that was expected to fail. That test hid the archive, which is now the store losing files, and so outside [the fault model](../../docs/failures.md#the-fault-model).
