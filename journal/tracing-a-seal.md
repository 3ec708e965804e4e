# Tracing every seal

## The problem

Nobody could say why a write took two seconds. Histograms for each process gave means, and the last three investigations each patched in timestamps of their own and compared the clocks of one machine.

## Options

| option | outcome |
| --- | --- |
| Spans sent to a collector, as OpenTelemetry does | Not built. It needs a collector and clocks that agree to well under a millisecond. A seal's spans also form a graph, since versions are shared, and the critical path would still have to be worked out. |
| Timestamps kept by the planner's own parts | Not built. Promotion, the ledger, the barrier and the sessions would each need a clock in microseconds, and the promoting thread would do the sums. |
| **Watching what goes in and out of the planner** | Chosen. Batches, commands and calls say when each step was decided. The promoting thread reads the clock and adds to a queue, and another thread works through that ten times a second. No core class knows of it. |

Its price is that some waits are inferred. `room` is the time for which a saved seal is neither sent to a node nor behind an earlier version.

## No clocks are compared

From the seal's arrival at the planner on, every stage ends at a time of the leader's clock, so they add up by construction. A node says how long it held a command, in a note that travels just ahead of its report. An entry that delays its acknowledgement until the next heartbeat says that too, or it would add up to 200 ms to every trace.

The hops before the planner are known only once their replies are back. So the worker returns its laps to the node of the seal's oldest write, which passes them on with its next report. The other writes of a shared seal cost a few readings of the clock.

Only the way there is on the path. Half of a round trip would hide half of a paused worker's wait, and all of it would count three hops that nobody waits for. We take the way back to be half of the quickest round trip so far, and charge the rest to the way there.

## What it costs

In CPU profiles of all processes, the tracer's thread had 0.4% of `feed` with 16 writers, and 1.3% at 1,600 unshared seals a second. Those are single runs on a busy machine. The notes ride in the same write to the socket as the report, and we did not time them apart.

## What it showed at once

- A bulk seal's load was as long as its upload: [the path of a bulk seal](the-path-of-a-bulk-seal.md).
- On one quiet machine, 4.1 of a small seal's 9.3 ms were `network`, where there is none: [the hops of a small seal](the-hops-of-a-small-seal.md).
- The slowest twentieth of small seals there spent 43 of 55 ms waiting for the planner's thread.
- On real machines a few seals in a thousand lose about 230 ms on the way to the worker. That is the size of TCP's least timeout, but we did not capture the packets.
