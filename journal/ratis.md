> Partly overtaken by [What one commit costs](one-commit.md): the appender, the receiver and the time of a commit.

# The log: Apache Ratis, on our own network

## Which Raft

The catalog needs a replicated log that commits in about a millisecond, fails over well inside 3 s, and needs no separate program. These figures are from early trials, mostly single runs on a busy 32-core machine.

| option | commits | failover | outcome |
| --- | --- | --- | --- |
| **Ratis 3.3.0** | p50 1 ms, p99 3 ms, 12,500 a second | 0.6 to 1.4 s | Chosen. Followers hold the catalog ready to plan from. |
| Embedded ZooKeeper 3.9.6 | p99 1.5 ms, 12,800 a second | 1.5 to 2 s after a kill; 11 s after a pause, or 2.5 s tuned | Too slow after a pause, and a new planner must first read everything. |
| etcd | not run | | A separate program. |
| MicroRaft | not run | | No transport, and few recent commits. |

Both that were run lost data with an old disk, which is why there is a [gate](start-up-gate.md).

## Which transport

The trials wrapped Ratis's gRPC transport. That would have meant a second port, a second TLS set-up and a second set of fault hooks, in exchange for pipelining that a planner with one batch in flight cannot use. We carry Ratis's messages over the cluster's own connections instead, and the gate is a check at each end. The price is an appender of our own. The two were not timed side by side.

Our log, with three members in one JVM and 500-byte entries one at a time, committed at p50 1.7 ms and p99 6.2 ms once warm, while the machine's load average rose to 99. In a cluster of real processes at load 20 the planner saw a mean of 2.2 ms over 5,000 commits. A sync on that disk took 0.3 ms. We suspect the rest is mostly hand-offs between threads, of which there are about a dozen, and have not measured on a quiet machine.

## Failover

`CoordinatorGroupTest#theLeaderIsKilledAndWipedThenPaused` with `-Drounds=N` times from the fault until a newly written row is found by a search. The machine's load average was above 70, on 32 cores.

| | rounds | after a kill: median, worst | after a pause: median, worst |
| --- | --- | --- | --- |
| first version | 12 | 1.5 s, 5.9 s | 1.6 s, 2.1 s |
| appender off the server's lock | 25 | 1.2 s, 1.7 s | 1.2 s, 2.1 s |

Three of the first twelve kills took over 5 s. Each followed the return of a paused leader, which stepped down holding the server's lock and waited 5 s for an appender that wanted that lock. We had called Ratis's own `LogAppender.onFollowerTerm`, which takes it. A single round, which is all that the test runs by default, had never shown this. The second run's 50 faults caused exactly 50 new planners, so election timeouts of 500 to 800 ms gave no false change of leader there.

## What Ratis does, and what we do about it

Read from the source of 3.3.0, or found in the trials. Check each again before changing the version.

| Ratis | here |
| --- | --- |
| Linearizable reads can be stale on a resumed leader. | [Reads go through the log.](reads-through-the-log.md) |
| A leader's match index for a follower never falls, so a wiped one is not repaired. | `Appender` resets it. |
| An appender that throws is restarted as if its follower were still joining. | `Appender` catches everything. |
| `AwaitForSignal` forgets a signal that comes before the wait. | `Appender` uses a semaphore. The apply thread still has this race, which costs at most 100 ms; 30,000 commits showed none over 53 ms. |
| A repeated append is confirmed from memory, perhaps before its first copy is synced. | `Receiver` takes one write at a time and checks the flush index. |
| The thread that appends waits while the write queue is full. On a follower that is an event loop, and one request of 4,097 small entries to a hung disk was enough. | The queue has no limits, and `Receiver` refuses entries once 32 MiB are unsynced. Appending on another thread would have cost every commit a hop. |
| Nothing commits until the leader has flushed it, and heartbeats keep a leader with a hung disk in office. | `ReplicatedLog` makes it step down. |
| After a failed write the server stays up with a dead log. | The process stops. |
| A pause of 60 s closes the server. A leader that lost its majority sits out 10 s. | `RatisSettings` |
| It formats on start, stores under `/tmp`, takes no snapshots, and logs each commit index as a further entry. | `RatisSettings` and `ReplicatedLog` |
| `takeSnapshot` runs on the apply thread. | One call starts a background write, and a later one reports it. |
| A snapshot from the leader is not synced before the log is purged. | `Snapshots` syncs it. |
| A crash while it swaps the snapshot directory can leave a log with no snapshot. | [The directory is put in order](opening-a-directory.md) before Ratis starts. |
| It keeps log files that overlap a snapshot from the leader. | `Receiver` [cuts the log first](bugs/LOG-1.md). |
| It checks an append's term under its lock, and appends outside it. | A vote [takes the same lock](bugs/LOG-9.md) as an append. |
| It syncs neither the entries that it finds at a start nor the name of a new file. | `Opening` and `RatisFolder` do. |
| A snapshot's MD5 is of whatever the leader read. | [Both ends check the file](bugs/LOG-6.md). |
| After one entry that it could not read, its appender can fill no more requests. | `Appender` [fills its own](bugs/LOG-7.md). |
| An entry must fit the append buffer. | `Parts` splits entries at 1 MB. |
| A damaged entry stops it from starting. | It never sees one at a start: see [Opening a directory](opening-a-directory.md). |
