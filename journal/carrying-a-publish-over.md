# A publish carries the collection's history over

## The problem

A publish replaced all rows by the draft's, whatever the collection had acknowledged meanwhile. In trials `import --replace` lost 60 of 60 writes made while it ran, and erased source positions. The documented safe recipe, an empty draft that follows, kept 80 of 400 patches, since a patch that came before its row did nothing. A following draft undid a later publish or rollback. Writes behind a rollback whose files were lost went with the cure.

These are one fault: a switch overwrote what it never saw. Now a draft has a *trail*, which is the collection at the draft's beginning and every seal since. A publish lays all of it on the draft's own rows, or is refused.

## Where the later writes wait

Only the last was built. The others were rejected by reasoning, and have no numbers.

| option | why not |
| --- | --- |
| Refuse whenever the collection was written. | A shop with a price stream could never rebuild. |
| Give followed rows higher seal numbers than any of the draft's own. | Nodes and compactions rely on a new piece being later than all that they have settled. |
| Append the trail to the edition, and leave the draft alone. | The rows could not be counted or verified before the switch is saved, and a delete by filter needs the draft's rows. |
| **Keep the trail beside the draft. Lay it on top for a publish, and lift it off if the draft gets another write of its own.** | Chosen. Lifting is an edition of the draft, which the catalog already had. |

A copy that follows keeps the order of arrival. It is how a new field is filled in, and there the draft's own patch has seen the write before it.

The trail is folded in runs of like size, without context, so a rebuild of hours costs a small job for every 32 seals.

## Knowing what a line did

A patch or a condition is saved as its line, and nothing records whether it took effect. Carried as it was sent, an ignored patch would change a row that only the draft has, and `"_if": stock > 0` would be judged by last night's stock.

| option | why not |
| --- | --- |
| Nodes report the lines that they ignored. | It is the cheapest, since they have the rows. But each promotion would have to make the reports durable, for every collection that has a draft. |
| Work it out as each write comes. | Each job would read the collection's rows, four times a second. |
| **Work it out at the publish, from the trail's start.** | Chosen. `RowHistory` replays each id, as it does for nodes and compactions. |

The price is that the last job, for which writers wait, reads the stored rows of the shards that it patches. A fixed hold of one second would then never suffice for a large collection, so the hold is three times the last job, up to 10 s, and [one worker keeps those rows](bugs/ROW-30.md). Plain rows need no such job, nor do deletes [unless there are revisions](what-a-publish-still-got-wrong.md), nor does anything in a copy that has no writes of its own, which is the usual change of shards. In one run on a busy machine with a local store, a million rows (380 MB) were rebuilt beside about 180 patches a second. The publish took 0.5 s, and the slowest write 0.23 s against 0.11 before it. None was refused, and all 7,408 patched rows kept their last value. **Larger collections and a slow store were not measured.**

The revisions of rows that the collection had deleted are laid on last, and only for ids that the draft knows nothing of. Put beneath its rows, they would silently drop rows from a feed whose revisions had started again. The catalog cannot tell whether there are any, so every publish of an empty draft reads the old rows once.

## Saving a switch only when it can be served

A rollback first loads what the nodes lack, as a draft that no user can name. With the whole checkpoint in it, the ledger would count shared segments twice, and refuse a small undo on a tight node.

A switch can still block after it is saved. I first meant to carry the writes behind it back over the cure. But they were built for other shards and fields, and their conditions were judged on rows that nobody served. So no write is saved behind an unserved switch. It waits, and after 2.5 s is refused.

## A draft without memory

A following draft that gave way never came back: it had to load each version, and the one with a large write no longer fitted, although a later one deleted it. A draft that lacks room now makes its changes current in the catalog alone, and is rewritten whenever a quarter of it is new. The trial's draft is served within 0.5 s of the deletes' compaction, where it was still blocked after 60 s.

Leaving every draft unloaded until it is searched was rejected by reasoning. The first search would be refused for as long as a load takes, and spare memory costs nobody anything.

## A delete by filter on a full node

Each match stored the whole condition, about 90 bytes against 10 to 15 for a plain delete, and a node at 96% refused to delete 21,000 rows. The rows object now stores the line once. Only such an object has format 4, so no other is built or checked differently.

## What failed

The simulator's checker keeps, for each draft, what it is owed. The model-based test found what I had not thought of:

- Two publishes of one draft, one of them discarding, laid the trail on and lifted it off for ever. The discarding one now goes first.
- A node filled in a new draft's fields from a definition that it had just read. A field that was added in between was left out, and the publish removed it. The planner now fills them in.
- One job that failed in passing made the publish a final 409. Only a value that does not fit, or a lost file, does now.
- I let a pipeline's compaction in a draft fix the trail in place, and a later write of the draft's own then hid an acknowledged one. With the built-in engine such a compaction changes no row, so it is lifted off with the rest.
- I stopped following at the first change that could not be carried. A publish with `discard_changes` then lost more than it had to.

A refusal that took 2.5 s never reached the Java client on a cluster of three nodes, since it had sent a second attempt by then. A publish or rollback that cannot succeed now says so at once when it is repeated.

## Left as it is

- A draft of 0.3.0 does not know where it began. Its publish gets 409 unless the collection was never written, or it is a following copy of one that was never published into. Its change numbers cannot prove more, since they start above a floor that other collections raise.
- A forgotten draft keeps its trail growing in the store. Only `import --replace` clears up after its own kind.
