# QUERY-10: `promote` changed a graph search's other hits

**Found by** a model that tested the fixes of searches, from a lead that another had read.

**How it showed.** On 40,000 random vectors, promoting a search's own first three hits brought another row onto the page in about one search of ten.

**Cause.** The promoted rows were hidden before the graph was walked. Other candidates took their places, so the walk went further.

**Fix.** A search with a vector ranks its promoted rows with the others, and the merge takes them out, as it did for a hybrid search.

**Cost.** Such a search passes over its matches one by one, where it could take a segment's at once.

**Test.** `VectorRecallTest.promotingTheFirstHitsOfAGraphChangesNothing`, which failed before.
