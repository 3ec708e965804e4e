# One token on every changing call

## The problem

A write was fenced six ways, and a drop not at all. With default settings, a `tidemark drop` that waited in a paused node deleted the collection that was created after it in 5 of 12 tries. So did one that a node sent twice over a slow link. A late index change undid a newer one, and a late create revived a dropped name. The fence for writes lived in the node and the worker, where the simulator did not run, and [had been mended in four rounds](receipts-and-epochs.md).

## What the token holds

Only the last row was built. The others were reasoned.

| option | flaw |
| --- | --- |
| The collection's id and its settings revision, compared for equality | A create has no id to name, so a late one needs a tombstone anyway. A node would have to know every collection's id, in every cell, to stand in for `curl`. Drains need something else again. |
| The directory's revision, which exists | Settings do not raise it. Making them do so would change what old log records mean, and members that replay from different snapshots would differ. |
| **A moment: the upload epoch and one new counter** | Chosen. |

The catalog notes the revision at which each subject last changed: a collection's existence, its definition, a node, a cell. A call is refused if its subject has changed since its token. That says the same as naming the id and the expected revision, in two numbers that a node hears with every announcement. A note is forgotten when all older tokens have expired, so dropped names leave nothing behind. No old record makes a note, so format 1 needs no migration.

## When a sender may take a fresh token

The first plan was: only if no attempt is in doubt. Then a client whose first attempt met a paused node would fail whenever its token was merely old, as it is after any create. So every changing call gets a receipt, as writes had. A token that is stale stays stale, so a refusal with no receipt means that no attempt with that token ever took or will take effect. The sender may always go on, and needs no record of its doubts. Only an *expired* token needs one, since the receipt may be gone: a client renews that only if a single attempt bore it.

One thing remains. A write that is still awaited while its collection is dropped and created again may be saved in both. Looking for its receipt in the old collection would mend that, but would also drop the rows of someone who loads the new collection with the same keys.

The repeat of a drop used to get 404, since the last status is not kept. A caller whose node had repeated its only attempt was thus refused a drop that it had caused. It now gets 200 with an empty status. Its key gets 409 if it may mean a later collection of the name, as a publish's does.

## Calls without a token

A node gives such a call what it knew 10 s of running earlier, and renews a stale token only while the caller is connected. We tried on paper to delete the rest, and could not delete all.

| part | fate |
| --- | --- |
| The hook on a request's first bytes | Deleted. A request counts as arrived when it is whole. |
| The newest collection, its own wait, and the worker's reply about it | Deleted. The revision does that. |
| The worker's epoch check, its rule cache with four timers, the exception for 0.1.0 | Deleted. |
| Connections that lived through an absence | Kept. Without it a pipelined write is read after the wait ([findings 15 and 16](chaos.md)). Retiring all connections each minute would do, but closes healthy pipelines. |
| Greeting the other cells | Kept. A token that is fetched when the call is in hand is too late. Asking the node's own coordinators to vouch for its age would stop writes to one cell whenever another is down. |
| The shorter wait for a young node, and readiness | Kept. Otherwise every start takes 10 s longer. |

A node could learn exactly when its listen queue is empty by connecting to itself. That would replace the wait for new connections but not for old ones, and was not built.

Whether the caller has hung up is now asked after the event loop has polled again, since the end of the stream can lie unread right behind the request.

## What showed that it works

On real processes, 0 of 12 late drops now delete anything, and the repeated drop, the late index change and the late create change nothing. `FrozenNodeTest` and `RecreatedCollectionTest` keep all their cases. Where they slept, they now wait until the kernel shows their writes unread in the paused process.

`tidemark simulate --calls` runs the production token logic of client, node, worker and catalog. Each rule was taken out in turn, with seeds 0 to 99:

| without | first seed that shows it |
| --- | --- |
| the revision check | 14: a late drop deletes the new collection |
| the wait before news is used | 18: the same; 12: a write is saved twice |
| the check for a caller who has hung up | 9: a late drop |
| expiry | 0: a write is saved twice |
| receipts | a call takes effect twice |

At first every seed had writes as well as drops, and without the revision check no seed reported a late drop: a late write always ended the run first. A third of the seeds now have no writes, and a third no definitions.

The simulator does not run the choice of node or worker, hedge timing, cells, or pipelined connections. `DelayedTokenSourceTest` and `FrozenNodeTest` cover the last.

## Numbers that a restore lost

A collection records the range of change numbers between its backup and its restore, and `min_change` in that range gets 409. `min_version` in that range is still answered. Clients carry it by themselves and never lower it, so a refusal would stop every released client until it was restarted, and the release promised that they go on working.

We also built the refusal (48327497), with clients that report it once and then forget their version, and took it out again. It turned one search into an error and then showed the same older rows, and for that it stopped every older client just after a disaster. A restore is an operator's step back, like a rollback: a higher version with older rows.
