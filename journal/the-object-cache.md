# One cache, with ranges, parts and peers

## The problem

Tidewell's segments are 512 MB, and a request to S3 gives about 70 MB/s. Release 0.5.0 read each object in one stream, once on a worker and once on a node, so one segment was served after 16 s. A worker read a seal's 32 files one after another, and the node gave up on it after two minutes. A load whose stream fell silent for 2 s was cancelled, and began again from its first byte. Four classes kept files, each by its own rules: `DiskCache`, `Deliveries`, `PinnedFiles` and `KeptInputs`.

## What was built

A `Transfer` is one object's ranges, each with a running CRC-32C. It outlasts the attempts to fill it. A range takes only the bytes that come next in it, from whoever has them. That one rule gives resuming, the race between a delivery and the store, and a change of source in the middle of an object. It also makes harmless a stream that was given up and wakes later.

`ObjectCache` counts holds. Views, pins, jobs and deliveries each take one, so pins need no hard links, and workers no cache of their own.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How are ranges verified? | Their checksums are joined, as polynomials, and must give the object's. | Reading the file again costs a pass. Checksums of blocks in the catalog would change the log's format and every pipeline's `changes` call. |
| Which range is damaged? | Ranges are read again, the least confirmed first, until the sum is right. | Beginning again never ends: if 3 requests in 10 are damaged, 16 ranges all arrive whole once in 300 tries. |
| Does a range that ends early resume? | No, it is read again from its start. | On a link that cuts every reply short, the rest would shrink to one byte that never comes, and look like a short file. |
| Peer or store first? | The store, and a peer if the store fails or would take 2 s more. | No peer has a new object, and peers are serving searches. Racing both doubles the traffic on a full link. |
| A peer for an object that the store has lost? | No. The loss is reported, so that it is put back at once. | A quiet copy would leave it to the scrub. That still happens if a peer answers before a slow store does. |
| Resume after a restart? | No. | It needs a record of each range on the disk, and saves only the loads that were in flight. |
| Parts of a killed upload? | The sweep aborts them when it would delete their file. | A bucket's lifecycle rule is something that users forget. |

An upload whose last request fails is not aborted, since that request may still be completing it.

**Reading a part of an object** is not built, but needs no new format in the catalog. `Checksums.join` checks any list of block checksums against the object's one. So an uploader can put such a list after the object, and a reader can trust it, and then each block that it reads through a `Source`.

## What each change gains

Unless it says otherwise, each figure is from one machine that was heavily loaded by other work.

| change | measured by | before | after |
| --- | --- | --- | --- |
| ranges | reading 512 MiB from SeaweedFS at 70 MB/s a stream, three times in one process | 7.9, 7.7, 7.7 s | 1.4, 0.75, 0.68 s |
| parts | uploading the same to a new server | 11.9, 11.1, 10.6 s | 14.7, 3.6, 2.5 s |
| a seal's files verified side by side, in two ranges each | 32 files, with sizes and speeds divided by 64 | a 503 | 8 s |
| resuming | bytes written for each byte loaded, across a silence of 3 s | | 1.00 |
| peers | a wiped node's copy of 480 MiB, with the store down | never | in sync in under 6 s |
| fetching ahead, with ranges | replacing 14 segments on nodes that are 87% full, at an eighth of the size, over a link that needs 63 s for them | 137 s | 85 s |

The slow first upload in parts was not traced. In the last row small seals took twice as long, 0.2 s against 0.1 s at the median, probably because they share the full link with more streams.

Together, on an otherwise idle machine of 32 cores with a directory as its store, an opaque segment of 512 MiB was served after 2.1, 1.9 and 1.9 s. Release 0.5.0, run alternately, took 17.5, 16.3 and 16.3 s. One run of `bench big opaque` at full size on that machine gave the following. Its host withheld 1,200 CPU-seconds beside the 2,000 that were used.

| | measured | target |
| --- | --- | --- |
| a segment is served after, the slowest of three | 1.3 s | 5 s |
| a seal of 32 is saved after; served after | 5.8 s; 25 s | 30 s to be saved |
| replacing 2.5 times the free memory, over one load | **7.6** | 1.3 |
| searches' p99, by step | 26 to **80 ms** | 50 ms |
| small writes' slowest freshness, by step | **0.7 to 19 s** | 100 ms at p99 |

