# One model for every call

In 0.3.0 promotion and the barrier held in every fault history, and the features around them did not. Each feature had its own test and its own checker, and each checker had been written from the code. The simulator's `History` took a publish to be "the draft's rows replace the collection's", so it passed every publish that lost writes. [The model-based test](../docs/testing.md#the-model-based-test) judges replies by the docs instead, and makes all the calls together.

## Choices

| question | chosen | why not the other |
| --- | --- | --- |
| What gives the order of concurrent calls? | A search for any order that explains the replies | Following the log is cheaper, but a real client has no log, and a checker that reads records takes the code's word for what they mean. |
| One long history, or many short ones? | About 80 calls on one collection, with a random few features | A failure is then readable as it is. A history from real processes cannot be replayed, and so cannot be shrunk. |
| What is a draft in the model? | Its origin and a list of changes, from which its rows are worked out on demand | A second table that is kept up to date has to decide at each write what the docs decide only at the publish. |
| How does a pipeline's compaction show? | An opaque row's one value is the name of its file | With the built-in engine a lost compaction changes no answer, and with an engine that sums, a wrong total does not say which change went. |
| Where do the docs allow several outcomes? | The model returns each, and the search tries them | Picking the one that the code has would make the model a copy of the code. |

## What failed

- **A backup as part of the state.** The model first held a saved copy for the restore. A backup takes seconds and overlaps 30 or more calls, so every later state existed once for each moment that it might have had. One history of 80 calls was not decided in 100 s. A backup is now a read: it fits a state if the calls after the restore have an order from there. Reads, refusals and backups change nothing, so they are taken as soon as they fit. A simulated seed takes 0.1 to 0.2 s of CPU with its check.
- **Change numbers as a total order.** A restore brings old numbers back, and 3 of the first 24 trials failed for that alone.
- **Blaming the deepest dead end.** It often named a harmless read beside the call at fault. The checker now names the first call to end that no order has room for, and any other that no order took.
- **Calling the catalog directly in the simulator.** A publish got 409, and a twin that the network had held back then took effect. That is real only without the node's fence, which the driver had left out. It now goes through the production `Arrival`.

## What it finds in 0.3.0

On real processes, without `discard_changes` and fences, which 0.3.0 lacks. With all other features, 65 of 96 seeds failed. Two of those were the driver's fault. Without drafts and reused keys, 23 of 144 failed. A trial stops at its first fault, so common faults hide rare ones. Failures are matched to causes by their histories, and were not each traced in the code.

| known fault | found |
| --- | --- |
| A publish loses later writes and patches | yes, in over a quarter of the 96 |
| A publish erases source positions | yes |
| A publish undoes another publish or a rollback | yes, up to 14 of 96 |
| A pipeline's compaction or swap is missing from a checkpoint, draft or backup | yes, 7 of 144 without drafts |
| A version lacks its synonyms after a switch | yes, 13 of 144, through rollbacks too |
| Regrouped synonyms never take effect | yes: settled answers had the old groups |
| An object that a draft shares never opens | yes, 4 of 96 |
| A reused key is acknowledged and ignored, also a publish's | yes, 4 of 96 |
| A lost change is not refused in a collection that was created again | yes, 1 of 144: the search waits for ever |
| Copies differ on a patch, an added field's analyzer, a final 400 for a new field, a refused write that is saved | within reach, but not seen in these 240 seeds |
| A rollback that cannot load, a discarded compaction, cursors, calls that are abandoned, cells, the coordinators' group, limits, the command line's defaults | out of reach: no lost files, cursors, cells, large data or commands |

It also found two faults that nobody had listed:

- A publish silently undid an added field, or a change of analyzer, that the collection had acknowledged since the draft began.
- A plain write got a final 409 that told it to "fetch the build rules", if the analyzer changed and changed back while it was built.

## What it found in the cures

The cures were written beside it, and each had its own passing tests. All of these have been mended.

| fault | seen in |
| --- | --- |
| A draft with its own shards or analyzer was defined from an answer that an added field had overtaken. Its publish then removed the field. | simulator |
| Two publishes of one draft, one of them discarding, laid the collection's changes on and lifted them off for ever. | simulator |
| One failed job made a rebuild's publish a final 409 that advised discarding the changes. | simulator |
| A pipeline's change in a following draft was acknowledged where it could be lifted off again. | both |
| The cure for that let a draft's own later write overwrite one that the collection had acknowledged. | both |
| A pipeline's compaction took the place of an acknowledged one whose file had only been read badly. | simulator |
| A pipeline's change got 400 in place of 409 if a text field had been added meanwhile. | simulator |
| The retry of a publish that had taken effect got 409, if a new draft had its name by then. | both |
| A segment whose deletes could not go was compacted again for ever. | simulator |

Real processes passed 96 seeds at a time when the simulator failed 2% of its seeds. The simulator finds races of a few milliseconds, and real processes are there for the rows' values and words, and for the HTTP layer.

With those mended, 6,000 simulated seeds (463,000 calls) passed.

## Where the model gave way

Its first rules were too strict in some places where the docs were silent. None of these loses an acknowledged change of the collection.

- A swap of a file that a waiting compaction replaces may be acknowledged.
- A draft that can no longer be published may stop following, or leave out a compaction or a definition.
- A row that the collection deleted beside a draft may or may not bring its revision along. The simulator's rows do not, so `RebuildTest` requires it.
- A setting that was changed and changed back counts as unchanged.
- A create may get 404 if what it made has gone before it was served, and a repeated setting 409 if its collection has been created again.
- In the simulator, a rollback's 409 is repeated until it succeeds, since damaged reads make a checkpoint look lost.

## Fields and nights

For 0.5.0 its drafts drop `stock` or `day`, and make `day` a keyword, under which a filter for a bare day passes other rows. Between rounds on real processes the coordinators are restarted with `--epoch-ms 1` until over a day has passed. For that a planner now begins every epoch that is due, where it began one a tick at most.

A revision whose row was gone for a night may be forgotten by any later write that it would stop, and the search tries both. A draft must then have what the collection had, or be refused.

It is stricter in three ways. A publish beside only writes may be refused just for a filter that changes its meaning or a revision that may have expired, where any patch with a revision or condition used to excuse it. A copy with no writes of its own must delete just the collection's rows. A publish that discards has none of the collection's later definitions.

Writing the rules for a blocked draft found [ROW-29](bugs/ROW-29.md). Then 260 seeds passed on real processes, but 150 others did not notice that [ROW-24](bugs/ROW-24.md)'s fix had been taken out. So drafts now stay open until the night, and a feed whose revisions have started again follows it. With that, 3 of 100 seeds gave wrong rows without the fix, and the first 60 of them passed with it. So did 2,000 simulated seeds, which have no conditions or nights.
