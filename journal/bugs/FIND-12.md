# FIND-12: a hybrid search counted every row

**Found by** a model that tried other systems' public bug reports on Tidemark.

**How it showed.** A hybrid search for tents had a total of 3,000 where 120 rows were tents, and a facet of every aisle.

**Cause.** Every row with a vector was a match.

**Fix.** A first round finds the ids of the 50 nearest rows of the whole collection. Later rounds treat just those as matches, beside the words'. They are found before the filters, or choosing a facet's value would bring 50 other rows. `min_similarity` and `nearest` narrow or widen the set, and `sort` now works on it.

**Not chosen.** Letting each shard count its own 50 needs no further round, but the total would depend on placement.

**Cost.** One more round, and with filters a second walk of the graphs, which keeps the vector's say in the order of filtered matches. Under a narrow filter few of the 50 pass, so such a search has mostly the matches of its words.

**Tests.** `HybridSearchTest`, and `QueryAgainstModelTest` with `HybridModel`.
