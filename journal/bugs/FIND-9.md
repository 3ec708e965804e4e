# FIND-9: dead rows counted towards the limit on searched keywords

**Found by** a model, by reading the code.

**How it showed.** A `query` in a keyword field gets 400 past 32 MiB of values. After most of those rows were deleted or replaced it still did, until a compaction.

**Cause.** The limit was judged by what the segments store.

**Fix.** At first the node counted and indexed only the values of live rows. The limit has since gone, and that code and its test with it: see [FIND-10](FIND-10.md).
