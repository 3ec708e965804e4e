# SHOW-5: a worker's full disk stopped rebuilds, and no problem was listed

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** With the only worker's disk full, every job with an input over 1 MiB failed, 249 times in 130 s. The collection stayed `rolling`, no problem was listed, and `explain` advised more workers.

**Cause.** The planner kept only the last job's failure, and took it for passing however long it lasted.

**Fix.** `Setbacks` counts failed and lost jobs by their kind and largest input. Three over 10 s are the problem `jobs_failing`, with the worker and its error, and an alert.

A count for the collection or the worker would be reset by the small jobs that still succeed. A check of the worker's disk would see one cause only. We did not call the collection `blocked`, which pages, since its writes are still served.

**Test.** Three in `JobsTest`, from `aJobThatKeepsFailingIsAProblemUntilItSucceeds`. With the count switched off: `Expected size: 1 but was: 0`. In the tester's script, the problem was listed after 14 s.

**Cost.** One more subkind of problem. A new leader counts afresh. Work that is no longer needed stays listed for up to a minute. A sick worker whose jobs another then finishes is [SHOW-9](SHOW-9.md).
