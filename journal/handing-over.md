# Handing the lead over

## The problem

A graceful stop of the leading coordinator held writes up for 1.1 to 1.3 s, no less than a crash did. The followers waited for their election timeout, of 500 to 800 ms, though the leader knew that it was going and the kernel had closed its connections.

## What it does

`HandOver` changes only when an election begins. Votes pass the gate as before, so the models of the group still hold, and whatever fails falls back on the timeout.

- **At SIGTERM** the leader stops its planner, and uses Ratis's transfer: it takes no more entries, and tells the follower with the longest log to stand once that has them all. It closes after 500 ms at most.
- **After a kill** a follower sees the connection close that brought the leader's entries. It polls the others. If a majority has lost theirs in the same term, the one with the longest log stands, and the id breaks a tie.

A paused leader, or a machine that loses power, closes nothing and still costs the timeout.

## What was not chosen

- **Shorter timeouts** would also depose a leader that is merely busy.
- **Standing as soon as one's own connection closes.** Ratis's forced election skips the pre-vote, so one reset connection would depose a healthy leader, and two followers would split the vote. Its own pre-vote is refused for 500 ms after the last heartbeat, so the poll takes its place.
- **Any connection from the leader as the sign.** A leader closes its idle pooled connections to both followers at the same moment.

## What failed

The first version timed out in one stop of four on real processes, and writes then waited for 2.4 s. `Appender` does not tell Ratis of a follower's confirmation if the entry is committed already, and Ratis waits for just that to tell the heir to stand. `HandOverTest` now stages it. A leader that had handed over also logged an error for each of its successor's requests while it closed, and now refuses them.

In a group of five, two followers once stood 39 ms apart and split the vote. The second had a majority without the first, which had moved to the next term or had yet to notice. Both cases now make it wait.

## Where the time goes

We traced one stop of 0.35 s in a new cluster, on a machine with a load average of 60 on 32 cores.

| after | |
| --- | --- |
| 45 ms | The heir has its votes. |
| 77 ms | Ratis has built its leader's state. |
| 130 ms | Two members have each begun a new file of the log, the term's first entry is committed, and the planner starts. |
| 353 ms | The planner has announced itself, and the waiting write is saved. |

Most of that is code that the heir has never run. It rehearsed a take-over only after 2,000 batches: in one run, a stop before that cost 0.63 s, and two after it 0.32 and 0.22 s. In a rolling restart the heir has always just started, so a follower now rehearses before it is ready, with the codecs of calls and reports too.

A rehearsed heir still loads 580 classes as it takes over, most of them lambdas of Ratis, the advisers and the planner's shell. With 400 collections, a profile of its first two seconds has no one large part. A cache of classes from a training run is the next thing to try.

## Figures

**The targets are met at light load, and missed under `prices`.** These runs had a quiet machine of 32 cores. The first row is the longest gap between saves, which is 0.2 s at rest, and the others are the slowest save in one run. Those had 24 nodes and 1,200 collections, but a quarter of the rows, nodes loaded to 22%, and only 50 s of warm-up.

| | stopped | killed | paused for 5 s or more |
| --- | --- | --- | --- |
| target | 0.5 s | 1.5 s | 2 s |
| 4 collections, 20 writes a second | 0.26 to 0.28 s | | 1.3 s |
| `prices`, 1,500 a second | 1.4 s | 0.77 s | |
| `prices`, 5,000 a second | 3.4 s | 2.5 s | 14.5 s |

These are from before [a new leader's turns were shortened](a-new-leaders-first-second.md). In the last, no planner started until the pause had ended, and 2,318 searches went unanswered. The member that had been killed 20 s before may still have been replaying its log. That run also had 48,992 attempts refused as `overloaded`. The planner's queue took 4,096 writes, which is fewer than wait for it after one second.

At light load on a machine with a load average of 100 to 230, stops cost 0.32 to 1.08 s, kills 0.42 to 0.71 s, and pauses 1.3 to 1.9 s.