Two reads in 16 streams of 70 MB/s need 1.0 s, so the first row is near its limit. The 19 s is a small seal behind the wide one, since seals are served in order. The other misses of latency were not traced.

## Fetching ahead of room

The planner names the objects of changes that have waited a tick for room, in a hint that lapses unless it is repeated. An assignment was the other place for them, but every part of that is acknowledged and accounted for, and nothing depends on this. A worker could send the hint too, but does not know whether a change waits, or for how long.

Fetching all of them at once would starve the loads that a version waits for, if the link is what is slow. So `PrefetchWidth` grows only while the speed of a stream holds. At full size, replacing 2.5 times the free memory still took 7.6 times one load, which is what two loads at a time take without it.

The guess was that streams slowed on shared cores. A trace of each reading, at a sixteenth of the size with streams of 1 MB/s, showed another cause. A stream's speed included its wait for the first byte, so every widening made its own dip, to between 0.3 and 0.6 for about a second. One such reading cut the width for 10 s. The runs that escaped had taken a 4 KB seal's 0.04 to 0.08 MB/s for the usual speed, and would not have noticed a full link either.

Now a stream counts from its first bytes, and a reading needs 50 ms of them. The width falls only after three slow readings, and first tries again after 0.6 s. Each row is three replacements in one cluster, with one load taking 4.5 to 5.1 s, on 32 cores with a load average of 110 to 190.

| | replacing, over one load |
| --- | --- |
| before | 2.54, 1.50, 1.33 |
| with both changes | 1.30, 1.38, 1.38 |
| also naming the changes that have room and wait for a lane (not kept) | 1.56, 1.57, 1.82 |

The two changes were not timed apart. In the trace the first removed the dips of widening, and the second rode out the two readings that were still slow. All the downloads now share one round, and the target of 1.3 is just missed. The rest is about 0.8 s in which the changes are verified and saved, and as much again for the rounds of opening and freeing. The full size was not run again. There the target needs 2.5 GB/s, and that machine moved 0.74 GB/s at best, so expect about 4.5.

A load at first stopped the download and went on from its bytes, which seemed free. But the node then read 1.37 bytes from the store for each, probably because each stopped stream left a socket's buffer unread. A load now waits for the download that is under way, and the run at full size read 1.02.

## A returning node

A lost node's copy was given up as soon as its replacement was placed. `AbsentCopies` keeps it as a moving copy until the replacement is ready, and calls the move off if the old one is in sync first. Recording the reason for each move in the log was not worth a format. A new leader pairs each moving copy whose node's session has expired with a copy that is still loading, so only a node that returns within 20 s of an election loses its place (`ReturningNodeTest`). Peers also make most replacements quick, and a node that comes back after its replacement is ready gets nothing back.

In one run of `bench big opaque-return --scale 0.03125 --away 45` on a crowded machine, the node fetched 0.08% again and was in sync after 8.5 s. Beside a spare that had begun its copy, it fetched 0.10% and took 9.6 s.

## What a copy for heat costs

Heat asked for all its copies at the first hot reading. For a collection of 4 GB, a burst of two seconds began 16 GB of loads, none of which could arrive before it ended. Waiting for every collection would give up what [heat and freshness](heat-and-freshness.md) gained for small ones. So a collection gets 1 GiB of extra copies at once, and the rest when its heat has lasted about as long as a copy takes, at 500 MB/s, and at least 5 s. That is the rule for renting or buying: it at most doubles the wait for a copy that was needed. The rate is a round figure below the 0.74 GB/s above, and is not measured by the planner. Cool time counts against hot time, since one low reading would otherwise start the wait again (`HeatCopiesTest`).

## Segments of a thirty-second of a budget

Commit d51de986 allowed them on every node that had the room. A segment of over 2% lowers its node's lines, and small full clusters then stalled: `SmallerBudgetsTest` and `ZonesTest` failed. So only a segment of the full size, 512 MiB by default, may be that large. Nodes of 16 to 25 GiB give up at most 1.1% of their budget for it. A worker still needs 32 times a segment's size as heap to build it.
