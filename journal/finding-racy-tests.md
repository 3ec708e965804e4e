# Finding racy tests

## The problem

About one whole run of `.ci/run` in three failed, each time on another of its 3,600 tests. A run takes 15 minutes, so repeating it finds about one race an hour. Rerunning a failed test would hide the races that are the product's own.

## What we tried

Each test class ran in a JVM of its own, on a machine that had two to nine times more work than cores. A scratch build, which is not kept, also shook the timing:

| shake | where |
| --- | --- |
| One frame in eight waits up to 150 ms, or one connection in three is up to 90 ms slow. Frames keep their order. | `Outbox.transmit` |
| Each job starts up to 0.9 s late. | `JobRunner.run` |
| Flushes, minor compactions and summaries come at once, or after 2 to 4 s. Drafts copy tails at every turn, or at one tick in ten. | `Flushes`, `Compaction`, `Summaries`, `Drafts` |
| The test stalls for up to 1.5 s before a call, once for one call site in three. | the Java client, and the tests' `Http` |

## What each way found

| race | found by | cause |
| --- | --- | --- |
| `RebuildTest`'s blocked draft | lazy copies, in both runs | The product. This was the failure already known from CI. A draft was read before it had taken an acknowledged write. |
| `CellCuresTest`'s power cut | load and slow connections | The product: [CELL-24](bugs/CELL-24.md). The test now always takes that path. |
| `StrangersTest`'s outage | delayed frames, once | The product, by reading. The first node to give up a silent leader took itself for cut off, since its peers had yet to. They now vouch only for a leader that they heard in the last 3 s. No test fails every time without that. |
| `OldCopyTest`'s blocked notes | load alone | The test. A slow process wrote the dead coordinator's last note after the obstacle had gone. With notes delayed by 0.9 s, two cases failed before the mend and none after it. |
| `TraceTest`'s slow network | a shaken run, though it needs no shake | The test. The upload was the longest stage. We believe that a stamp was due, whose answers took the same slow way. |
| `RollingUpgradeTest`'s old coordinators | load alone, once | They stopped at an unknown record, and not with the message about the level. By reading, the test's next release had put both in one log entry. The product now [keeps them apart](bugs/TEST-2.md). |
| Two tests of the Python client | delayed frames | The tests. They needed a real cluster's answer within 1 and 2 s. |
| The console's new leader | load and delayed frames | The test. It needed every node to report within 1.5 s. |

Reading found a fixed port in `UpgradeTest`, a port that the TypeScript tests chose long before they bound it, and a sleep in `TraceTest`.

The 142 classes of the servers' and clients' own modules ran once under load, and none failed. Stalling the test found nothing. We had expected most races to come from small writes that are no longer segments, and only the known one did.

## What is left

A new worker once never became ready, because it had joined another cluster than its coordinators'. That has not recurred, and reading found no way for one founding to name two clusters. The likeliest cause is another cluster that briefly had the same ports.
