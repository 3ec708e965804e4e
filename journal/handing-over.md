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

## Figures

**The target, 0.5 s for a stop, is not shown to be met.** No run had a quiet machine. With a load average above 60 on 32 cores, four new clusters of one node each saved nothing for 0.42, 0.43, 0.53 and 0.61 s at their leader's stop. The heir led after 0.12 to 0.19 s, and its planner started after 0.17 to 0.28 s. We did not trace the rest. Four kills cost 0.40 to 0.75 s.
