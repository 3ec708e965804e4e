# A home for the small write, and the core's modules

## The problem

A review of 0.6.0 found the tail's 38 classes in 16 packages, with 84 more files touching them. Its three parts are about to be replaced: how lines are kept, how a write is admitted, and how a copy makes a length searchable. With no boundary, each of those changes would touch the others' files. The core was also one module of 50,000 lines, for three kinds of process.

## Three interfaces over the code as it was

| interface | does | hides | kept so by |
| --- | --- | --- | --- |
| `WriteLog` | append, freeze, trim, read a range, and sums | `TailEntries`, a list on the heap | The class is private to its package, and `ArchitectureTest` lets only `Tail` read the stored list. |
| `Credit` | hold back, grant, spend | `Gates`, `WaitingAppends`, `PushBack.beforeAppending`, `TailAdmission` and the small write's half of `WriteGate` | `ArchitectureTest` |
| `TailBuffer` | apply, the slice at a length, its sizes | `Extensions` and `BuiltClaims` | `ArchitectureTest` |

No behaviour changed. Most callers of the list of entries only asked whether it was empty or how long it was. They now ask the log, which can answer without its lines.

## What we left, and why

- **`Credit` has no `revoke`.** Nothing is granted ahead of a write yet, so the method would be a stub.
- **`TailAdmission` stays beside the ledger, and `TailCharge` in `Footprint`.** Moving them behind `Credit` would have made the ledger's private arithmetic public, for classes that are to be deleted. So flushes, reservations and status still read a tail's charge directly.
- **The engine's `TailParts` is not behind the buffer.** A base whose seal has overtaken entries builds them through it too.
- **One package for the whole tail.** Feeds, promotion and flushes lie at different heights of the planner, whose packages have no cycle. Gathering them would make one.

## The modules

`core/decisions` became `protocol`, `catalog`, `planner`, `entry`, `keeper` and `write`. Java's package names stayed, so that was a move of files. Only three things pointed the wrong way: `Shares`, `Outcome` and the size of a small write, which are now in `protocol`. A node no longer has the planner among its dependencies.

The catalog's 64 files became four packages: one `collection`'s state, the catalog and its replay, breaks in its `history`, and the rules for `calls`. The price is about a hundred members that became public, nearly all on immutable values. The methods that change receipts and revisions are still private to the replay's package, which is why receipts did not get one of their own.
