# TAIL-9: One node's measure of a tail undercharged another node

**Found by** a model that read the code of the tail and aimed at it on real processes.

**How it showed.** A copy was split over two nodes of 32 MiB. One shard got a single row again and again, and the other got long rows of Chinese text. 110 of those were acknowledged where about 72 fitted, and the rest were never served.

**Cause.** A tail had one measured ratio of bytes to lines. A report about some shards set it for all of them.

**Fix.** A measure speaks only for the shards that were built (`AppendsTest`).
