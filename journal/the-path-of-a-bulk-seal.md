# The path of a bulk seal

One seal in a hundred has 10,000 rows, or 1.6 MB of JSON, so their quicker end is the p99 of all seals. At 300 nodes they took 363 ms at p50 and 728 at p99, and only 211 ms of that had been accounted for. In one run at full size they now take **157 and 510 ms**. The target of 180 / 400 is met at p50 and **missed** at p99.

## The roofline

Between the machines that we used, a round trip takes 2.2 ms and one TCP stream carries 75 MB/s. The slow store waits 20 ms at the median and then takes 100 MB/s, before the real transfer. The built seal is about 1 MB.

| ms | least | before | now |
| --- | --- | --- | --- |
| the body reaches the node | 21 | 23 | 19 |
| and then the worker, with the five short hops that every seal makes | 7 | 36 | 22 |
| asking the catalog, and parsing | 0, if both overlap the transfer | 19 | 12 |
| building | 18, as the engine is | 43 | 18 |
| uploading | 20 + 10 + 13 | 53 | 42 |
| loading | 0, if it overlaps the upload | 54 | 2 |
| opening | 5 | 5 | 5 |
| the planner, the log and the client | 5 | 10 | 11 |
| | **about 100** | **244** | **132** |

"Before" and "now" are the [traces'](tracing-a-seal.md) means over the quicker half of a run: of 20 seals at a tenth of full size, and of 1,182 at full size. We changed nothing in the build. In the first run the generator shared the workers' machine, which probably explains its 43 ms.

The rest of the old 363 ms was not on this path. We believe that it was waiting for [the planner's searches](advisers.md) and for collectors, since it went with them, but the traces did not exist yet.

## What each change gained

| change | gain | how it was measured |
| --- | --- | --- |
| Bytes go to the holders while they go to the store | `load` from 49 to 1.7 ms, and from 54 to 1.3 on real machines | One run each, with the same seed: six nodes on a busy machine, and a tenth of full size |
| The body goes on to the worker while it arrives | `network` from 35 to 32 ms | A tenth of full size, one run each |
| It is parsed while the catalog is asked | `rules` and `parse` from 14 to 8 ms | The same runs |
| A node keeps to one worker, and keeps that connection for ten minutes | `network` from 32 to 22 ms | The later figure is of full size, so it is not this change's alone |

Our wrong guess was that streaming would hide the second transfer by itself. With a random worker for each body, nearly every connection was new, and its handshake and slow start took what the overlap had gained. Bodies that follow each other within a second still take turns over the workers, or an import through one node would have one worker.

## Sending ahead is no new way to save or promote

An upload keeps its name through its hedges, so the objects can be named before the store has them. The worker submits only when the store has confirmed, and a node loads only what a command has named. A delivery is thus a source of bytes, like a file that an earlier run left, and is checked in the same way. The Spin models have no sources of bytes, and needed no change. In the simulator half of the nodes get each uploaded seal ahead. Chaos sends batches of about 300 KB, which are streamed and delivered.

A load races an unfinished delivery with the store, so no timer has to decide that a worker has died.

We did not load and open ahead. It would save 5 to 7 ms, and would need the planner's ledger to know of seals that are not saved. The files instead wait in the budget's free part, and give way to any load.

## Nothing is built twice, with one exception

The planner tells workers when a collection's rules change, so a seal is built again only if they change while it is being built or uploaded. We did not count the rebuilds afterwards. Small seals' mean `rules` stage fell from 0.9 ms to under 0.05 at a tenth of full size. A write that was refused for room is refused again before it is built, for as long as its first build would not fit. Its first attempt is built, since a guess at its size could refuse rows that fit.

## Not built

| | would gain | why not |
| --- | --- | --- |
| Asking the catalog when the body begins, and parsing each part as it comes | about 10 ms | The digest and the token come with the end of the body. Without them a repeat or a replayed feed would be built and uploaded in vain. |
| Two uploads from the start | about 10 ms, and 60 at p99, by the slow store's distribution | That store draws each delay independently, which flatters hedging, and we had no real one to try. |
| Compressing the body for the worker | up to 15 ms at 75 MB/s | It loses on a network of 10 Gbit/s. |

## What is left at p99

The slowest twentieth of the run at full size took 437 ms: 133 outside the trace, 72 to receive, 63 of network and 78 to upload. That cluster was 93% full and refused a write for room every ten seconds, and a trace leaves out refused attempts. Raw round trips between its machines were 9 ms at p99 and 30 at p99.9.
