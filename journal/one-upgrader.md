# One upgrader

## The problem

A review of 0.6.0 counted 1,100 lines for old formats, up 65% in one release, and they were not in one place. `CollectionEdit` chose a subclass for drafts of 0.4.0. `Rollbacks` had a second way through for writes that 0.3.0 had stranded. Every guarded call looked for a receipt of format 3, and about 40 branches asked whether the cluster was still at feature level 1. The next release rebuilds the write path, and would have had to carry each of those along.

## The design

`core.catalog.upgrade` has two jobs, and `ArchitectureTest` lets only the readers of a stored log call it.

- **`OldReplay` gives an old entry its old meaning.** It is a chain, with one method for each step: format 2, format 4, level 1 and level 2. Each handles its differences, mostly by applying today's rule and clearing what that release did not keep. An entry of format 7 never enters it.
- **`OldCollections` converts what is left, once.** A leader logs its records before it plans, and asks again only after the catalog has been read or replaced. All of them are records that 0.6.0 knows, so a cluster can still go back.

| what an old release left | becomes |
| --- | --- |
| A catalog at level 1 | Level 2, with a mark that keeps names in their cells while its receipts last |
| A draft of 0.4.0 | Today's, with what it carried lifted off. A following copy is copied again, or if it has writes of its own may need `discard_changes`. |
| Such a copy with a write still to convert | It gives up the collection's writes from there on, so that its own stay within reach. |
| A following draft of 0.3.0 | It follows no more, and needs `discard_changes`. |
| Writes behind a blocked switch of 0.3.0 | The draft `stranded`, on top of the rows from before the switch |

## What went

- Level 1's gates on writing: in appends, flushes, packing, sources' marks, usage, epochs' dates, tokens' cells, names' moves, opaque mirrors and checkpoints, the start check, early reads, groups between nodes and object format 7.
- Their stand-ins: whole groups for an older entry, cuts that waited for each other, fences in an older record, tokens from before the upgrade, and ten minutes of refusals after a restore.
- `OlderDrafts`, the stranded path of `Rollbacks`, the rules by which a draft of 0.3.0 could still be published, and the look-ups of receipts of formats 1 and 3.

## What was not chosen

| option | why not |
| --- | --- |
| Replay old logs roughly, and log one converted image, as the review proposed | It needs a new kind of entry, and so level 3. But a finalized 0.6.0 can hold old drafts too, and must be able to come back, so records were needed anyway. |
| Convert when the level is raised to 3 | The planner would need the old rules until then. |
| Convert in the planner, as `OlderDrafts` did | The planner's own copy of the catalog would need the old replay. |
| Let old receipts expire at the upgrade, in place of the mark | A retry across it would be saved twice. |

## What stays, and why

We expected `CatalogDigest.LEFT_OUT` to go. It cannot while a member of 0.6.0 compares digests with this release. Nor can level 3 simply count those fields, since members that came from format 4 may differ in them for good. That takes one logged image.

`Draft.leftOut`, `ChangesSinceFork.inFormat4` and `Staged.withStranded` keep their places, because the codec numbers fields by place and 0.6.0 reads them. Only the upgrader may read them. `SinceForkEdit` keeps the methods that old replays override, since a copy would be 300 lines.

The replay of a restore and of a restart still branches on level 1, in `Restore` and `Provenance`. Undoing those from outside would be longer than the branches.

## What it costs

A retry across a full stop from 0.4.0 or earlier is not recognised. Some following drafts of 0.3.0 and 0.4.0 now need `discard_changes`. One that 0.5.0 or 0.6.0 took over while it was blocked can no longer be published, so [the manual](../docs/upgrading.md) says to deal with it first.

## How it is tested

`EveryCutTest` replays each release's own log against its own snapshot after every entry, and converts each of those states. `record-cuts` can now hold 0.6.0 at level 1. `record-cluster` wrote one cluster's directory, store, archive and backup under 367849ef, then under 0.6.0, and then finalized. `UpgradeTest` starts processes on each.
