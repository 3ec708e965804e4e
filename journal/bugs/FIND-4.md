# A query with ten matches was refused for its facets

**Found by** a model that tested rows, drafts and searches.

**How it showed.** `oak table` matched ten of 300,000 oak rows, and got a final 413 for a facet of `sku`.

**Cause.** A node counts facets for the looser levels of a query until it knows that they are not needed, and threw as soon as any level had too many values.

**Fix.** Such a level stops counting and says so. The merge refuses the search only if that level is among the matches.

**Test.** `QuerySearchTest.onlyTheMatchesCountTowardsAFacetsLimit` printed `facets: the matches have over 250000 distinct values, or 8388608 bytes of them`. `QueryTest.facetsWithTooManyValuesBetweenThemAreRefused` now expects the refusal at the merge, after a trip over the wire.

**Cost.** A search that is refused runs to its end first. A part of an answer has format 4.
