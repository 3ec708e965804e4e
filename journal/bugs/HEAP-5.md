# HEAP-5: A draft could gather more lines than one job can carry

**Found by** a model that read the code of drafts.

**How it showed.** Only in a test of the planner: a draft began with a full tail and noted two more while no fold finished, 132 MiB in all.

**Cause.** A job that carries writes over has the draft's first cut and its unfolded entries in one message, of 128 MiB at most. The entries' bound of 64 MiB left out that cut, and the tail that was about to be added.

**Fix.** `SinceForkFeed` counts all three. Past 112 MiB it records that the draft has missed writes, so that its publish gets 409. The collection loses nothing. The record is of the first feature level.

**Cost.** Such a draft must be made again.

**Tests.** `HeapSharesTest.aDraftWhoseLinesWouldNotFitOneJobIsRefusedItsPublish`.
