# Six plain misses of a search

**Found by** the model that listed the known bugs of 0.4.0, from the journal and from what testers, also models, had seen by hand.

**Fixed.**

| miss | cause and fix | test, and what it printed before |
| --- | --- | --- |
| Under `whitespace`, `text` could not find a value with a no-break space. | The words were joined again by plain spaces before they were analysed. A no-break space is now kept. | `QuerySearchTest.textFindsAValueWithANoBreakSpace` found `["b"]`, not `["a", "b"]`. |
| A facet gave a date late in 9999 in a form that a filter refuses. | In UTC its year has five digits. It now has an offset, as does one early in year 0. | `aFacetsDateCanBeFilteredBy` printed `must be a date such as …, not "+10000-01-01T04:00:00Z"`. |

Neither has a cost.

**Still open.** I did not try these. Each changes which rows match or what is indexed, and needs the relevance benchmarks run beside it. `KnownMissesTest` has a test for each that is expected to fail.

- `Redmi 4X` misses `redmi 4 x 32gb`, which is indexed as a size.
- With `weights` or in a `query`, `the lamp` lacks a word for an `english` title `Lamp` if another field keeps stop words.
- Under `english`, the unfinished `runni` finds nothing, since only the stem `run` is indexed.
- Under `whitespace` and `standard`, `weights` changes which rows `text` matches, since its words are then counted as `folded` has them.
