# When a copy indexes its tail

This policy has since been [replaced by a buffer](copies-on-the-buffer.md).

A copy can build each length of [its tail](../docs/tail.md) as it comes, or wait until a search asks for it. Building at once costs a small segment for nearly every write. Waiting lets one build cover many writes, but a search pays for it. `TailWork` does the first for up to 200 builds a second on a node, and the second past that.

## The comparison

Three coordinators, two workers and six nodes ran on one quiet virtual machine of 32 AMD EPYC cores. One-row writes and 3,000 lookups by id a second went evenly to 1,200 collections of 500 rows. A scratch build switched the policy of the running cluster, and the policies took turns, three times each. Each turn was timed for only about 4 s, so the p99s are rough. Times are in ms.

| 15,000 writes a second | always at once | **200 spare builds a second** | only when it must |
| --- | --- | --- | --- |
| the nodes' CPU, searches included, µs a write | 739, 657, 665 | 484, 423, 449 | 458, 413, 423 |
| of that, the view keeper's thread | 286, 285, 279 | 168, 155, 163 | 158, 154, 153 |
| freshness p50 | 207, 124, 135 | 33, 30, 29 | 30, 28, 31 |
| freshness p99 | 534, 245, 303 | 159, 185, 59 | 70, 55, 109 |
| search p50 | 87, 53, 60 | 4.2, 3.9, 3.7 | 3.8, 3.4, 3.9 |
| search p99 | 469, 157, 159 | 138, 185, 31 | 32, 25, 81 |

Building at once costs the nodes half as much again, and makes searches much slower, although it exists to spare them. We did not trace where they waited.

At 1,500 writes a second nothing told the policies apart. Search p50 was 1.8 to 1.9 ms when building at once, and 2.0 to 2.1 when waiting. Freshness p50 was 7.1 to 7.9 in both. There were two searches for each write, so most lengths were built either way.

Spare builds therefore gain a search about 0.2 ms at low rates, and cost the nodes about a twentieth at high ones. They stay, since a build also replaces an entry's estimated charge with a measured one, and gives status its count of rows.

## Tried and left out

We let the taking in of writes use up the spare time, so that a flooded node made no spare builds. The nodes then took 409, 445 and 379 µs. That overlaps the range above, and it would leave charges unmeasured for longer on full nodes, which this workload does not have.

## Not measured

Text searches, rows of 1 KB, patches, skewed traffic and full nodes.
