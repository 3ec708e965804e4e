# `ids` loosened a query

**Found by** a model that tested rows, drafts and searches.

**How it showed.** Twenty rows matched `oak table`. The same query with three `ids` also returned an oak chair and a table lamp.

**Cause.** A query gives up words until it has 10 rows. With `ids` it looked only at those rows, and only at their shards, so it seldom had 10. The engine's model of a query did the same, so no test saw it.

**Fix.** `ids` narrows a `query` as a filter does. Every shard is asked and every row counts towards the 10, and only the named ones are collected. The model was corrected.

**Test.** `QuerySearchTest.idsNeverLoosenAQuery` printed `Expecting actual: ["t1", "chair", "lamp"] to contain exactly: ["t1"]`.

**Cost.** A `query` with `ids` costs what the query alone does, and needs every shard. `ids` alone, or with `text`, is as before.
