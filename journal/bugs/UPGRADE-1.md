# UPGRADE-1: Members differ unnoticed after the upgrade from 0.5.0

**Found by** a model that tested upgrades and restarts.

**How it showed.** One member read a publish from its snapshot, and the others replayed it from their logs. After a change of leader, the collection's searches or writes stopped.

**Cause.** Old records were replayed by today's rules, which set fields that format 4's snapshots lack: a version's span of the tail, the seals that can be withdrawn, and two counters. A draft's limit in the log had changed too. The members' digest covered only counters.

**Fix.** `Upgrader` replays them without those fields, and with the old limit. From feature level 2 on, `CatalogDigest` walks the whole catalog at each new term.

Some clusters have come apart already. Their spans mean the same, since no tail entry is older than its edition, but a node that had opened one waited for ever under the other. It now opens such a view again.

| also weighed | why not |
| --- | --- |
| One record that gives all members the same values | It changes versions that nodes have open, in mid-session, in clusters that are sound. |
| Set the span when an old snapshot is read | In a rolling upgrade, new members would differ from old ones. |

**Cost.** The digest leaves out what sound members may differ in: those fields, of which it has the span by its meaning, and the receipts, whose table's layout depends on the snapshot. A new leader walks each piece's name once.

**Tests.** `EveryCutTest` replays logs that each earlier format's own code wrote, and compares the catalog with that code's snapshot after every entry. It keeps 25 runs, and 134 were tried. Formats 1 to 3 came later, and found [UPGRADE-8](UPGRADE-8.md). `OtherSpanTest` has the node, and `CatalogReplicaTest` the digest.
