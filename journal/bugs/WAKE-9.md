# WAKE-9: A full on-demand collection refuses conditional deletes

**Open,** with no test. **Found by** a model that tested the fix of [WAKE-3](WAKE-3.md). Rank 2.

**How it showed.** Batches of 5,000 deletes with `_if` and no revision got `no_room` for 2 s, once. The manual says that deletes without revisions are always taken.

Its cause has not been traced, and no fix has been tried.
