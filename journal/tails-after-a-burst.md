# Tails after a burst

Under `prices` at 8,000 writes a second on 85% full nodes, losing the leader or a node got writes refused for 7 to 13 s. The election itself took under a second.

## How we traced it

A scratch build printed the planner's counts each second, at a quarter of box size. Steadily, tails took 7% of a node and 3% was free for them. A pause of the leader then showed five causes.

1. **Every tail became due at once.** A new entry is charged up to twenty times its lines until a node has built it, so one second of writes fills that 3%. With no room left, each tail of half the mean size was due, and 215 of 300 collections queued for a flush.
2. **The nodes could not pass those outputs.** A merge needs its whole collection beside the old one, and a full node has room for about three. The workers soon idled, while the busy collections waited behind a hundred flushes that freed little. Twelve got through each second, which is what the steady load needs, so the queue never shrank.
3. **Each freed byte woke every waiter,** for 7,000 passes a second in place of 350.
4. **A new planner knew of no flush that was getting through,** so it let tails into the headroom and then said `no_room`. That made every compaction due. It also took every slow writer to have paused, and every summary to be out of date.
5. **Refused writers paused for up to a second,** and meanwhile new writes took the room. Some lost that draw fifteen times.

**A wrong guess:** that the fourth cause was all. With four nodes a change of leader cost only half a second, and killing a node collapsed in the same way with no new planner.

## What we changed

- `CrampedTails` replaced the formula that each tail applied to itself. Each node picks the tails with the greatest size times age, until those under way cover its excess, and has at most eight under way.
- A small write that lacks room only because of tails waits in the planner, oldest first, for up to 2 s (`WaitingAppends`). It is not saved meanwhile, so to every other rule it is a delayed message.
- A new planner takes flushes to be getting through, and summaries to be fresh. While the cell is being written to, it gives inherited tails the longest pause. At first only cramped nodes did, and on 300 nodes a take-over still began 142 flushes in its first second.
- Beside cramped tails, replacements leave seals half a step and not two. A seal that needs more still goes first.

| each a single run | slowest save after a pause of the leader | after a node is killed |
| --- | --- | --- |
| quarter size on a busy machine, before | 70 s, and it never recovered | 52 s |
| the same with the first change and the longest pause | 19 s | 18 s |
| box size, before | 7.3 s | 7.0 s |
| box size, with all but the summaries | 3.1 s | 3.9 s |

In that last run a stop of the leader cost 2.5 s in place of 12.2, and a kill 1.8 in place of 12.8. Refusals fell from 132,000 to 2,700. The steady state gained too: 45 flushes a second do the work of 57. The last three changes were not timed alone.

The rule for summaries and the wider rule for inherited tails then gained little: [the final figures](../docs/performance.md#failures) are within a second of these. A new planner still makes about 5,000 passes in its first second. We believe that new writes fill the tails' room at their high estimates meanwhile, but have not shown it.
