# LOG-19: a clock behind the last restore made a group skip its break

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** A cluster was restored from a machine whose clock was ten minutes ahead. Its lone coordinator then lost three entries, and went on with `accept-loss`. No number jumped. Versions were given out twice, and two nodes answered one version with different rows.

**Cause.** The catalog was taken to have had a break if its term had reached the break's time of day. After that restore it always had.

**Fix.** The catalog records which breaks it has had, and is asked for that. If the clock is behind the catalog's numbers, they leap by a hundred million. The break for a clash of names starts above both cells' floors in the same way.

Always leaping was weighed and dropped. It would put the numbers ahead of a right clock, and a restore of that cluster's backup would then be refused for a quarter of an hour.

**Test.** `CatalogReplicaTest.aBreakTakesEffectOnceEvenIfItsClockIsBehindTheCatalogsNumbers` found the term unchanged, at `180000000000000`.

**Cost.** A cluster that 0.4.0 once forced has no such record, so its numbers jump once more at the upgrade. A catalog that has lost even its last restore has only the clock to go by.
