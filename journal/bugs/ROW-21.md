# A draft of 0.4.0 kept a rounded delete across the upgrade

**Found by** a model that tested the fix of [ROW-2](ROW-2.md).

**How it showed.** On 0.4.0 an empty draft widened `price`, and took in a delete of `price < 0.5`, because it followed or had a publish refused. After the upgrade its publish got 200, and the row at 0.99 was gone.

**Cause.** 0.4.0 had already run the rounded filter, and my guard for old drafts covered only copies.

**Fix.** Any draft of 0.4.0 that changes a type gets 409 after a delete by filter.

**Test.** `SinceForkEditTest.aWidenedDraftOf040IsRefusedOnceItHasRunADeleteByFilter` printed `Expecting Optional to contain a value but it was empty`.

**Cost.** Such a draft must be made again, even if the filter was on another field.
