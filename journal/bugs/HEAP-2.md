# HEAP-2: A checkpoint or draft of a long tail ended every worker

**Found by** a model that tested limits and floods.

**How it showed.** A tail grew to 45 MiB while the worker was down, and a checkpoint was set. The worker then ran out of its 1 GiB at every start.

**Cause.** A flush takes 4 MiB of a tail, but a cut was parsed whole: to be flushed, and whenever a draft's job read it.

**Fix.** `TailRows.runsOf` parts a cut into runs of 4 MiB, or less if its rows have many fields. A flush builds and uploads one run at a time, and submits them together. `RowMerge` makes a table of each run, for just the shards that it reads. The job is as before, so cuts that are already saved get built.

**Cost.** A long cut keeps an id's last row of each run until it is compacted, as the tail's own flushes do. A rollback to it needs room for those.

**Tests.** `JobTest.aLongCutIsBuiltInRunsThatEachKeepTheirRows`. `aLongCutIsConvertedShardByShardToTheLastWriteOfEachId` holds a conversion's rows, and does not measure its heap.
