# CALL-12: a flipped bit in a pinned version's marks gave wrong pages

**Found by** a model that checked recorded histories under faults.

**How it showed.** A pinned version had moved to a node's disk. With one bit of its marks flipped, an export had 1,998 of 1,999 rows, and every page got 200.

**Cause.** The file of marks had no checksum, unlike the objects beside it.

**Fix.** The node keeps a CRC-32C for each segment's marks in memory, and a page whose marks fail it is refused like one whose marks cannot be read.

**Test.** `MarksFileTest`. Without the fix: `Expecting code to raise a throwable`.

**Cost.** Four bytes for each pinned segment with dead rows.
