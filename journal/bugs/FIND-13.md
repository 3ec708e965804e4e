# FIND-13: one seller's rows emptied another's search

**Found by** a model that tried other systems' public bug reports on Tidemark.

**How it showed.** `grey wool blanket`, filtered to a seller of 15 gray ones, found none once another seller had added ten grey ones.

**Cause.** How far to loosen, and which words to guess at, was decided before the filters, so that facets' counts would hold.

**Fix.** If the filters leave no match, two more rounds guess at every word and give up words, and stop at the first level with a passing row. A hybrid search at last takes the passing rows in the same tenth of similarity as the nearest.

**Why it stops at one row.** The first idea was to run the query again as if only the passing rows existed. That loosens until 10 pass, so choosing a value that the facet showed with 3 would bring 7 more. Counts hold under every filter only if all rows stand in one order of tiers that no filter changes, and a search takes the first tier with a passing row. The same argument rules out "the 50 nearest that pass" for a hybrid search.

**What is left.** A seller with one exact row and 14 near ones goes from 15 hits to 1 when another adds ten exact rows. No rule for `filter` can mend that and keep the counts. `QuerySearchTest.norDoTheyNarrowIt` is expected to fail.

**Tests.** `anotherBrandsCloserRowsDoNotEmptyASearch` in `QuerySearchTest`, and its like in `HybridSearchTest`. `QueryAgainstModelTest` chooses every value of every facet that it is shown.

**Checked by** a second model, which did not write this argument. It holds, since three of the manual's promises force the test's answer. Without a filter, 11 rows have every word, so the search does not loosen. A facet counts the matches exactly, so it shows north with 1. And choosing a value gives just that count. An answer of 15 must break one of them.

It tried each. With `filter` built to act as `scope`, `norDoTheyNarrowIt` passed, and a value that was shown with 3 gave 23 (`choosingAFacetValueGivesJustItsCount`). The other two were only reasoned. To show each value with what choosing it would give makes a facet count rows that are no matches. To loosen the unfiltered search until every possible filter has enough rows is to loosen fully always, since a filter can pick one row. So this is a choice between two meanings, and a search has both: `filter` and `scope`.

**Checked by** a third model, by reasoning alone, which looked for a part that could still be mended. A refusal would have to meet every filtered search that gives fewer than 10 rows, since that is just what choosing a rare facet value sends. Loosening only searches that ask for no facets fails too: the count that was shown came from an earlier request, and the next one need not ask for facets. Loosening only under filters that no facet can produce, such as `not`, would let a narrower filter give more rows than a wider one. The argument stands.
