# FIND-17: a null condition widened a delete by filter

**Found by** a model that tested searches, as a lead. Rank 1 for a caller that sends one.

**How it showed.** `{"field": "price", "gte": 1, "lt": null}` was read as `{"field": "price", "gte": 1}`. A delete whose upper bound was an unset variable took every row from its lower bound on.

**Cause.** A null and a missing key are read alike. The schema allows no null there, but only a filter with no other condition was refused.

**Fix.** A delete by filter refuses a null condition, and the TypeScript client one that is `undefined`, which JSON would leave out. A search still takes it for an open end, since a range facet gives its own open ends as null.

**Cost.** A program that writes every unset key as null must leave them out of a delete.

**Test.** `RequestsTest.aNullConditionDoesNotWidenADelete`, whose first three cases failed without the fix.

**Still open** for a line's `_if`, where a null condition is still left out, so that the named row changes under a weaker condition than was meant. No fix was built. The parser that would refuse it also reads saved lines, and the Kafka feeder would skip records that it saves today.
