# Feature levels, and how a change is gated

## The problem

Every upgrade up to 0.6.0 stopped the whole cluster, because two releases refused each other at their hellos. A model that tried Tidemark as a platform engineer named that as the first reason not to adopt it. [An extensible codec](one-codec.md) lets two releases parse each other. It does not tell the newer one when it may use something that the older cannot ignore.

## The design

It is Kafka's, with one number. `FeatureLevels.SUPPORTED` is a release's range, and the catalog holds the cluster's level. 367849ef is level 1, 0.6.0 adds level 2, and 0.7.0 supports 2 and 3.

- **Raising it.** The leader checks every seat of its roster, every registered node and every connected worker, and then records `LevelRaised`, which ends its log entry. With cells, the node that takes the call first checks them all, since cells call each other. A new cluster takes its release's highest level, unless it [replaces one that has lost its disks](bugs/RESTORE-12.md).
- **Learning it.** Hellos carry the level, and a process says hello again before its first frame under a higher one. So whoever reads a message of the new level already knows of that level, whichever link it came by. A process adopts only its own cell's.
- **Refusing.** A connection ends if the two ranges do not overlap, or either side's level is outside the other's range. A coordinator also stops when its own log passes its range.

The check before raising is a courtesy, and the refusals are what is safe. A process can go back to the old release between the check and the commit. It is then refused, which costs a copy and no answer.

## How to gate a change

The first change of a release that needs it raises `SUPPORTED.highest`, and names the level in a constant. Later ones share it.

| the change | what to do |
| --- | --- |
| A field that the old release may ignore, such as a hint or a count for status | Add it at the record's end. Treat its empty value as "not said". No gate. |
| A field that changes an answer, a charge or the catalog | Add it, and leave it empty below the level. An empty field is not written, so the bytes are the old release's. An old member would otherwise drop it from its snapshot, and an old node ignore a search's new key. |
| A subtype or an enum's constant, error codes too | Make none below the level. The old release refuses the whole value. |
| A method or a topic | Call it only from the level on, unless its caller can do without. The old release refuses the one and ignores the other. |
| A new meaning for a record | Branch on `catalog.level()` in the replay, never on the release. |
| An object format | Read it always, and write it from the level on. An outside pipeline needs the level in its build rules. |
| Anything of a tail | No gate, as long as nothing is sent or logged for a collection without one. See [the paused upgrade](paused-small-writes.md). |
| A key of the HTTP API that needs any of these | Refuse it below the level, and name `tidemark upgrade finalize`. |

The planner and the replay ask `Catalog.level()`, and nodes and workers `Wire.level()`. Two nodes learn of a level at different moments, so what must be alike on all copies, such as a charge or a ranking, has to be named by the version and not read from the wire.

The next release raises `SUPPORTED.lowest`, and deletes the gates on writing. Readers of stored formats stay, and branches of the replay move to [the upgrader](one-upgrader.md). At each release, rewrite `schema.txt` as `SchemaTest` says: its diff is the list of what needed a gate. That test catches a removed, moved or retyped part. Nothing but review catches a forgotten gate.

## What was not chosen

| option | why not |
| --- | --- |
| Record each node's levels in the catalog, as Kafka's registrations do | An absent node could then be vouched for by what it last ran, though it may be down precisely because it is being rolled back. Counting it against finalizing needs no record, and `drain --forget` is the way out. |
| Raise the level by itself once all support it | The way back would close when the last process restarts, before anyone has watched the new release. |
| Send the level with the leader's announcements | A node could get a peer's message of the new level before the leader's news. |
| A level for each feature | Releases come in one line, so only one combination would ever be tested. |

## The test

`NextRelease` patches today's source and compiles the changed classes. It adds a field to every log entry, command and report, and a gated message, log record and format of rows. `RollingUpgradeTest` rolls eight processes to it, back and forth again, and finalizes, under the chaos runner's clients, faults and judge. It checks that only the field was read before that, that all four were read after, and that the old release is then refused. A second case has two cells and absent members.

We expected an old coordinator to stay up and unready. It does so only if its snapshot is from before the level was raised. Otherwise it stops at its start, with the reason, and the test accepts either.
