# A version names its definition

## The problem

A version named its segments, but nodes searched them by the newest spec that they had heard. Six faults came from that, each found by a script against real processes:

| what a user did | what happened |
| --- | --- |
| patched a row, changed the analyzer, restarted one node | One copy had built the patched row by the old analyzer and the other by the new. They answered one version differently. |
| added an English text field | Older segments had no index of it and fell back to `folded`, so a stop word was required of them until a compaction. |
| regrouped the synonyms | The planner compared `Objects.hash` of the lists, found it equal, and never built the summary that carried them. |
| published a draft | Its summary lacked the collection's synonyms, so they were missing for about 200 ms. |
| paged across a publish that retyped the sort field | The cursor's bytes were read as the other type, and rows came twice or never. |
| added a field and filtered by it at once | A node that was behind gave a final 400. |

## The choice

`Version` has a `Definition`: fields, index settings and synonyms. The collection's spec is still the newest that was acknowledged, and builders use it. Each next takes the spec's definition, and if that differs from current's, every shard's view changes. A redefinition with nothing waiting makes a next of no changes. Entries and slices take their spec once, from their version, and the two places that updated it in flight are gone.

Options that were weighed, by reading the code:

| option | why not |
| --- | --- |
| A redefinition as a waiting change, like a publish | Compactions of current and folds of waiting seals would then build for different specs, and status would show a field only once it was served. |
| A digest of the definition in each reply, and a refusal when two differ | It detects the fault and leaves no way to serve the version: a restarted node knows only the newest spec. |
| Synonyms in the summary, under a strong digest | It mends the collision, but they would still need a worker, and lag behind a publish. Out of the summary they need nothing. |

The whole definition is in the version, and not a number for it, because a node needs the text anyway. It goes to a node only when it differs from the base of the difference, and superseded versions drop it.

## No such field

The first idea was to acknowledge a new field only once current has it. That turns a shard that is down into a 503 for a call that has taken effect, and still leaves a node that is behind with its 400. Instead the entry doubts its own refusal: a search that does not suit its version joins the next batch of confirmations, whose answer now says whether a later definition exists. The cost is one round trip for a search that is really wrong, and `behind` in place of 400 while no coordinator answers.

## What the old formats mean

A `Redefined` record of formats 1 and 2 changed the versions that existed, and is replayed so. Otherwise a member that replayed the log would give a version other views than one that read a snapshot.

Cursors of format 2 carry the type of each sort key. Only a publish or a rollback changes a type, so one of format 1 is taken by a collection that has had neither, and gets 410 from any other.

A patch that would take a row past 1 MiB is ignored, by the one class that nodes and compactions share. At first that held for a patch that 0.3.0 had saved and not compacted, too, which undid an acknowledged write. Now a patch says that it is bounded, in a value of its step's flag that 0.3.0 reads as no flag, so the format keeps its number. A compaction by 0.3.0's library drops the flag, and is refused. Noting each collection's last seal at the upgrade was rejected by reasoning, since rows keep their seal numbers through drafts and publishes that count otherwise.
