# While the store refused deletes, no large write was saved

**Found by** a model that tested the operator's tools, as a lead, with an S3 stand-in that answered deletes with 403. The stamps that came with 0.5.0 had caused it.

**How it showed.** Every write of over 128 KB got 503 until deletes were allowed again, and each try left a stamp behind. The cluster recovered in both runs, with 806 and 1,229 stamps.

**Cause.** A worker's turn of the stamp ended by deleting the old ones, and failed with that delete. Notes were also read as one page of 1,000 names, so behind a longer pile the latest stamp could go unseen. The store would then have been taken for a copy, for good.

**Fix.** Deleting notes that no longer count fails nothing, and the next turn tries again. Notes of every kind are read to their end.

**Test.** `TenancyTest`. Without the fix, one case threw "access denied", and two missed a stamp and an eviction behind 1,010 other notes. With it, the tester's case, shortened to 25 s, saved 179 large writes while deletes were refused. Its other writes met full nodes or a busy worker.

**Cost.** While deletes are refused, a turn lists one more page for each 50 minutes of uploads.
