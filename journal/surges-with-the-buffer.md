# Surges with the write buffer

After [the buffer](copies-on-the-buffer.md), [balanced room](balancing-the-room.md) and [heat as demand](heat-is-demand.md) had landed, which surges were still handled badly? The authors' own runs had been on a machine with several times more work than cores.

These are single runs of 568b0ab6f on real processes. Each had eight cores to itself, while other tests used the rest of the machine. The figures of 0.6.0 are from earlier runs on a busier machine, so they show only large differences.

| surge | 0.6.0 | now | aim |
| --- | --- | --- | --- |
| Searches that two saturated nodes answer beside 650 writes a second, over those without | 0.16 to 0.44 | 0.58 | 0.7: missed |
| A saturated collection beside idle nodes gets a third copy | not in 15 s | at once | met |
| Offered five times its capacity on four nodes that are 88% full, a collection gets | 0.98 times | 0.95 times | more copies: missed |
| Three times the peak of writes for 30 s, on nodes that are 90% full | 82% of the peak saved, and slow for over 30 s | all saved, and normal at once | met, but see below |
| The slowest save when a zone of two nodes in six is killed | 11 to 17 s | 5.3 s | 2 s: missed |
| Searches' p99 while the nodes are doubled and drained again | 14 times its usual | 3 ms, then 146 and 177 | three times: missed |
| Saves' p99 beside a node that is paused half of the time | 440 ms | 40 ms | met |

The overload proves little. Its "peak" was 392 writes a second, and the cell then saved three times that, so it was hardly overloaded, though it refused 4,015 attempts. On starved cores [it had failed](flushes-with-exact-charges.md#overload), and nothing paces an overload yet.

Nothing has been built for the lost zone or for cold nodes. A dead entry's version still holds its room for 20 s, and a new node gets its searches before its code is compiled. We did not trace what the feed still takes from the saturated nodes.
