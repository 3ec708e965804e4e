# QUERY-5: Four requests for range facets ended a node with one row

**Found by** a model that tested searches.

**How it showed.** Each request had 128 facets of 1,000 bounds such as `17e300`, in under 1 MiB. The node ran out of heap.

**Cause.** A label spelt each bound out in 300 digits. And a merge was weighed by its parts, which list no empty range, so these answers were built on every event loop at once.

**Fix.** A merge is weighed with the ranges that its answer will have, so a large one waits for the few threads that may take much heap. A bound that would need over 24 zeros or decimals is labelled with an exponent, as in `1.7E+301`.

**Test.** `LargeAnswersTest.aRangesLabelIsAboutAsLongAsItsBounds`, which failed before. `RangeFacetsTest` fails without the weighing.
