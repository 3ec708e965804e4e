# The keys of a shop's page

## The problem

A shop could not ask for one seller's rows alone, for "in stock, then by relevance", for a phrase, or for counts of products where rows are variants. Each such key has to be right under dead rows, layers, split copies, cursors, groups and the rounds of a query. So each was fitted to a mechanism that already was.

## The choices

**A scope is more dead rows.** A query loosens by counts of live rows, so the rows outside the scope are shown to it as dead (`ScopedSearch`). Nothing in the census or the rounds changed. For a search that does not loosen, a scope is just more filters. Scores still use the summary of the whole collection, since one for each scope would have to be counted at every search.

**Phrases and excluded words are filters, and not part of the scope.** As a scope, excluding `oak` from twelve tables could leave one, and the search would then bring cables as typos. As filters, they also read the text of only those rows that have passed everything else. Stored positions were not built: the text indexes have used most of the quarter by which they may grow. The price is a phrase of two very common words. With 118,000 candidates among 5 million rows it took 370 ms on a busy machine, where `text` took 42. Two thirds of a check is the analyzer, and a third is reading the text.

**Promoted rows are a level of their own**, as a hybrid search's near rows are, so parts add up as before. Two promises conflict where only promoted rows have some facet's value. Either choosing that value gives just its count, or promoting a row hides no other match. We kept the second, since a merchandiser's pin must not empty a shopper's results. A cursor among promoted hits holds a place in the list where an id would stand, which needed no new format.

**Groups under a facet are pairs.** A product's variants lie in any shard, so counts cannot be added. Each part sends a 64-bit hash of every pair of a value and a group. Sketches would be smaller, and not exact. The limit of a million pairs keeps a part at about 11 MB, and refuses such facets over all of 1.25 million products.

**`_score` sorts only downwards.** Worst first has no use in a shop, and every walk that stops early would have needed a second direction.

## Several boosts without words

One boost walks its column from the top, and stops when no factor can enter the page. With several, the walk follows the field whose factors differ most, and takes each other boost at its highest.

That was not enough for `typing`'s `two_boosts`, which doubles one brand among 20,000. The brand's few rows kept the bound doubled for all others, and most of each segment was read. Now the rows of a filter that lifts under one in 64 are offered first, and the bound leaves it out. On a very busy machine that alone took the node's CPU from 75 ms to 6.3.

## What the models found

One wrong answer, before anything was released. A row without a group, with two values in one range, counted twice there.
