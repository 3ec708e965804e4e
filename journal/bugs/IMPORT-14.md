# IMPORT-14: a total with the count of rows as its id replaced a row

**Found by** a model that tested `import`. Rank 1.

**How it showed.** Under `name,id,price,currency` and three rows, `Total,3,60.75,EUR` replaced product 3, even with `--total Total`. The import exited 0.

**Cause.** `--total` was compared only with the id, unless the line was suspect already. And any word beside the label, such as a currency, cleared the line.

**Fix.** `--total` names a label in any column, and such a line [must add up](IMPORT-12.md). Without the flag, the import stops at a line that starts with a known label and has only sums or means, or that has the count of rows as its id and sums of three digits.

**Cost.** A table that has both a brand Total and a line of totals of that name is refused, until that line is taken out.

**Test.** In `TotalLinesTest`, `aTotalThatHasTheCountOfRowsAsItsIdReplacesNoRow` and `aNamedLabelCountsInAnyColumn`, which failed without the fix.
