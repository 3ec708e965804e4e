# Promoting on the leaders' reports

## The problem

Promotion waited at least 100 ms for every in-sync copy, and named a ready copy leader just before it went on. The leader meant nothing, and freshness was that of the slowest copy. In practice the wait was up to 200 ms, since it was checked on ticks.

The wait had a reason. A route named only copies that had reported, so a follower that was always a millisecond slower would never have served under steady writes.

## What was built

Next becomes current as soon as each shard has one ready copy. A follower that keeps up goes into the route on trust, for a second. The route reaches it a commit later than its command did, so it is nearly always open by then.

- **The handover rides in `Promoted`.** Leaders now change with about every second version. A `Placed` record for that would raise the directory's revision, and send an update to every node.
- **A follower holds a search only while it is opening,** and for 10 ms at most. One that is still loading may need seconds, so it refuses at once and the entry asks the leader.
- **We expected to need a wait for joiners,** so that a move could end under steady writes. A hundred loaded seeds ended without one.
- **One of them broke the barrier.** A paused follower opened a version after its first report of a new session. The planner had not counted that slice, and told it to drop what a route named. A report now lists unready slices too.

## Measured

`tidemark bench sick-node --scale 0.03 --warmup 25`, with sicknesses of 6 s, on 32 idle cores, three runs of each in turn. The wait is "Run the typo automaton on bits instead of building it", the last commit that had it.

| ms | waiting for followers | leaders alone |
| --- | --- | --- |
| worst freshness, a paused node | 201, 199, 1,057 (a failed guard) | 29, 92, 101 |
| worst freshness, a starved node | 172, 214, 184 | 166, 38, 104 |
| worst freshness, a late node | 426, 260, 266 | 264, 272, 272 |
| search p99, the worst of the three sicknesses | 9.4, 8.7, 15.0 | 8.5, 9.7, 10.8 |
| freshness p50 | 12.6, 12.5, 12.6 | 11.8, 12.6, 13.8 |
| searches per CPU-second | 325, 311, 304 | 312, 279, 272 |

The late node's 250 ms is its own message: in a trace, the write had entered the cluster through it. The cost in CPU may be real. The load generator's own CPU rose by as much in the same runs, so we could not tell. The hold was not measured apart.

The price is a window of a few milliseconds, or of a bulk load's spread, in which only the leader has current. If it dies then, searches are refused until a follower has opened.
