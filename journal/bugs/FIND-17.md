# FIND-17: a null condition widened a delete by filter

**Found by** a model that tested searches, as a lead. Rank 1 for a caller that sends one.

**How it showed.** `{"field": "price", "gte": 1, "lt": null}` was read as `{"field": "price", "gte": 1}`. A delete whose upper bound was an unset variable took every row from its lower bound on.

**Cause.** A null and a missing key are read alike. The schema allows no null there, but only a filter with no other condition was refused.

**Fix.** A delete by filter refuses a null condition, and the TypeScript client one that is `undefined`, which JSON would leave out. A search still takes it for an open end, since a range facet gives its own open ends as null.

**Cost.** A program that writes every unset key as null must leave them out of a delete.

**Test.** `RequestsTest.aNullConditionDoesNotWidenADelete`, whose first three cases failed without the fix.

**A line's `_if`** had the same fault, and a tester deleted 9 of 10 rows by it. A node or worker now refuses that in a new line too, and still reads saved ones as before: see `norTheConditionOfANewLine`. The Kafka feeder logs and skips such a record, as it does any bad one.

The TypeScript client's `write` and `writeAt` still dropped an `undefined` bound in `_if`, as another tester found. They now refuse it: see "nor does it widen a line's condition" in `client.test.ts`, which failed without the fix. `"_if": null` stays no condition, since programs write unset keys as null, and [the manual](../../docs/rows.md) says so.

JSON also drops a function or a symbol, so `lt: Date.now` without its parentheses deleted nine of a third tester's ten rows. The client now refuses those too. "nor does a bound that is a function or a symbol" failed without that.
