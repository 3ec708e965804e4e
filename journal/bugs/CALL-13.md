# Finished pinned readers ran a node out of heap

**Found by** a model that tested the fixes of calls and clients. The fix of [CALL-7](CALL-7.md) had caused it, and no release has it.

**How it showed.** Readers paged through two pages each, with 60 filters of 1,000 values. After 165 of them a node with a heap of 512 MiB exited.

**Cause.** A last page was kept under its whole parsed request, about 3 MB here, which was charged a flat 4 KiB. That is the mistake of [GUARD-2](GUARD-2.md) again.

**Fix.** The key is the request's SHA-256.

**Test.** `LastPagesTest` found the request's filter still reachable without the fix.

**Cost.** A last page's request is written out and hashed once.
