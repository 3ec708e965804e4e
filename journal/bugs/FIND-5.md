# Six plain misses of a search

**Found by** the model that listed the known bugs of 0.4.0, from the journal and from what testers, also models, had seen by hand.

| miss | cause and fix | test, and what it printed before |
| --- | --- | --- |
| Under `whitespace`, `text` could not find a value with a no-break space. | The words were joined again by plain spaces before they were analysed. A no-break space is now kept. | `QuerySearchTest.textFindsAValueWithANoBreakSpace` found `["b"]`, not `["a", "b"]`. |
| A facet gave a date late in 9999 in a form that a filter refuses. | In UTC its year has five digits. It now has an offset, as does one early in year 0. | `aFacetsDateCanBeFilteredBy` printed `must be a date such as …, not "+10000-01-01T04:00:00Z"`. |
| `Redmi 4X` missed `redmi 4 x 32gb`. | The title is indexed as the size `4x32`. A term that ends in a digit and `x` now also stands for the sizes that start with it. | `PlainMissesTest.aModelsNameFindsATitleThatReadsAsASize` found nothing. |
| In a `query`, `the lamp` lacked a word for an `english` title `Lamp`, if another field kept stop words. | A word was needed of every row if any analyzer kept it. A `query` now passes it over where `text` does. | `aStopWordIsNotRequiredOfAnEnglishFieldBesideOthers` found nothing. |
| Under `english`, the unfinished `runni` found nothing. | Only the stem `run` is indexed. The word is now finished with each ending that the stemmer takes off, and stemmed. Completions start from what was typed and not from its stem, so `bicy` finds `bicycle`, and `running` no longer finds `runway`. A lone stop word is completed too. | `anUnfinishedWordFindsItsStem` found nothing. |
| Under `whitespace` and `standard`, `weights` changed which rows `text` matched. | With weights the words were counted by other code, as `folded` has them. `TextPlans` now chooses the rows either way, and weights only score them. | `weightsDoNotChangeWhatTextMatches` also found the row without `&`. |

A `query` had the last fault too: under `standard`, one character of a Chinese word passed for the word. It now needs all the pieces, and `aWordThatItsAnalyzerCutsUpNeedsAllItsPieces` failed before that.

The table's last four tests were expected failures until then. The other tests of `PlainMissesTest` try the kinds, one of them with seeded words under six pairs of analyzers.

All of these change the search and no term, so stored indexes gain them as they are. A third revision with `4x` as a part, and an `english` that indexes whole words, would have been shorter, but would have helped only after a rebuild.

| nDCG@10, [measured as here](../loosening-in-rounds.md#relevance-and-cost) | Cranfield | PriceRunner | with a typo |
| --- | --- | --- | --- |
| before the last four | 0.39729 | 0.77223 | 0.76669 |
| after them | 0.39729 | 0.77224 | 0.76669 |

The sets have the default analyzer and no weights, so they try only the first of the four.

**Cost.** `4x` also finds a true size such as `4 x 6`. Under `english`, an unfinished word can find a stem by an ending that makes no word, as `lampi` finds `lamp`. `text` with `weights` reads its terms twice, which was not timed.
