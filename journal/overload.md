# Where a flood waits

The pool shared the cores fairly, yet `./tidemark bench overload` failed: under 2,048 clients of one
collection almost nothing was refused, its neighbours timed out and saves took seconds. Every limit
stood behind the event loop. Once the loop was saturated the excess waited in the sockets, where all
requests look alike, and the queues that could have refused it never filled.

## What was chosen

- **Read first, then take turns** (`15cdecf`). The loop moves requests into a queue for each
  collection, unparsed, and starts them for 1 ms between reads.
- **Refuse a standing queue, not a burst.** A search is refused after 250 ms, and only if its queue
  has not emptied for a second. That clock skips pauses.
- **Large parts stay bytes on the loop.** Packing, unpacking and merging a facet of 50,000 values all
  ran there whenever the copy was on another node. The pool does them now.
- **The pool bounds queued work**, not only its age, which says nothing about a sudden burst.
- **Busy is not silent.** A forwarding node hedges a busy entry after 1 s instead of 100 ms, and the
  Java client stays with overloaded entries. Both were chosen by reasoning, and the drill's two nodes
  exercise neither.

Refusing at the request line while the loop lags was considered and not built. A client that retries
at once would turn the loop's time into refusals, and a neighbour would still wait for a round of all
the sockets. Waiting before the refusal bounds each connection to four refusals a second. A cap on
each collection's searches in flight was not built either: those that wait for a change or a paused
peer would fill it while the cores were idle.

## Figures

Before (`614f06c`) and after ran at the same time, each on 16 of 32 AMD EPYC cores that ran nothing
else, with `--seed 7 --set drill.seconds=10 --set warmup_seconds=15`. Three runs each.

| flood | neighbours' p99 before, ms | after | flood's answers a second before | after |
| --- | --- | --- | --- | --- |
| none | 6.9, 6.6, 6.6 | 6.1, 7.2, 6.8 | | |
| 32 heavy clients | 86, 49, 45 | 24, 14, 13 | 40, 51, 51 | 41, 52, 53 |
| 16 plain | 10, 9.3, 7.9 | 7.6, 6.7, 6.8 | 6,090, 6,257, 6,604 | 4,684, 5,065, 5,101 |
| 256 plain | 51, 56, 42 | 10, 10, 8.3 | 10,573, 9,335, 10,610 | 9,467, 8,669, 9,758 |
| 2,048 plain | timed out | 230, 104, 103 | 7,574, 8,402, 8,586 | 5,021, 6,313, 6,495 |

Unanswered neighbours went from 402, 236 and 93 to none, and the p99 of a save from 6.3 to 7.3 s to
111 to 140 ms. The 2,048 clients are refused 3,000 to 3,600 times a second, with a p99 of 280 to
400 ms.

The flooded collection pays with up to a third of its throughput. The likely reason is that it no
longer gets half a loop on top of its two pool threads, and that refusals take loop time. This was
not measured separately.

## What failed, and what is left

The work was done on a machine with a load of 45 to 115 on 32 cores, where one build's neighbours saw
a p99 of 55 ms in one run of the heavy flood and 2.7 s in another. Those figures only show direction.

Turns alone were not enough: under 256 clients the neighbours' p99 was still 133 ms there. A profile
showed over half of the loop's samples in the engine, many of them on behalf of the other node. The
flood was taking the loop's allowance for light searches, and its backlog, counted for the whole
node, made its neighbours' searches look for another copy. Now a collection that queues in the pool
stays off the loop, and backlog is counted as one collection would meet it. The next such run gave 34 ms.

In one run of the first build, at a load of 115, cold nodes refused 1,681 searches of the ordinary
load over some 25 s, and then recovered. It did not happen again, and its cause was not established.

**The drill still fails one guard**: 2,048 clients take the neighbours past 50 ms. On the busy
machine young collections took up to 30% of a node's time in that flood, which makes them the first
suspect. The neighbours' client also shares a process with the flood. And a flooded node's resident
set reaches about 1,570 MiB, before and after, far past the usual allowance.
