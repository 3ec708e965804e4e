# A graph of repeated vectors returned the opposite ones

**Found by** a model that tested 0.4.0, as a lead. The model that fixed searches reproduced it in the engine.

**How it showed.** 14,000 rows had one of two opposite vectors. Half of all searches got the opposite one, with default `candidates` too. With 500 vectors, each in 28 rows, a third of the pages were wrong.

**Cause.** HNSW drops a link that is no nearer to a row than to one of its neighbours. Once a row's twin is a neighbour, that is every other link, so the graph falls into islands. Twins also fill the places of a walk's candidates.

**Fix.** A graph is built of distinct vectors, and twins hang in a chain from the first. A walk whose candidates are mostly tied is not trusted, and the segment is scanned. That rule also covers graphs that are already stored: on graphs built the old way, none of 2,800 searches was wrong. A walk has at least 16 candidates.

**Test.** `RepeatedVectorsTest` failed in three of its five cases without the fix, one with a cosine of 0.0176 where a row had the very vector.

**Cost.** Where many rows share each vector, a search walks twice and then scans. The format is the same.
