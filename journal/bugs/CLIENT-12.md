# A cancelled write went on, and undid the next

**Found by** a model that tested clients and connectors.

**How it showed.** `writeAsync(...).cancel(true)` returned true, the next write was confirmed, and the cancelled one overwrote it.

**Cause.** The future had no tie to its call.

**Fix.** To cancel it or time it out stops the call, and returns only once its key waits to be fenced (`AsyncCall`).

**Test.** `ChecksWhatItHearsTest.aCancelledWriteIsFencedBeforeTheNext` saw no fence without the fix.

**Cost.** None.
