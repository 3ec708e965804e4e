# Running CI's steps side by side

`.ci/run` took 23 minutes on 32 idle cores, against a limit of 25, and was about to gain tests. Most of that time it used a few cores.

## Where the time went

Each step was timed once, on 8 cores of a machine whose load was 20 to 140. So wall times are upper bounds. The cluster tests were not timed: they are the remainder, about 8 minutes.

| step | wall time, s | bound by |
| --- | --- | --- |
| the modules' tests | 309 | A chain. Maven tests a module only after those that it depends on: the engine (185 s), then the node and worker (56 s), then the command line (17 s). |
| their slow tests | 51 | timers |
| the simulator's tests and mutants | 321 | 1,070 CPU-seconds |
| 3,000 seeds of the simulator | | at most 2,000 CPU-seconds, going by 200 seeds |
| Spin, two at a time | 276 | CPU |
| TypeScript; Python; own engines; the release | 124; 51; 220; 63 | one small cluster at a time |

The first guess was the coordinators' tests, whose times add up to 11 minutes. They already run four at a time, and take 77 s. The real waste was that the cluster tests, which depend on every module, waited for that whole chain.

## The order

`.ci/order.mk` has three lanes. The work that fills every core goes first, at a low priority. The cluster tests follow it, and then their slow ones, so the two heaviest sets of fault tests never overlap. The modules' tests run beside them from the start, as they ran beside the simulator's before. The clients and examples add one cluster to the eight or more of the cluster tests.

That should take the busy steps' 2 to 3 minutes plus the cluster tests. With under 16 cores or 60 GiB, the steps run one at a time.

## Options

| option | outcome |
| --- | --- |
| `make` orders the steps | Chosen. It keeps each step's output in one piece, and one flag makes it sequential. |
| Background jobs of the shell | Not built. They ignore SIGINT, and so would every process that a test starts. |
| Selecting tests with `-pl` | Maven then needs `-am`, which runs the other modules' tests too, or an install. Steps select by package, and `modules` takes whatever the others do not. |
| One checkout for all | Maven runs would share target folders. Each lane gets a copy, at the cost of compiling it. |
| Stopping at the first failure | It hides the others until the next run. Every step runs, and the last line names those that failed. |

## How it was checked

Stand-in steps showed the order, a failed and a killed step, and the run on two cores. With JUnit's dry run, the five Java steps selected exactly the 327 classes of `./tidemark test` and the 13 of `-Pslow`.

The closing count now comes from Maven's output. It came from Surefire's files, where a class's slow run overwrote the report of its other tests.

## A cap on clusters, and set-up that retries

CI refused four of eight submissions, each time for another test. About 480 tests use real processes or timers, so one failure in 700 of them fails half of all runs. Two causes were in the harness.

**Nothing bounded the clusters.** Eight JVMs ran one each, or three in five of the classes, beside five of the Kafka tests and four groups of coordinators. So the load on a test depended on which others happened to overlap it. Now a named pipe holds one byte for every three cores, as make's job server does, and whatever runs a cluster takes one first. `ClusterSlots` does that for each cluster test, and the other steps take a fixed number.

| option | outcome |
| --- | --- |
| Fewer JVMs | It leaves the peaks, and idles the machine between them. |
| A slot for each `LocalCluster` | A test with two clusters would wait while it holds one, and inside its own deadlines. It would also put a matter of tests into the product. |
| File locks | They survive a killed JVM, which the pipe does not. But the shell's and Java's locks do not see each other, and waiters must poll. A killed JVM fails the run anyway. |
| A slot for each of the coordinators' tests | Hundreds of quick tests would each queue behind a slow class. |

A third of the cores is a judgement, and was not tuned. The idle cluster that each JVM shares among its tests has no slot.

**Calls that only prepared a test failed it on one retryable refusal.** `SetUp` marks them, and `Http` then repeats them under one idempotency key. Set-up methods are marked by themselves. We did not let `ok()` retry, since many of its calls are the ones under test, such as a write during an outage.
