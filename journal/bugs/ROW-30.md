# ROW-30: beside a stream of patches, a large draft was never published

**Open** for patches of rows of over 60 KB on a worker whose disk cannot keep those, and otherwise fixed. **Found by** the model that listed the known bugs of 0.4.0, as a lead.

**How it showed.** The collection got patches all the time, and a job that works out what they did took over 10 s. The publish got 503 for as long as the stream lasted. Nothing was lost.

**Cause.** A publish needs a moment with nothing left to carry, and holds writers back for at most 10 s to get it. Each such job fetched and checked all the collection's stored rows in the patched shards, to look a few ids up.

**Fix.** While a publish is being asked for, its jobs go to one worker, chosen by the draft's id. That worker keeps what they fetch on its disk. So only the first job of a shard is slow, and the later ones cost by their ids.

| cure | verdict |
| --- | --- |
| Hold writers back for as long as the job takes. | It breaks the promise that they wait for at most 10 s. |
| Have nodes report which lines they ignored. | No job would read rows. But [each promotion would have to save the reports](../carrying-a-publish-over.md). |
| Read only the ids' own bytes from the store. | Added later, once parts of an object could be checked. |
| **Keep the rows on one worker's disk during a publish.** | Chosen. An object goes 30 s after the last job that named it. Those that no running job names give way once they would take more of the disk than is free. |

**Tests.** `SwitchesTest.itIsPublishedIfTheirJobTakesLongerThanWritersMayWait` was expected to fail, and passes. For that the simulator's worker had to keep objects too, so `JobTest.theNextJobOfAPublishDoesNotFetchTheCollectionsRowsAgain` shows that the real one does (it fails with that taken out), and `KeptInputsTest` when it lets them go. `theJobsOfAPublishGoToTheWorkerThatHasItsRows` has eight workers.

On real processes, two workers read the store at 0.2 MB/s, and 10,000 rows of 300 bytes got five patches a second. 0.4.0 still answered 503 after 123 s. This code published in 17 s, with every patch kept, and the slowest write took 0.6 s. Each is one run.

**A disk that cannot keep the rows.** Objects of 4 MiB or more have since got checksums for their blocks. So these jobs now open them in parts, and fetch the ids, the marks and the fields that a condition tests.

That alone would gain nothing for a patch. It must know that its row stays within the limit on length, and a bound on an object's rows takes all its fields but the vectors. So the worker remembers that one number for each object, once the job's files have been found still good.

`PartsOfObjectsTest.onlyTheFirstJobOfAPublishReadsTheFieldsThatNoPatchTests` gives a real worker's builder a disk that keeps nothing, and fails without the change. This part was not run on real processes.

**Objects that came only whole.** Three kinds were still fetched for each job: those that an earlier release wrote without checksums for their blocks, those of under 4 MiB, and those with any row that may pass 32 KB. The first job of a publish now works out the missing checksums, for objects of 512 KiB or more, and notes which rows are long (`ObjectNotes`). The checksums are believed because they add up to the object's own. The same test has a case for each kind, and all three fail without the change. This was not run on real processes with a small disk either.

**Cost.** During a publish, one worker's disk may hold all the collection's rows. Its first job makes several requests for each large object, one after another, where it made one. The notes take up to a sixty-fourth of its heap.

**What is left.** Whether a patch takes a row past 1 MiB is known without its values only if the row has under about 60 KB. For a longer one the job fetches all fields of its object. So does a worker that cannot keep objects of under 512 KiB. `SwitchesTest.itIsPublishedIfTheWorkerCannotKeepRowsThatComeOnlyWhole` models such jobs, and is expected to fail.
