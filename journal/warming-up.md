# A node that has the data but cannot carry the load

## The problem

[At full size](full-size-0.4.0.md#its-faults), restarting every node in turn left 0.42% of searches unanswered, although each step waited for `/readyz` and `safe_to_stop`.

We reproduced it with `tidewell --scale 0.12` on three virtual machines of 8 cores, each a zone of 12 nodes, and `verify/bench/restart-in-turn`. `searches.collection_skew=1.3` made the hottest collection more like that of full size.

A machine's nodes were ready 17 s after they stopped. For the next 20 s its cores were all in use:

| cores | compilers | searching threads | the rest |
| --- | --- | --- | --- |
| before the restart | 0.5 | 2.0 | 0.3 |
| 5 to 20 s after ready | 4.2 to 4.8 | 2.3 to 3.5 | 0.7 |
| a minute after ready | 0.9 | 1.5 | 0.3 |

Linux shares cores by thread. So a hot node's few searching threads competed with 36 compiler threads that always had work, and ran code that was not compiled yet. Clients and entries went round such nodes while a warm copy was left. Nearly all the losses began when the third zone stopped, and only cold nodes remained. The seals that took longest to be seen had traces of under a second: what was late was the search that looks for them, at a cold entry.

## The rule

A copy counts towards another node's `safe_to_stop` only if its own node is not *warming*, unless that other node serves no searches. A node is warming while its compilers are busy for over half of the time, by the clock and over the last few seconds. So the wait is as long as the machine really needs, and a node that first meets its load much later is warming then.

| one run each | searches unanswered | slowest save | slowest freshness | from one zone's stop to the next's |
| --- | --- | --- | --- | --- |
| before | 33,464 of 682,241 | 5.0 s | 14.9 s | 18 and 19 s |
| after | 0 | 1.1 s | 3.6 s | 50 and 65 s |

Searches' p99 was still 512 ms over that run, and missed its guard. Its worst seconds followed the stop of the first and the third zone, each a third of all the cores, and not the return of a cold one.

| passed over, by reasoning | why |
| --- | --- |
| A pause between zones | The right one depends on the machine and the load. |
| Not ready until warm | A load balancer would keep away the searches that warm it, and a whole cluster's start would wait for nothing. |
| Made-up searches at the start | They cost as much compiling, for other shapes of query than the real ones. |
| Warm once, warm for good | A node that starts idle would count as warm with nothing compiled. |
| Judging by latency | A cold node that clients avoid looks quick. |

## Ready, and an entry

That rule keeps a cold node from being the only copy, and not from being an entry. At full size the hottest collection still took 33 s to be seen at every entry, and the late one was always a node that had restarted and was not yet ready. Status listed every live holder, and clients were told of every holder, alive or not.

*Ready* had its own fault. A node counted a load that was failing as done, so a script took its 200 as leave to wipe the last other copy.

Now a node is ready once it has loaded each copy that it was given at its start, and it says so in its reports. A collection's entries are its holders that are ready, in status and in what clients are told. The list of nodes that are not ready goes out with the directory, outside the log. In the next restart at full size the slowest freshness was 3.8 s, though [heat had changed too](full-size-0.4.0.md#the-trial).

| passed over, by reasoning | why |
| --- | --- |
| Never ready while any load fails | One bad file would keep a restarted cluster from its load balancer, and with it the call that drops the collection. So a collection that no other node serves either is not waited for. |
| Dropping an entry whenever it lags | Freshness would improve by leaving the slow ones out of the count. |
| No entries if no holder is ready | A node that is loading other collections may have the only copy of this one. |
| Never `settled` with a node down | 0.3.0 promised that `--wait` ends then. It is `rolling` only for the 20 s in which the node may be restarting. |
