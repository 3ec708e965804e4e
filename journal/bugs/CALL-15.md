# A drop ignored its body, so a filter there dropped every row

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** `DELETE /v1/collections/shop` with a `filter` got 200, and the collection was gone.

**Cause.** Calls that need no body never read it.

**Fix.** Every `DELETE` refuses any key, by one rule in `Endpoint`. So does a drain, which was the only other call that changed something without reading its body.

**Test.** `HttpServerTest.aCallThatTakesNoKeysRefusesAny`. Without the fix: `expected: 400 but was: 200`.

**Cost.** None.
