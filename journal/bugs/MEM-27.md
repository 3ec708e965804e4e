# MEM-27: A sleeper that no longer fits cannot be replaced

**Found by** a model that tested on-demand collections on real processes.

**How it showed.** A sleeper had 11.5 MB, and its only node came back with 8 MiB. A rollback to a checkpoint of 2 MB, and the publish of a draft of 100 rows, both got `no_room` for the old rows.

**Cause.** A switch was saved only once nodes held its rows, and a draft is placed only beside its collection. So the collection had to wake first.

**Fix.** A sleeper that cannot wake is switched where it lies. A worker reads the draft or checkpoint from the store and opens it, in place of the nodes, as it does for a sleeper's compactions. The switch is refused unless the new rows can wake.

**Cost.** Such a publish has no row counts in its reply, and [waits for a rewrite](MEM-31.md) of its draft. An own engine's sleeper must still wake first, since only that engine can check its files.

**Tests.** `SleepTest.aSleeperThatNoLongerFitsCanBeReplacedByADraftThatDoes`, which was expected to fail, and the rollback before it.
