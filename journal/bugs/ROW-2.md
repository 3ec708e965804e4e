# A delete by filter took other rows from a widened field

**Found by** a model that tested rows, drafts and searches, and by one that tried other systems' public bug reports.

**How it showed.** `price` was a `long` in the collection and a `double` in the draft, as `import --replace` makes it. A delete of `price < 0.5` took the draft's row at 0.99.

**Cause.** The filter was saved after it had been checked, and checking rounds a fraction for a whole field: `< 0.5` became `< 1`.

**Fix.** A condition is saved as it was written, and checked each time that it is read. One that an earlier release saved may have been rounded, so it is never run under another type: that publish gets 409. See [the design](../conditions-as-written.md).

My first fix missed a draft in which 0.4.0 had already run the rounded filter: see [ROW-21](ROW-21.md).

**Test.** All six cases of `RetypedDraftTest.aDeleteRunsAgainOnAWidenedFieldWithTheBoundThatWasSent` failed. For `< 12.5` it printed `Expecting actual: {"13"=1L} to contain only following keys: ["12.5", "12.75", "13"]`.

**Cost.** Objects with a condition have format 5.
