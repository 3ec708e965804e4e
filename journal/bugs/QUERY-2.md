# QUERY-2: A blank query beside a vector ignored the vector, or got 500

**Found by** a model that tested searches.

**How it showed.** With `"query": ""`, a `vector`, and a `sort` that had `_score` beside a field, every hit scored 0. With a filter as well, the search got 500.

**Cause.** The request allows such a sort because it has a `query`. The engine took it for a search by vector alone, and computed cosines for a sort only under `min_similarity`, the one other way to get that sort.

**Fix.** `Query.comparesEveryVector` says from the compiled order, and not from the request's keys, whether each match needs its cosine. Both the collector and the filter ask it.

**Cost.** Such a search compares every row that passes its filters, as one with `min_similarity` does.

**Test.** `HybridSearchTest.aBlankQueryLeavesTheRankingToTheVector`, which failed before.
