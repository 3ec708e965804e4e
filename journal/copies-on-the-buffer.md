# Copies on the write buffer

## The problem

A copy built small segments and opened a slice for nearly every length of its tail. [When it did so](tail-on-a-copy.md) was a policy of its own, with spare time, lenders, claims for each length and reports of what each had taken. That cost 72 to 273 µs a write in the engine alone. [The write buffer](the-write-buffer.md) makes a length a number. This entry is about what the keeper needed around it.

## The design

Each open base has one `TailBuffer`. It hands the engine the entries that it holds, one append at a time, and publishes one small record: the buffer, its first and last entry, and the longest readable length. A search reads that record and takes the base's reference.

A buffer forgets nothing, so a new base, a discarded entry and a failed append all take the same way: a replay of the held entries into a new buffer. The old one serves its shorter lengths meanwhile, and a new base is not reported ready until its replay has ended.

| question | chosen | other options |
| --- | --- | --- |
| Which thread appends? | The link's, for up to 32 lines and 16 KiB on a base without very large rows or very many edits. All else goes to a lane. | Always a lane: two wake-ups cost about as much as the append, and the report would miss its burst. Always the link: one id with 200,000 edits once stopped a node. Neither was timed. |
| How often is an entry charged? | Once, although next's buffer has it beside current's. | For each buffer. A flush of a large tail's front would then need room for the whole rest, which only that flush can free. |
| What of a superseded base's buffer? | It goes after a second without a search, or at once on a full node. A late search has it replayed. | Keeping it: a dead entry's pin would hold the room of flushed writes for 20 s. |
| How is a pin parked? | Its lengths are built in rising order, each on the last, straight into files. | Through the ledger: on a full node the pin would end for lack of room. Parking the lines: a page would need the whole base in memory for its replay. |
| A Java engine without a buffer? | `SegmentedBuffer` builds each length behind the buffer's interface. | Sending its small writes to workers would leave the tails that 0.6.0 stored unreadable until their flush. |

## What went wrong

**A seal over a full tail.** A seal's base has the entries that it overtakes as segments. Those used to be lent by the last length, and are now built beside the buffer. On a node that the tail had filled they did not fit (`TailOutageTest`). Letting the saved seal wait for flushes served it, but only after about 6 s and six failed opens. So the planner claims that room when it admits the seal. We did not let the segments take over the buffer's charge, since the node would then hold twice what it counts.

**Entries in a `WriteLog`.** The keeper first kept them in one. That became pages of bytes, whose reads decode copies, so each line would have been on the heap twice. `EntryRun` keeps the entries themselves, with running sums.

**A failure that was not ours.** Two seeds of `ModelTest` failed after the change. The commit before it failed 3 of 300 other seeds in the same way: the simulated patch that only carries a revision changed its row's value.

## What it costs

The keeper's own thread, with an engine that does nothing, took 2.5 to 4.8 µs a write among 100 collections, and 7.0 among 5,000. Each write came in a command of its own and had its own report, which is the worst case. These are single runs on a machine with a load of 60.

One run of `prices --scale 0.125` at 1,500 writes and 400 searches a second, on that machine and with every second paging search pinned, had a freshness of 5.0 ms at the median and 34 at p99. The fullest node reached 91% of its budget, and none of 49,743 answers was wrong. It has no baseline beside it.

The second buffer is not charged. It is never searched until its base is promoted, so it has only the writer's states. Two buffers with readers exist from then until the old base's last search. A pin's build holds its entries and its small segments on the heap, uncharged, on up to four threads.

`Extensions`, `SliceOwner`, `TailWork` and `BuiltClaims` went, and the keeper shrank by 229 lines. The product grew by about 300 in all, for the appends, the pins' builds and the stand-in buffer. `TailParts` stays for seals.
