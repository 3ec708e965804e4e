# ENGINE-7: searches whose replies were lost ended all searches of an engine

**Found by** a model that tested clients and connectors.

**How it showed.** An engine answered a query with `NaN`, which is not JSON. Each such search kept its place among those that a node lets an engine have in hand. Once all were taken, every query got 429, for as long as seals kept coming.

**Cause, fix and test.** Those of [ENGINE-6](ENGINE-6.md). The engine is now replaced 20 s after the first such search's timeout, which frees the places.

**Cost.** None.
