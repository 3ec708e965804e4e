# A conversion that uploads for over ten minutes never ends

**Found by** a model that tested memory, hangs and crashes.

**How it showed.** A draft with more shards was never filled over a slow link. Every try failed with "uploaded too long ago".

**Cause.** One job converts a whole shard and submits once, and a file may be committed only for ten epochs, after which a sweep may have taken it.

**Open.** No fix has been tried. Either a job submits as it goes, or a running job's files are kept from the sweep.

**Test.** `LongConversionTest`, expected to fail.
