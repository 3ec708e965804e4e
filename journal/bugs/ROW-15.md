# ROW-15: a patch of a row of 600 KB was ignored as past 1 MiB

**Found by** a model that tested rows, drafts and searches.

**How it showed.** A row had 300,000 doubles that were sent as `1`. A patch of 8 bytes got 200, and did nothing.

**Cause.** A write is limited as it is sent, but a patch's outcome was measured as it is printed, with `1.0` for each.

**Fix.** The outcome is measured by the shortest JSON that says the same. So a patch is ignored only if no write could have sent its outcome. At first this went for saved patches too, which was [ROW-23](ROW-23.md).

**Test.** `PatchWorkTest.aPatchMayFillARowToItsLimitAndNoFurther` fills rows of seven kinds of value to the last byte. Without the fix, four of them did not find the patched row.

**Cost.** None. Only a patch that makes its row longer has the row measured.
