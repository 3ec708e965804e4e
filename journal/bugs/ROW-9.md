# A nested condition with days stopped all later writes from being served

**Found by** three models, which tested rows and searches, memory and hangs, and other systems' public bug reports.

**How it showed.** A delete by filter nested 5 deep, with 65 or more days, got 200. No later write was ever served, and status blamed the store.

**Cause.** Spelling out the days added two levels after the check. Nodes read the saved line with the limit on a request's depth, and failed for good. An `_if` also skipped the limits on a filter's size and depth.

**Fix.** A condition is saved as it was written. Saved lines are read without the limits on input, so a collection that 0.4.0 stopped goes on. An `_if` has a search's limits, in a pipeline's seal too. See [the design](../conditions-as-written.md).

**Tests.** `WholeDaysTest.theDeepestConditionOfDaysIsServed` and `aSavedConditionIsReadWhateverItsDepth` printed `the JSON is nested more than 16 deep`. `aConditionHasTheLimitsOfASearchsFilters` printed `Expecting code to raise a throwable`.

**Cost.** An `_if` of over 64 filters in all, or over 5 deep, gets 400.
