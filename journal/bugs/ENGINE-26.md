# The smallest engine refused the files that were stored for it

**Found by** a model that ran an older reproduction before the release of 0.6.0.

**How it showed.** The example engine refused a segment of `1 2 3` with "Extra data", so a collection of 0.5.0 could not have been served.

**Cause.** To show [how rows hide older ones](ENGINE-24.md), it had changed to JSON objects of ids and numbers.

**Fix.** It reads both. Plain numbers have no ids, so they hide nothing and nothing hides them.

**Test.** `test_the_smallest_engine_reads_plain_numbers_beside_rows`, in the Python client's `test_cluster.py`.
