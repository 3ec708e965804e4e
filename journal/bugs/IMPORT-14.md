# IMPORT-14: a total with the count of rows as its id replaced a row

**Found by** a model that tested `import`. Rank 1.

**How it showed.** Under `name,id,price,currency` and three rows, `Total,3,60.75,EUR` replaced product 3, even with `--total Total`. The import exited 0.

**Cause.** `--total` was compared only with the id, unless the line was suspect already. And any word beside the label, such as a currency, cleared the line.

**Fix.** `--total` names a label in any column, and such a line [must add up](IMPORT-12.md). Without the flag, the import stops at a line that starts with a known label and has only sums or means, or that has the count of rows as its id and sums of three digits.

**Cost.** A subtotal that has words of its own, or a count as its id, must be taken out of the file.

**What the first fix broke.** It left out a product of the brand Total whose pack of 2 stood below two of 1, and the real total still added up within its tolerance. So a line with an id of its own is never left out: it is a row, or stops the import if it adds up. A line that has words or a count is left out only if no row follows it. A product whose id is the label, that has no words and is a sum by chance, can still pass for a subtotal, with a remark.

**Test.** In `TotalLinesTest`, `aTotalThatHasTheCountOfRowsAsItsIdReplacesNoRow` and `aNamedLabelCountsInAnyColumn`, which failed without the fix.
