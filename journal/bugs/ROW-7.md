# A delete by a list of days ended every worker

**Found by** a model that tested rows, drafts and searches, and by one that recorded histories under faults.

**How it showed.** One delete of 6,500 rows by an `in` of 365 days ran both 1 GiB workers out of heap.

**Cause.** Each line's days were spelled out as one filter a day, with two instants each, after the body had been weighed.

**Fix.** Nothing is spelled out. A day is a `ValueRange` where it is compared. See [the design](../conditions-as-written.md).

**Test.** `WholeDaysTest.aConditionIsSavedAsItWasWritten` printed `expected: 4828 but was: 30421`, which are the bytes of one line as sent and as saved.

**Cost.** Objects with a condition have format 5.
