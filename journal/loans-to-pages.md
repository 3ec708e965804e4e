# Loans to pinned pages

This was built and then removed, since the chaos tests had not finished with it. [Keeping the open slice](pins-in-memory.md) has since taken its place. `git log --grep='Keep what a pinned page loads'` finds the commit, which has its tests and its lines of the manual.

## The problem

Once a pinned version is replaced it [goes to the disk](pins-on-disk.md), and each page loads and frees all of it again. Since nodes [search copies in memory](copies-in-memory.md), that is a copy and a checksum of every byte.

## What was built

What a page has had to load stays for 10 s as an optional claim, a *loan*, which the pages of all cursors share. Use does not renew it. Loans leave as much room free as they take, and shrink as other claims grow. If a load or a charge still finds no room, they all end and none is made for 10 s, and an open that failed is tried again at the next tick. The planner knows nothing of them.

| option | why not |
| --- | --- |
| Keep a version in memory from the moment that it is replaced | Status would say `settled` while old data had never been freed, or else `freeing` for as long as anyone reads. It would save one load. |
| Keep the open slice too | Its marks would need a charge of their own. Opening and searching together took under 1 ms a page. |

## What it gained

Pages of 100 rows from 100 MB on one node, in milliseconds of the node's CPU. These are single runs on a machine with three times more work than cores.

| | current version | replaced, the first 30 pages | after some hundred pages |
| --- | --- | --- | --- |
| before | 5 | 164 | not measured |
| with loans, three runs | 3 | 11, 15, 12 | 3 to 8 |
| the last run, without the JIT compiler's threads | 0.9 | 2.1 | 1.2 |

The aim was three times the current version's cost in the first 30 pages, and that was missed. Five sixths of what is left there is the compiler's work on code that runs for the first time.

## The judge

The chaos judge lets a node hold old data beside a settled collection only if the load began while a client waited for a pinned page. A copy that loses a hedge may load later than that. Such a load now stays for milliseconds, but a loan would be seen and called a breach. We found that by reading.

So the commit has a load's event name the pinned slice that it is for. The judge then accepts a later load, if that node had opened that slice with that object and a client had asked for a page of such a pin. Both deadlines are kept. The run also waits for the last loans to end, since the judge requires each to be freed.

## What is left to do

The keeper's and the judge's unit tests, the simulator's mutants, 300 seeds and the cluster tests of pins passed with it. One of those, `ShopSearchTest`'s, timed out once on starved cores and then passed. `ChaosTest`, chaos with own engines, `RollingUpgradeTest` and `FloodTest` must still pass, and the judge's change needs its line in [the changed fault tests](changed-fault-tests.md).
