> Partly overtaken by [One token on every changing call](write-tokens.md) and [The store's requests](one-hedger-and-the-scrub.md): the stamp, and what another cluster's claim stops. [Receipts at the full rate](receipts-at-the-full-rate.md) has how they are held now.

# Upload epochs carry both the sweep and idempotency

## The problem

Three things need a bounded memory of the past. A retry with the same key must be the same change. The sweep must not delete an upload that is about to be committed. A pipeline must not commit a file again after it was compacted away and deleted. None may depend on a clock for safety.

## Options

| option | flaw |
| --- | --- |
| Delete unreferenced files older than an hour | A writer that pauses for an hour commits a deleted file. |
| Register each upload in the catalog first | One more commit on every seal's path. |
| Delete only in the sweep | The store holds a quarter of an hour of garbage. |
| Put an *upload epoch* in each file's name, and let the catalog take only the last ten | Chosen. |

## Why

The catalog closes an epoch before the sweep may touch its files, so a slow clock only delays the sweep. Files that the catalog itself releases are deleted within seconds.

Receipts are kept by epoch, at first for ten and [now for twenty](#a-stamp-on-every-write). Every file gets a receipt, and by the time that goes the file's epoch is closed, so there is no moment at which it could be committed twice. At first only a pipeline's files did, to halve the receipts. The layout review showed that a pipeline could then submit a worker's file again just as it was being deleted.

At 4,000 seals a second, twenty minutes are 4.8 million receipts. As objects in a hash map that is some 480 MB by estimate, copied for every snapshot. A closed epoch is instead one sorted array at 24 bytes a receipt, shared by the snapshots and both catalogs. Keys are hashed to 64 bits. A collision meets another digest and is refused as a conflict, so it loses nothing.

## A seal that outlived its receipt

Workers first named a seal's files with the epoch at the time of upload, and built again if that epoch had closed. Reading the write path showed what follows from it. A node hedges a write to a second worker, which saves it. The first is paused for over ten epochs, wakes, uploads under the new epoch and finds no receipt, so the old batch is saved again over later writes. No fault test had paused anything for that long.

A seal now keeps the epoch in which it began, so its files close before its receipt goes. A request that waited in the paused worker's socket would begin late, but by then the node has dropped the silent connection, and a worker submits nothing for a caller that has hung up. What remains is the window of any idempotency key: a client's request that itself arrives over ten minutes after its twin was saved is a new write.

Cells made that window the system's own. A node hedges a write to a second node of the collection's cell, so a spare copy can wait in a paused node although the client sent the write once. That node wakes, dials a worker afresh, and no caller has hung up. The first fix (`PauseGuard`, last in 5f35c56) had a node that found a minute missing refuse writes for ten seconds, which empties its sockets. It missed a frozen machine whose monotonic clock stops with it.

On real processes, with epochs of a second, we sent a write to a stopped node, saved it through another, changed the row, and woke the node after 63 s. With 0.1.0 the row went back to its old value, and with the guard it stayed. A first try showed nothing: that node had only one worker, and probably failed on its dead connection to it.

## A stamp on every write

| option | flaw |
| --- | --- |
| Notice the pause on the time-of-day clock too | A resumed machine has that wrong as well, until it is stepped. |
| Keep receipts while any node is silent | A dead node makes them grow for good. |
| Have clients stamp their writes | Exact, but it costs a round trip before a first write, and does nothing for `curl`. |
| Stamp a write with the newest epoch that its node has heard | A waking node may hear the news before it reads the request that waited in its socket. |
| **Stamp it with the epoch that the node knew ten seconds of running earlier** | Chosen. |

The coordinators' count of epochs is the witness of the pause, and the node's own clock only has to run while the node does. A pause of under nine minutes now costs nothing, where the guard refused writes after any of a minute.

For another cell, asking for its epoch when a write is in hand has the flaw of the fourth row. Passing epochs along with the list of cells would stop writes ten minutes into an outage of the first cell. So every node greets each other cell once an epoch: at 1,000 nodes in four cells, that is 50 calls a second in all.

Wrong guess: that a stamp is never later than the epoch in which its twin is saved. An independent check of the first version (087ce16) found three ways to make a row go back, on real processes.

| hole | change |
| --- | --- |
| A retry arrives four epochs after its twin was saved, and waits eight more. The old guard had caught this one. | Receipts last twenty epochs: ten for a retry to arrive, and ten for its stamp. That doubles their memory. A shorter stamp would cost less, but would stop a node's writes sooner when it loses its coordinators. |
| The request's last byte comes after the ten seconds. | The stamp goes by when its first bytes were read. |
| The collection is dropped and made again while a copy waits. A second's pause is enough. | The stamp also names the newest collection that the node has written to. |

For that last one, receipts by name would drop, or refuse, the rows of someone who makes a collection again and loads it with the same keys. Binding a write to the id in the node's directory would refuse the first write after each create, since the news trails the answer. Instead the worker turns the write back with the new id, and the node sends it again if it still has a client. That is one more round trip for the writes of a new collection's first ten seconds.

A second check found two more. The first write that was turned back taught the node the new id, and the others in its sockets then bore that: 248 of 300 went back. So that number waits ten seconds too, in the same `DelayedTokenSource`. And the time was taken when the headers were whole, and not at their first bytes.

A third check, by reading, found two more.

| hole | change |
| --- | --- |
| A write lies unread behind pipelined requests, one of which takes over ten seconds. | After the node has missed three of the cell's epochs, a write on an older connection dates from when that was accepted, and ends it. |
| The first news of a cell was used after 100 ms, even by an old node that had just woken. | That wait is a tenth of the node's uptime, up to the ten seconds. The full wait for all would add ten seconds to every start. Refusing writes meanwhile failed `CellsTest`, which writes to a cell that has just joined. They now bear epoch 0, which is never too late, and is open in a new cell. |

Our first answer to pipelining (934c50c) dated such a write from when its socket was last empty. A fourth check broke that both ways ([14 and 15](chaos.md#pipelined-writes-and-a-joining-cell)): a busy client's socket is never empty, and a request can begin unseen in the read that ends another. We had been trying to know when each byte arrived, which TCP does not say, least of all for bytes in the client's own buffer. It is enough to know which connections lived through the pause. The witness must be the epoch of the write's own cell: with the node's (628f887), writes to another cell went back when the node woke without its coordinators. Retiring every connection after a minute would do as well, at the price of a handshake a minute for all.

What is left is the window of any idempotency key. A client's own duplicate can be a new write if it takes over ten minutes to reach a node, counting time behind its own pipelined requests while the node misses no epochs, or if the node has not seen the client hang up by the time that the collection has been made again. And the wait is an assumption about time: a machine that freezes with its clocks in a node's first second, before any news, has only 100 ms to read its sockets once it has woken and found the leader.

## Two clusters in one store

Collection ids and epochs start at the same numbers in every cluster, so to the sweep another cluster's files look like abandoned uploads. At first only the manual warned of it. Workers now leave a claim named after their coordinator group, and a sweep that finds a second claim deletes nothing, so the mistake costs space instead of data. Refusing to start would be stricter, but would also stop a restore into the old store, which is the quickest recovery. Tagging each file with its cluster would leave a pipeline's abandoned uploads unswept. Neither was built.

## A wrong guess

At first concurrent small writes did not share a segment: a repeat among them would mean building again, waiting costs freshness, and promotion and gathers batch them anyway. That overlooked what each segment costs a node before it is gathered. They [share one now](shared-seals.md).
