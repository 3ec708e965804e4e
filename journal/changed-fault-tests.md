# Fault tests that changed after they were written

A fault test that is wrong may be replaced only by one as strict, and someone other than its author
checks the change. A model that wrote none of these changes did that here, from the history of `sim`,
`e2e` and the benchmark's chaos, drills, guards and workloads up to 05655da. Where it could, it ran
the earlier form against the code of that time.

## Changes that hid something

| change | verdict |
| --- | --- |
| "Compaction keeps up" was dropped for every drill (209230c). | It misfires on `churn`, whose waiting seals cannot be compacted. But it also **hid a fault**: gathers queued behind a slow compaction. The guard is back for every other drill (f96505f). The fix (df1cabb) holds in the simulator, but `slow-compaction` has not been shown to pass the guard on real processes; the one try here was starved of CPU. |
| Simulated workers on 8 GB nodes went from 200 MB/s to 1 GB/s (ae7af84). | **Hides a limit.** At the old speed 6 of 3,320 such seeds fail. Four had served and freed everything, and status was not yet `settled`. Two missed promise 5's two minutes, and finished unaided 9 and 21 s later. In the one traced, a waiting seal lost an index and was built again whole. The promise depends on the workers' speed, which docs/memory.md now says. The faster workers stay. |
| `churn` and `slow-compaction` got four times the memory: fill 0.2 to 0.05 (a53a200). | An easier test. At 0.2 the planner moves shards over the slowed link. One run of `churn` at 0.2 converged in 101 s, but missed the search p99 (63.5 ms, on a machine with a load over 50), so 0.05 stays. Two more, confined to four busy cores, missed the 120 s. `slow-compaction` at 0.2 is unproven. |
| The three-load churn test went from 280 s to 337 s, with three more minutes to settle (fb89ee6). | Looser than needed. It takes 289 s, because compactions get a share of the link, so it **misses the aim** of the loads' 270 s plus 10 s. It now allows 100 s a load, a minute to free and 180 s to compact (1264b47). Seals at 59 s in place of 60 s are harder: only they stall the timer mutant's first load. |
| `tidewell` stopped pinning cursors (a53a200). | The workload asks only for paging, but the change did hide cursors starving promotion of room. That was [fixed](cursors-and-room.md), and chaos, `soak` and the simulator still pin. Not rerun: `tidewell`'s figures say nothing of pinned cursors. |
| The slowed link takes turns of a packet, not 64 KB (a53a200). | The new link is the more lifelike, but the old one had found a real livelock, [fixed](loading.md) in the node. With the old link, one run of `churn` now passes every guard, in 108 s, so the change hides nothing there today. |

## Changes that hid nothing found

The first four were rerun with the earlier check beside the present one, on seeds 0 to 4,299. A case
rarer than that would not have shown.

| change | verdict |
| --- | --- |
| The barrier check excuses a holder that expired or restarted (2890777, 12efd1c), a slice closed before it was ready, and a void session (a6ae630). | Weaker, but within the design: such a search is refused, and the checks on answers and frees are unchanged. No seed used the excuses for expiry or restart. |
| A discarded change takes one off the count of abandoned nexts (12efd1c). | Right: a next may be replaced when an object is gone, and each discard uses up a change. No seed needed it. |
| The last search may take 10 s, not 1 s (ae7af84). | Weaker, though 10 s is a search's longest deadline. No seed needed over 1 s. |
| Healing restores, every 5 s, rows that no node has loaded (a6ae630). | Stricter, as it no longer restores indexes or compaction outputs. One seed needed a later round. Two restored rows that a node still had on disk, so recovery from a disk cache alone goes untested. |
| Healing keeps ending drains (2890777). | Stricter: it always ended them, and an extra wait of up to 120 s is gone. |
| The 95% wave fills to 88% and tops up (fb89ee6). | Stricter: it asserts the fill, and allows 180 s, not 600 s. |
| The simulated writer rebuilds after a conflict (fb89ee6). | It does what a worker does. |
| Mutants changed their edits and trials, and run only in CI (fb89ee6, fcc551c, 0e44f92). | Each must still fail, for a named reason. |
| `bad-store` hangs four times as many loads, of larger seals; `churn` leaves 200 of 96,000 rows out (a53a200). | Stricter, and the same. |
| "No search refused" ends with its drill (4ad034c). | The same, since the load ends there too. |
| Chaos writers are busier and less patient (142b2c4); the lost-object fault retries its first status call (ecf86a8). | Stricter, and the same. No chaos check or limit changed. |
| Coordinator and backup tests wait three minutes, not one (2ddd970). | Looser, but these only catch hangs, and three minutes is promise 5. |
