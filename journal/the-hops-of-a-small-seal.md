# The hops of a small seal

The targets were 20 / 50 ms at p50 / p99 across machines, 7 / 15 on one, and 2,000 / 8,000 writes per CPU-second in `feed`. **All are missed.** At full size small seals went from about 43 ms at p50 to 24.6 / 133, measured before the stall below was fixed. At box size they take 9.3 / 20.0, against 11.4 / 62 earlier in the same round of changes. Each is one run.

## The floor

Freshness ends with a search, which a writer can send only once it has its answer. So two paths run side by side, and the longer counts. A hop is 1.1 ms across machines, and a sync about 0.3.

| path | hops | syncs | floor |
| --- | --- | --- | --- |
| The answer: client, node, worker, leader, follower, leader, worker, node, client, entry, client | 10 | 1 | 11.3 ms |
| The offer: client, node, worker, leader, holder, leader, follower, leader, entry, client | 9 | 1 | 10.2 ms |

The first commit runs beside the holders' load, so it is not on the offer's path. With 1.5 ms of building and opening, the floor is about 12 ms, and 3 on one machine.

| mean ms of the quicker half | full size | box size |
| --- | --- | --- |
| `network`: five hops, with their encoding and the wake-ups at both ends | 9.4 | 2.7 |
| `commit` | 3.5 | 1.9 |
| `queue`, which includes the planner's own work | 2.5 | 1.0 |
| the client's two hops and its search | 2.2 | 0.9 |
| building, loading, opening and the offer | 1.8 | 1.0 |
| | 19.4 | 7.6 |

So a hop costs about 0.6 ms beyond the wire, on threads that have slept and run code that is seldom used.

## Hops that we did not take out

Because the two paths are nearly equal, shortening one gains about a millisecond. These were reasoned, and not built again.

| design | saves | why not |
| --- | --- | --- |
| Building on the node that received the write | two hops of the answer, and one of the offer | [It was tried](small-seals-in-the-log.md): 1 ms for a lone writer, and a third fewer writes per CPU-second for sixteen. At 300 nodes the receiver seldom has the collection's rules, and asking for them takes four hops. |
| The worker pushes the seal to the holders | one hop of the offer | The bytes already reach them beside the log entry. They could not open sooner, since only the planner numbers the version. |
| Offering before the promotion is committed | two hops and a sync of the offer | One entry could answer from a version that another's confirmation, or the next leader, does not know of. |

## What each change gained

| change | gain | how it was measured |
| --- | --- | --- |
| Eight batches in flight to the log, for two | 26 / 89 ms to 23 / 73 at 300 nodes. In `feed`, 1,393 / 5,078 writes per CPU-second to 1,435 / 5,858. | One run each |
| Messages without field names, and a leader that does not decode its own entries | 9.7 to 9.5 ms at p50. In `feed`, 1,342 / 5,491 to 1,430 / 5,200. | Side by side on eight quiet cores each, once |
| An entry acknowledges at once an offer that the next waits for | Stalls of up to 200 ms | Found in traces, and not timed alone |

**The codec was our wrong guess.** CBOR had 44% of a coordinator's network threads and 29% of a node's link, and we expected 2 ms. The first positional codec went through four objects for each number, and took nearly as long. Flattened, it has 6% of `feed`'s CPU where it had 7.5%. It stays because it also replaced two codecs by hand.

**The stall.** A whole copy reports a routine offer only with its next report, and gets no other offer until it has. An entry that was a little behind its leader got the offer of one version after it had reported the next. It then had nothing to report until its heartbeat. At full size, `offer` was 21 of the 104 ms of the slowest twentieth, and up to 181 in single seals. The rest of that tail was `network` (34), the client's search (25), `commit` (12) and `queue` (8).

## `feed`

Side by side on eight quiet cores each, after 100 s of warm-up, one run:

| | 16 writers: per CPU-second | fresh p50, ms | 256 writers | fresh p50, ms |
| --- | --- | --- | --- | --- |
| 0.3.0 | 1,570 | 6.1 | 6,407 | 17.9 |
| before the codec was flattened | 1,435 | 5.7 | 5,858 | 18.4 |
| the same, with each promotion riding in the next seal's entry | 1,628 | 9.9 | 5,782 | 26.6 |

So this release is **about 9% dearer** than the last. In a pair of profiles, the largest new cost was the coordinators' [concurrent collector](collectors.md), at 3% of all CPU. The tracer's thread had 0.3%, and we did not find the rest.

One entry for each seal gains 13% with 16 writers and nothing with 256, and costs 4 to 8 ms of freshness, so it was not kept. It was one line in `PlannerState.record`. Sixteen writers already share each seal, and what a seal costs is spread over some thirty pieces.

Lower thresholds for the second compiler (`Tier4InvocationThreshold=300`) took p50 from 9.5 to 8.8 ms at eight seals a second, and did nothing for `feed`. The first compiler alone halved `feed`.

## 3,200 writes a second

**Missed.** In one run at full size the cell saved them without collapsing, at 96 ms at p50 and 248 at p99, but freshness was 177 ms and 11 s. A typical seal waited 62 ms for the planner's thread, over half of which was advancing collections. The 11 s were outside the traces, in the generator's searches, and the run also left 122,945 searches unanswered. We did not trace those.
