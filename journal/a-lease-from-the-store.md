# A lease from the store

## The problem

A restore could not stop coordinators that it could not reach. If they could not reach the store either, they acknowledged writes without bound, and those were lost ([STORE-35](bugs/STORE-35.md)). We had [argued](known-to-be-stopped.md) that this could not be fixed, since small writes must outlast the store. That took a promise of availability as given, and paid for it with acknowledged writes.

## The rule

A leader acknowledges a change only within 30 s of *sending* a look that found the store's mark and no eviction. A restore leaves the eviction, reads the recorded lease, waits that long, and then reads the archive.

`verify/spec/lease.pml` has 1.5 million states. It fails with each of these changes:

| change | how a write is lost |
| --- | --- |
| Count from the look's reply. | The reply is delayed past the restore's wait. |
| Use only the steady clock. | A suspended machine wakes with its lease intact. |
| Count a look that found no mark. | A bare mount point has no eviction either. |
| Look before the lease's length is in the store. | The restore waits for another member's shorter one. |
| Read the length before evicting. | A longer one is recorded, and begun, in between. |
| Do not wait. | |

## Choices

| question | chosen | not chosen |
| --- | --- | --- |
| Where the length is recorded | A note for each member, and a restore takes the longest. A member removes its own longer notes once it has run for that long. | One note for the group would need agreement between members with different flags. Keeping the longest ever would make one long maintenance slow every later restore. The catalog is read only after the wait. |
| Before feature level 3 | The lease is kept, but not recorded, so a restore does not trust it. 0.6.0 would fail on the note, and its members keep no lease. | Carrying an unrecorded lease past `upgrade finalize`: a restore could read another member's shorter one. So writes wait for one look there. |
| A new leader | Every member looks every 3 s. | Looking at the election would add a trip to the store to each failover. |
| A member that restarts in an outage | It borrows what is left of another's recorded lease, counted from its question. | Without that, one restart and one failover would end a lease of an hour at once. This is as safe, and the model has it. |
| An evicted leader | It refuses at once, and archives the rest of its log while its lease lasts. | It used to stop archiving too, which lost its last second for no reason. |
| The archive's lag | It suspends the lease. A node on a stale copy of the store finds the mark and no eviction for ever, and nothing else bounds what only the disks have. | |
| What needs a lease | Rows, creates, definitions, drafts, publishes and checkpoints, and final refusals such as `duplicate`. | Drops, quotas, copies and compactions may be how a full store is mended. A job's result can be made again. |

The other rule that we modelled, to reply only once the archive has the write, loses nothing at all. It [costs every write a trip to the store](replying-from-the-archive.md), so a group has it only on request.

## Wrong guesses

We expected the lease to replace `SleepDetector`, `Vouching` and most of `CellFence`. They stay. Searches need no lease, so only noticing a sleep keeps a woken leader from confirming them for a cluster that was replaced. And a cell that is replaced with `--assume-stopped`, without its store, gets no eviction: only the other cells can stop it when it wakes.

The old look could not be the lease's. It asked only for the eviction, and so passed at a bare mount point. Every five minutes it was a listing, which can take longer than a lease. And it shared a thread with the cells' heartbeat, which blocks for seconds. The lease now has its own look and thread.

A member that has just started replays old entries, which seem to have waited for the archive for hours. So the lag counts only as far back as its start.

## What it costs

A write reads two clocks before and after its commit, and takes no lock. Each member's look is three reads of the store every 3 s, and five in a directory, where it was one. Small writes now outlast an outage of the store by 27 to 30 s, where they went on until the tails were full. A restore that replaces a cluster waits 30 s. [The timings](replying-from-the-archive.md#what-it-costs) have a group's saves and a failover.

**Tests.** `StoreLeaseTest` has each rule, and 60 seeded runs of restarts, borrowing and late replies. `LeaseTest` has real processes.
