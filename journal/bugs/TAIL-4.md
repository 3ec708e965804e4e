# TAIL-4: A length was promoted that no copy could build

**Found by** a model that read the code of the tail and aimed at it on real processes.

**How it showed.** A write of 3 KB patched 69 rows of 115 KB that were only in the tail. On a busy node every search then got 503.

**Cause.** A patch was charged for the largest rows of the segments, so it counted as too small to need building before its promotion.

**Fix.** It is charged for the longest lines of the tail too (`AppendsTest`).
