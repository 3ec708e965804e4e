# LOG-32: an unnoticed older copy of a lone coordinator named deleted files

**Found by** `OldCopyTest`, in two of three runs.

**How it showed.** A lone coordinator started on a copy of its directory that neither a node nor [the tally](LOG-21.md) could tell from the right one. Every upload then failed with "this is a copy of the cluster's store". In another run a lost segment blocked the collection.

**Cause.** The tally reaches the store up to a second after a change. Within that second a worker could delete the stamp or the segments that the change had replaced.

**Fix.** Nothing is deleted while a catalog that names it could still start. A position is *witnessed* once the store has a tally that was counted there or later. Unused files wait for that in the planner, a sweep's answer waits in the coordinator, and a worker keeps its old stamps until the catalog says that a later one is witnessed. In a larger group every position counts as witnessed.

| also weighed | why not |
| --- | --- |
| Forget the stamp at each restart. | A worker on a place that the store was moved from would pass again. |
| Keep files for some seconds more. | The tally can be late by any time. |
| Hold back the message that orders a delete. | Each held job takes one of a worker's quick slots, and counts as lost after 3 s. |

**Tests.** `OldCopyTest` used to forge the copy's tally, which no real copy can have. It now breaks the exchange of notes while the rest of the store works. `aCopyThatNothingShowsStillFindsItsSegmentsAndItsStamp` drops the collection meanwhile, and waits for three new stamps. `DirectoryGenerationTest` and `StoreClaimTest` have the parts.

**Cost.** A lone coordinator frees files up to a second later. Each worker leaves one more stamp in the store. A store that refuses the note holds deletes back too. It used not to, since it might be full, and there the fault remained. [The archive's reserve](STORE-33.md) now makes room for the note, and `DirectoryGenerationTest.aCopyIsRefusedOnceAFullStoreMayHaveDeletedItsFiles` passes. A copy that is refused, and started with `accept-loss`, can name deleted files as it always could.
