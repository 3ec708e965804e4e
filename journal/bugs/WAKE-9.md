# WAKE-9: A full on-demand collection refuses conditional deletes

**Found by** a model that tested the fix of [WAKE-3](WAKE-3.md). Rank 2.

**How it showed.** Batches of 5,000 deletes with `_if` and no revision got `no_room` for 2 s, once. The manual says that deletes without revisions are always taken. Repeated on a sleeper that filled a node of 8 MiB, they were still being refused after ten minutes.

**Cause.** The catalog knew of a batch only how many of its lines were edits, and took every edit for a revision, which may stay. Since [WAKE-4](WAKE-4.md) a sleeper's deletes with revisions are weighed.

**Fix.** The worker that builds or verifies a batch says whether it has no revision. Such deletes count as plain ones.

**Cost.** A worker reads a pipeline's segments of conditional deletes once more. A worker of the last release does not say, and its batches are weighed as before.

**Tests.** `WakeRoomTest.aFullSleeperTakesAllDeletesThatHaveConditionsAndNoRevisions`, and `ExternalChangeTest.theCatalogIsToldOfDeletesThatHaveNoRevision`.
