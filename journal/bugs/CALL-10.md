# A key that ended in a space escaped its fence

**Found by** a model that tested recorded histories under faults.

**How it showed.** A write with the key `"order 7 "` was fenced with 200, and was still saved over a newer one.

**Cause.** HTTP strips a header's outer spaces, and the fence's JSON kept them.

**Fix.** The node strips the keys of a fence, which also covers older clients.

**Test.** `HttpServerTest.aFenceNamesAKeyAsItsHeaderDid`. With the fix taken out, the fence had `" order 7 "` where the write had `"order 7"`.

**Cost.** None.
