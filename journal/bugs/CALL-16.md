# A hang-up's fence was lost with the coordinators

**Found by** a model that read the code, while 0.5.0 was being made.

**How it showed.** By reading. A node that stops waiting for a request fences it. That fence was repeated across failovers for 10 s, and then dropped, as it was at a 429. A worker that still had the write could save it over a later one.

**Cause.** Nobody awaited the fence.

**Fix.** A node owes the fence until it arrives (`OwedFences`), and meanwhile passes on no call of that collection. That first held only once the fence had failed: see [CALL-19](CALL-19.md).

| also weighed | why not |
| --- | --- |
| Repeat each fence by itself, and take calls meanwhile. | Every retry of a long outage would add a fence, and a new leader would be met with them all. A later write could overtake them. |
| One fence for all of a node's requests so far. | It would stop requests that are still awaited, whose refusal would wrongly speak for their whole call. |

A later write through another node can still overtake the fence, and a node that dies forgets it. So a caller that must be sure fences the key itself, as the manual says and our clients do.

**Test.** `OwedFencesTest`. With a failed fence dropped as before, three of its four cases failed. It was not shown on processes.

**Cost.** After an outage, a node refuses a collection's changes until it has sent that collection's fences, one at a time. One that is owed to a cell that has been forgotten is tried until the node stops, and by the code holds no call back: a node keeps its debts by the cell's id, and a cell that takes over the name has another.
