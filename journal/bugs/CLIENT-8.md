# Python's pages failed with an offset

**Found by** a model that tested clients, the command line and engines.

**How it showed.** The second page got 400.

**Cause.** The `offset` was sent again beside the cursor.

**Fix.** It is dropped after the first page, as in the other clients.

**Test.** `test_pages_from_an_offset` saw the offsets `[5, 5]` without the fix.

**Cost.** None.
