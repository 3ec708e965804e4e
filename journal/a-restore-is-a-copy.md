# A restore is a copy unless told to replace

## The problem

A rehearsal and a real restore had the same command, so the code guessed which one it was from who answered. If the backup's cluster answered, it was a trial. If not, the new cluster took that one's clients and cells. Every way of not answering was then a bug: [CLIENT-20](bugs/CLIENT-20.md) took five fixes and stayed open, the fix of [CLIENT-33](bugs/CLIENT-33.md) caused [CLIENT-35](bugs/CLIENT-35.md), and [CELL-21](bugs/CELL-21.md) had a proof that no fix was possible. That proof assumes that the two commands are the same. So we made them differ.

## The rule

A service has one identity, the group number of the cluster that began it. `ServiceIdentity` has every way in which a catalog gets one.

| a cluster | its identity |
| --- | --- |
| new, or restored without `--replace` | its own group |
| a later cell | that of the first cell that admits it, never its backup's |
| a first cell that replaces through the old store | that of the cluster that it evicts |
| one that replaces with no old store | its own, until a cell of the backup's service joins it |
| a first cell that has had no collection and no cell | that of the first cell to join it, if that has one |

Nodes accept a request that names their service, and a first cell refuses a cell of another.

**A copy of several cells needs no step of its own.** A copy of the first cell drops the backup's list of cells. The other copies are new cells that join it, so they get its identity as any new cell does, in whichever order they are restored. Our first design kept the list, with its cells awaited. The copy then refused every create until all were restored or forgotten, and `forget-cell` in the copy would have asked for the *live* cell's store.

**An identity passes through a store once.** We first missed that two restores could give the same `--old-store`, and both inherit. The replacement now leaves its name there, and a second is sent on to the heir's store. That store's archive says which service it is of, since the backup may be older than the heir. Each restore writes its note and then looks again, so of two at once, at most one inherits.

**Why not always inherit?** Versions resume at the time of day. The old store and a surviving cell both show the last restore's numbers, so a clock that is behind is found out. With neither, nothing does ([STORE-7](bugs/STORE-7.md)), and a client would see its versions go back.

## Options

All but the last were only reasoned.

| | verdict |
| --- | --- |
| Require one of `--copy` and `--replace` | It breaks every script, and the copy is harmless as a default. |
| Keep the 421 that names a successor, and clients that vote on it | It is needed only while a replacement has another name. Three clients had that logic. |
| A new stored field for the identity | It could not be written before the upgrade is finalized, so a restore from the archive would have lost its clients until then. |
| Never let a first cell adopt an identity | A first cell that is lost with its store and has no backup could never be started afresh. |
| **The fields that 0.6.0 has** | Built. The backup's `ancestor` and the list's mark of a copy already meant nearly this. |

## What it deleted

`EarlierRestores` and the notes in a backup, `FirstCellsPlace`, `CellSurvey`, the marks of a copy and their inheritance, newcomers, origins in a cluster's name, and the following of successors in all three clients. The record `Lineage` stays, with the identity and the replaced first cells. Two of its fields and `Provenance.beside` keep their places, since catalogs' digests count them, and four lines replay a trial that 0.6.0 logged.

## What it costs

- A replacement needs a flag. Without it the restore is a copy and says so, and it is refused in the old store or once the live cells have joined.
- The clients of a lone cell that lost its store must be restarted.
- A cell can no longer be moved to another service by changing `--join`. Its backup can.
- A live cell that is pointed at a wholly empty cluster gives that its identity. Nothing is closed or lost, and correcting the flag brings it back. That empty cluster must then be wiped.
- A cluster that 0.5.0 restored, or 0.6.0 before its upgrade was finalized, counts as its source's replacement unless that source answered the restore.
- A copy takes as long as before.
