# SlowDown for one collection failed every other's uploads

**Found by** a model that tested public reports about S3.

**How it showed.** While the store refused one collection's uploads, batches for another collection got 503.

**Cause.** A process had one throttle for all folders and kinds of request. Its gap doubled at each refusal and shrank by a fifth at each success, so it fell to one request a second whenever more than a quarter were refused. Retries of refusals were paid from the hedges' budget, which one busy collection used up.

**Fix.** `Throttle` holds back one kind of request in one folder, which is a collection, as S3 limits each prefix. There each success earns two requests. Without successes, single probes go out at gaps that double up to a second. A refused request is retried for 5 s, and costs no hedge. A batch of deletes that is refused for some keys counts as a refusal, and is repeated for those keys alone.

**Tests.** `ThrottleTest`, for a folder that is refused always, at random, and above a rate. `S3FailureTest.aBatchOfDeletesIsRepeatedOnlyForTheKeysThatWereKept`.

**Cost.** If the whole bucket refuses, each folder that is in use probes it, so a process sends up to one request a second for each such folder, and not one in all.
