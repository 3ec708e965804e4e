# ROW-30: beside a stream of patches, a large draft is never published

**Open.** **Found by** the model that listed the known bugs of 0.4.0, as a lead. It has been shown in the simulator only.

**How it shows.** The collection gets a patch every second, and a job that works out what patches did takes 12 s. The publish gets 503 for as long as the stream lasts. With a job of 3 s it succeeds. Nothing is lost.

**Cause.** A publish needs a moment with nothing left to carry, and holds writers back for at most 10 s to get it. Each such job reads the collection's stored rows in the patched shards, however few the patches are.

**Why it is open.** No cure was built, for lack of time.

| cure | why not yet |
| --- | --- |
| Hold writers back for as long as the job takes. | It breaks the promise that they wait for at most 10 s. |
| Keep the trail's start on one worker's disk during a publish. | Only the first job would be slow. Jobs have no affinity to a worker, and that disk has no ledger. |
| Have nodes report which lines they ignored. | No job would read rows. But [each promotion would have to save the reports](../carrying-a-publish-over.md). |

**Test.** `SwitchesTest.itIsPublishedIfTheirJobTakesLongerThanWritersMayWait` is expected to fail.
