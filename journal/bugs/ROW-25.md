# ROW-25: a publish spelled out the rows between two deletes by filter

**Found by** a model that tested the fix of [ROW-19](ROW-19.md), which caused it. No release has it.

**How it showed.** Beside an empty draft, the collection got a delete by filter, 48,000 rows that shared five keywords of 4 KB, and another delete by filter. The publish ran the 1 GiB worker out of heap, and got 503.

**Cause.** A replay is bounded by its stored bytes, where a shared keyword takes a byte or two. But it held every row of its run as a line of JSON, and stored each in the draft as that line.

**Fix.** A replay finishes one id before it reads the next, and holds only ids. Where the outcome is a row that the collection stored, the draft gets that row, with its revision, and not a line. An id that has several writes in one replay, of which any has a revision, is still stored as lines, as in any other carry.

**Test.** `SmallHeapTest`, with `REPLAY_SHARED_KEYWORDS_BETWEEN_DELETES`, printed `OutOfMemoryError: Java heap space`. It also holds the output to twice the size of the input.

**Cost.** Each id of the run is looked up in the draft's segments. That was not timed.
