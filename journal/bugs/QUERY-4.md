# QUERY-4: A common word in a large keyword field timed out, and ended the node

**Found by** a model that tested searches.

**How it showed.** 400,000 rows had different values of a keyword, all with the word `oak`. A query for it timed out, and eight at once used up the node's heap.

**Cause.** Each value that had the word became a list of its own, uncharged. Every batch of candidates then asked every list.

**Fix.** `KeywordPostings` joins all the rows of a term into one sparse set. It is charged to the search's heap allowance, and the deadline is looked at before each is built. It also counts how many of a row's values have the term, so every score is as it was.

**Tests.** `KeywordQueryTest.aWordOfManyValuesTakesLittleHeapAndIsChargedForIt`. `eachValueOfARowThatHasTheWordAddsToItsScore` passes before and after, and holds the scores.
