# MEM-27: A sleeper that no longer fits cannot be replaced

**Found by** a model that tested on-demand collections on real processes.

**How it showed.** A sleeper had 11.5 MB, and its only node came back with 8 MiB. A rollback to a checkpoint of 2 MB, and the publish of a draft of 100 rows, both got `no_room` for the old rows.

**Cause.** A switch is saved only once nodes hold its rows, and a draft is placed only beside its collection. So the collection must wake first.

**Why it is open.** It needs drafts that can be placed by themselves. `SleepTest` has the expected failure.
