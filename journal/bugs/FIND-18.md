# FIND-18: highlighting remembered every term of a page, uncharged

**Found by** a model that tested searches, by reading the code. No node was seen to end.

**Cause.** `HitWriter` kept whether each term matches. A page of 8 MiB of part numbers has about a million.

**Fix.** It keeps the first 8,192 for each analyzer, and charges them to the search's allowance.

**Cost.** A later term is compared with the query each time it comes.

**Test.** `HighlightHeapTest`, which failed without the fix.
