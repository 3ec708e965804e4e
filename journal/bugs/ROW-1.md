# A publish that changed a field's type undid deletes and patches

**Found by** a model that tested rows, drafts and searches.

**How it showed.** A draft copied a collection to change one field's type. The collection then took a delete by filter, or a patch with `_if`, on that field. After the publish the row was back, or had its old value, in 10 of 10 cases.

**Cause.** A copy with no writes of its own took the collection's lines as they were, on the ground that they do the same to the same rows. With another type they do not: as a keyword `2025-06-01T01:00+02:00` is past `2025-06-01`, and as a date it is before.

**Fix.** A copy that has changed or dropped a field takes each edit's outcome, which a worker works out from the collection's rows under the collection's types. That holds for a delete by filter too. Any condition that still has to be read under other fields goes through `RowConditions.carried`, which refuses one that would mean something else. See [the design](../conditions-as-written.md).

A copy that 0.4.0 began may have judged some lines already. Its trail lacks the mark `inFormat4`, and its publish gets 409 if it changes a type and the trail has an edit.

**Tests.** `RetypedDraftTest.aCopyEndsWithTheRowsOfItsCollection` printed `expected: {"kept"=3L, "later"=1L, "patched"=2L} but was: {"gone"=1L, "kept"=4L, "later"=1L, "patched"=1L}`. Its two cases of a dropped field and a text field got a needless 409. `aDeleteThatWouldMeanSomethingElseRefusesThePublish` printed `Expecting code to raise a throwable`. `SinceForkEditTest` has the draft of 0.4.0.

**Cost.** Such a copy needs a job that reads the collection's rows for each run of patches, as a draft with its own writes always did. A draft with its own rows gets 409 after a delete by filter on a field that it turns from a date into a keyword, or the reverse. The trail has a new field in log format 4.
