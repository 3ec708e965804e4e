# FIND-8: a text index of format 2 gave a query other scores

**Found by** the model that listed the promises of 0.4.0. The manual said both that only vectors depend on segments, and that two more things do.

**How it showed.** Under one summary, a row scored otherwise once its segment of format 2 was compacted, so hits could change places. The same rows matched, with the same whole part.

**Cause.** Format 2 stores a term's finished weight for a mean length of 10, and neither its count nor the row's length. Two more places took that length to be 0: the summary's mean lengths, and the score of `text` for the start of a size, such as `4x`.

**Fix.** `Recount` counts a row's words from its stored text, with the code that builds an index, when a search first meets the row. Given the length, the weight tells the count. Where two counts have one weight, which takes thousands of words, the row is read. All three places use it. The lengths share the bounded cache of the keywords' indexes, and rows are read only where a search may take long, with its deadline checked before each.

| way | verdict |
| --- | --- |
| Work both out from the weight. | It cannot be done: once in 10 words weighs the same as four times in 50. |
| Analyse all the rows when a segment is loaded. | Seconds for a large segment at each load, also where nobody sends a `query`. |
| Have every such index rebuilt, and refuse new ones. | Scores would be wrong until then, and in every pinned version. Pipelines that submit format 2 would break. |
| **Count only the lengths, of the rows that a search meets.** | Chosen. No format changes. |

**Tests.** `FormatSamplesTest.aCompactionChangesNoScore` was expected to fail, with "the scores after a compaction", and passes. `OlderTextIndexTest` compares both formats' scores for three analyzers and rows of 1 to 4,000 words, under one summary and under their own.

**Cost.** The first `query` that meets a row of format 2 analyses it, and its length takes 4 bytes of the cache. A summary reads those rows too. A row of over about 24,000 words is analysed by every `query` that meets it. With three rows of 70,000 words, a case of the test took 75 s on a very busy machine.

## The other disagreement: a change of analyzer

While an analyzer is being changed, each row is matched by its own segment's. To hide that, every node would have to hold both indexes of every segment until the last is built, and rolling swaps exist to avoid just that. A draft pays this price and switches at once. So `search.md` now names the exception, and points there.
