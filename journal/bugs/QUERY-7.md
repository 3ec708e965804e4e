# QUERY-7: Valid searches were refused for good, depending on placement

**Found by** a model that tested searches.

**How it showed.** A shop's page of two searches got 413 on one node, and was answered on three. A facet of 960,000 pairs got 429 for ever on four nodes, and was answered on one. A hybrid search for one hit got 413 with `nearest` at 1,000.

**Cause.** Three bounds on a search's parts were taken for limits on the search: what one node builds for a call, what an entry holds of all nodes' replies, and the rows that a hybrid search ranks.

**Fix.** A call that passes one of them [runs again in steps](../searches-in-steps.md). Only limits on its merged answer refuse it for good. The answers to one call may now take 32 MiB together, which replaces an undocumented 8 MiB on each node's parts.

**Cost.** Such a call takes one wasted pass, and then asks its copies in turn. An entry runs one at a time for each of two collections, and further ones get 429 meanwhile.

**Tests.** Three cases of `LargeAnswersTest` failed before. `QueryAgainstModelTest` holds every random search in steps against the same in one pass.
