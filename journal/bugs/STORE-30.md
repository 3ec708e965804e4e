# STORE-30: slow listings stopped every large write

**Found by** a model that read public reports about S3, on real processes.

**How it showed.** With listings that took 6 s, as they can behind a versioned bucket's delete markers, every large write got 503. The stamps themselves made those markers, one every 3 s for each worker that uploads.

**Cause.** Every question of the form "is this file there?" was asked by listing its folder: for a stamp, a mark, a claim and an eviction. A turn of the stamp made several such listings, and a node had 5 s for its own. The same listings ran every 3 s in each worker and for each coordinator of an idle cluster.

**Fix.** A file whose name is known is read, with `Backend.has`. Only what looks for unknown names lists, and no write waits for it.

| what lists | when |
| --- | --- |
| Stamps that a crash or a failed delete left | In the sweep. The worker's next turn removes them, since the catalog can take none of them after it. |
| Other clusters' claims and marks | At a worker's start, then at doubling intervals of up to five minutes, and in each sweep, which alone needs them to be fresh. |
| A group's notes | Until its members are on record in a marked store, and then every five minutes. A lone coordinator also lists them with each tally. |

A group that has restarted must list its notes before it opens, and gave that up after 5 s. So the same store would have kept it closed for good. It now waits up to a minute, and asks another node or worker every 5 s meanwhile.

**Tests.** `SlowListingsTest` has a bucket that answers no listing at all. `EvictionTest`, `PeerServerTest.aSlowAnswerAboutTheNotesCountsThoughAnotherHasBeenAskedFor` and `StoreClaimTest.aStampThatACrashLeftGoesAtTheTurnAfterASweep` cover the rest.

**Result.** A stand-in for S3 counted the requests of an idle cluster with one coordinator, one worker and two nodes, for 15 s, once each. The prices are $5 for a million listings or puts, and $0.40 for a million reads.

| | listings a second | reads a second | a month |
| --- | --- | --- | --- |
| 0.5.0 | 2.7 | 0 | $36 |
| now | 0.13 | 1.6 | $4 |

Both samples had one tally, which accounts for the listings that are left. Neither had a sweep.

**Cost.** A running cluster warns of a newcomer in its store after up to five minutes, though the newcomer warns at once. Stamps still cost a put and a delete every 3 s of uploads, and still leave their markers. A cluster that gets a collection before its first worker has marked the store lists once before its first upload.
