# FIND-13: one seller's rows emptied or narrowed another's search

**Found by** a model that tried other systems' public bug reports on Tidemark.

**How it showed.** `grey wool blanket`, filtered to a seller of 15 gray ones, found none once another seller had added ten grey ones. After a first fix, a seller with one exact row and 14 near ones still went from 15 hits to 1.

**Cause.** How far to loosen, and which words to guess at, was decided by counting rows before the filters, so that facets' counts would hold.

**The first fix** loosened further only if the filters left no match. Three models then argued that no rule could do more and keep the counts. All took it as given that a query loosens until it has ten rows, and that was the promise to drop.

**Fix.** A row's tier follows from that row and the query alone, and a search takes the first tier with a passing row. A hybrid search's near rows are those within a fixed cosine. See [tiers](../tiers.md). It holds from feature level 3.

**Tests.** `TiersTest` compares filtered searches with those of a collection of only the passing rows, and chooses every value of every facet. `QuerySearchTest.norDoTheyNarrowIt` is the example.
