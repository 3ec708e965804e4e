# Promoting a length without a record

## The problem

In 0.6.0 a small write waited for two commits. Its own came first. The planner then chose a next length, sent it, heard each copy report it, and logged `TailPromoted`, and only after that commit did it tell the entries. A collection had one length on its way at a time. In a profile of six nodes at 7,654 writes a second, lengths and their reports took 30% of the planner's 54 µs a write. All of it ran inside the planner's turn, so nothing could take it off that thread.

## The design

[The manual](../docs/promotion.md#lengths) has the rules, and `verify/spec/position.pml` checks them.

- **The log names every length.** Applying it releases an entry that passes no waiting seal, definition or ceiling, and gives that entry a version. The catalog's length therefore means "may be in service". Every rule of the catalog that protected the served length now protects this one, and so stayed as it was.
- **What is in service is soft.** `Lengths` keeps it, and a new leader begins from the catalog's. It tells no entry of that until the copies have reached it.
- **The floor is the smaller of two numbers:** the committed catalog's version, and what this term's leader has offered.
- **A node reports the number of its last command,** and lists a copy only when its feed begins, while it lags, and with a count of rows.
- **`planner.feed` imports nothing else of the planner.** It is given states, commits, the ready copies and reports, and gives a frame for each node. `FeederTest` drives it with a catalog alone. The planner's thread still calls it.

## Options

| question | not chosen | why |
| --- | --- | --- |
| What names a version? | The log's position | Bases and lengths draw on one counter, which the API shows: a listing takes the number that an answer gave. Positions would have needed an offset above every old number, a second one after a collection is restored or moves to another cell, and other numbers at feature level 2 than 0.6.0 gives. The prototype's mutant fails because a *leader* counts. A counter that every member advances while it applies the log is as much a function of the log as the position is. |
| What does a node report? | The log's position | A copy that catches up gets several frames at one position, as does a node whose frame was full. A command's number tells them apart, and the node had it already. |
| When is a new base offered? | Once its shards reach all that the log had released by then | `Barrier` would have had a base that is current and not offered, on every flush of a busy collection. Instead the base is promoted between a ceiling and its lifting, in one batch. It enters at the length that its copies hold, and `Promotion` did not change. |
| What does `Confirm` answer? | The catalog's version alone | It is safe, and needs no shared state. But a collection with a write on its way is always ahead of its entries, so each search without a version would wait, and run twice. |
| How are offers paced? | For each node | Copies of one shard would get a line up to 8 ms apart, and searches would wait on the later one. Their counts of rows would be of different lengths too. So the feeder works in rounds, half as far apart as before, since a write now waits for two of them. |

## What the work found

- **Entries now take numbers, and a next goes to the nodes beside its record.** A failover leaves out one number, which is enough only if nothing uncommitted came before that next. So its assignment waits for earlier entries (`ReleasedEntriesTest`).
- **A length can overtake an assignment** that waits for the log. The first fix had the entry remember the latest length. That missed a node which did not have the collection yet: it dropped the offer, and stayed a length behind until the next write. The assignment is now brought up to date as it leaves, and the simulator checks every command for that.
- **Floors hold only in their Raft term, and only after the planner's first commit.** A planner that began from a catalog which lacked something would otherwise lower `Confirm` before its batch was rejected.
- **The simulator was nearly blind to a low floor.** It took 160 s of seeds to find a floor that never rose, since a search had to meet a stale entry. It now compares each confirmation with the answers before it, and finds that in a few seconds.
- The model's mutant that never lifts a ceiling is safe, and even live: the entries become a seal. So lifting is for speed alone.
- A simulator's mutant that lets a position count for a lagging copy was not found in ten minutes. The simulator checks that lines had *arrived* before an offer, and a search that comes before they are applied just waits. `FeederTest` and the model check that rule.

## The models

| model | states | mutants |
| --- | --- | --- |
| `position.pml`, three writes and two faults | 945,721 | 12 |
| the same with two writes and four faults (CI checks three) | 4,891,216 | |
| `tail.pml`, now only of what a copy keeps and discards | 197,415 | 8 |

## What it gains by itself

One client wrote a row and at once searched for it with `min_change`, for 22 s, on `tidemark up` with 200,000 rows in four shards. The second half counts. The commit that removed the record (a3c8eb8a) ran three times in turn with its parent on an idle machine of 32 cores. Both still built each length, and reported each collection.

| ms, in each run | with the record | without |
| --- | --- | --- |
| saved, median | 3.14, 3.15, 2.65 | 3.15, 3.51, 2.75 |
| found, median | 6.32, 5.80, 4.91 | 5.15, 5.75, 4.63 |
| the difference of those | 3.18, 2.65, 2.26 | 2.00, 2.24, 1.88 |
| found, p99 | 18.9, 16.5, 14.0 | 16.5, 17.3, 14.5 |
| seconds that the machine waited for its host's CPUs | 1.8, 1.3, 0.8 | 0.2, 0.4, 0.5 |

So a write is found about 0.6 ms sooner after its save. The whole time's ranges overlap, p99 is the same, and the host was kinder to the new code. A commit is cheap on one machine, and the gain should grow with the distance between members, which was not measured. Nor was this change timed alone under load, or the report of one position at all. With everything else of this release, the planner's thread still takes about 45 µs a write at 15,000 a second.

## What it costs

- After a failover, a search without a version waits until the copies hold all that the old leader had saved. If they cannot, and the failover came within the second before a ceiling, such searches are refused until they can or the tail is flushed. Searches with `min_version` go on at the old version.
- Version numbers rise with each write, and no longer with each length.
- A sleeper's writes are still put in service by a record, at most one a tick, which no search waits for.
- Entries that stay above a ceiling still become a seal from the middle of a tail, so copies still discard.
- It is more code. `Tails`, `TailPromotion`, `TailPace` and `TailFeed` had 503 lines, and `planner.feed` with `Feeding` has 980. Floors, ceilings and positions are new, and only the record went.
