# QUERY-3: A grouped hybrid search lost a group's best hit

**Found by** a model that tested searches.

**How it showed.** With `group_by`, a hybrid search showed other rows than the first of each group in the same search without it, and often did not start with the best hit. The manual had come to describe that, and the tests' model did the same.

**Cause.** Each side kept one row for a group before the two were fused. That dropped rows that were second on both sides and first together, and it shifted the places of all the others.

**Fix.** Grouping comes last. Beside its groups' first hits, each part brings the rows that are fused, whatever their groups. The other matches follow in their order by words, so of those a group's first is enough. Their scores count the groups before them and not the rows, and so can be higher than without `group_by`.

**Cost.** A grouped hybrid search fetches up to twice as many rows from each part.

**Tests.** `HybridSearchTest.eachGroupIsShownByItsFirstHit`, and `QueryAgainstModelTest`, whose model now groups last and which holds each grouped sort against the ungrouped one. Both failed before.
