# A text index of format 2 gives a query other scores

**Open.** `FormatSamplesTest.aCompactionChangesNoScore` is expected to fail.

**Found by** the model that listed the promises of 0.4.0. The manual said both that only vectors depend on segments, and that two more things do.

**How it shows.** Under one summary, a row scores otherwise once its segment of format 2 is compacted, so hits can change places. The same rows match, with the same whole part.

**Cause.** Format 2 stores a term's finished weight for a mean length of 10, and neither its count nor the row's length.

**Why it is not fixed.** I weighed three ways, and built none.

| way | what stands against it |
| --- | --- |
| Work the two out from the weight. | It cannot be done: once in 10 words weighs the same as four times in 50. |
| Analyse the rows again on the node. | That is seconds for a large segment, at each load, and memory that the ledger does not know of. |
| Have every such index rebuilt, and refuse new ones. | This is the one to build. The catalog does not know an index's format, and pipelines that submit format 2 would break. |

## The other disagreement: a change of analyzer

While an analyzer is being changed, each row is matched by its own segment's. To hide that, every node would have to hold both indexes of every segment until the last is built, and rolling swaps exist to avoid just that. A draft pays this price and switches at once. So `search.md` now names the exception, and points there.
