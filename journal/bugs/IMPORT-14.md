# IMPORT-14: a total with the count of rows as its id replaced a row

**Found by** a model that tested `import`. Rank 1.

**How it showed.** Under `name,id,price,currency` and three rows, `Total,3,60.75,EUR` replaced product 3, even with `--total Total`. The import exited 0.

**Cause.** `--total` was compared only with the id, unless the line was suspect already. And any word beside the label, such as a currency, cleared the line.

**Fix.** `--total` names a label in any column, and such a line [must add up](IMPORT-12.md). Without the flag, the import stops at a line that starts with a known label and has only sums or means, or that has the count of rows as its id and sums of three digits.

**Cost.** A subtotal that has words of its own, or a count as its id, must be taken out of the file.

**What the first fix broke.** It left out a product of the brand Total whose pack of 2 stood below two of 1, and the real total still added up within its tolerance. So a line with an id of its own is never left out: it is a row, or stops the import if it adds up. A line that has words or a count is left out only if no row follows it.

**What the second fix broke,** as another tester found. It took `Total,-,1368`, the sum of a filtered sheet, for a product of that brand, and saved it with no remark. A named line that does not add up now stops the import if it is the last, or if its id is only punctuation or a count such as `50 items`. And where ids start at 0, each is the count of the rows above it, so a last product `2,Total,Oil,2` was left out. Such a line now stops the import too. The cost is that these files need `--no-totals` in place of `--total`.

**Test.** In `TotalLinesTest`, `aTotalThatHasTheCountOfRowsAsItsIdReplacesNoRow` and `aNamedLabelCountsInAnyColumn`, which failed without the fix, as did all six cases of `aNamedLineThatCouldBeEitherStopsTheImport`.

**Still open,** each with a test that is expected to fail. No fix was tried, since the same lines are also a valid subtotal or a valid row, and other tests require those readings.

- A product that has the named label and is a sum by chance is left out, with a remark. Its id must be the label, with no words beside it, or the count of the rows, on the last line. See `aRowThatHasTheLabelAndIsASumByChanceStopsTheImport`.
- A named subtotal that is no sum, has a word such as `all` as its id and has rows below it is saved as a row. See `soDoesANamedSubtotalThatHasAWordAsItsIdAndIsNoSum`.
