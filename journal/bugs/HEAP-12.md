# HEAP-12: Waiting searches with many short headers ended a query node

**Found by** a model that tested a node's memory. Rank 2. Release 367849ef has it too.

**How it showed.** On a machine of `docs/sizing.md`, 1,500 searches waited for a change, each with 2,000 short headers. The node ended with `OutOfMemoryError`.

**Cause.** Only the bytes of one request's headers were bounded. Each header takes about 100 bytes beside its text, and none of it was charged. Headers that never ended were held without a token, on up to 16,384 connections.

**Fix.** A request takes at most 256 headers and 256 trailers, and gets 400 past that. That count alone would still allow some 60 KB on each connection. So `RequestHeads` also charges lines, headers and trailers as they arrive, to a room of 64 MiB or an eighth of the heap. A connection that needs at most 4 KiB takes none.

**Cost.** When the room is full, idle connections that hold some are closed, and then a request with large headers gets a retryable 429 and loses its connection. If it is pipelined behind another, or its trailers do not fit, the connection is closed without a reply. The room is not divided among collections, since it is taken before a request is admitted. The cost in speed was not measured.

**Test.** `RequestHeadsTest`. Its two tests of the count failed before. Those of the room came with the class, and were not run without it.
