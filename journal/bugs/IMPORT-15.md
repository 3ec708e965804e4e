# IMPORT-15: a footnote below a total was saved as a row

**Found by** a model that tested `import`. Rank 1.

**How it showed.** Below `Total,,9`, which `--total Total` left out, `Printed on Monday,,` became a product with no fields.

**Cause.** A line with one filled cell was passed over when the import decided whether a total came last, and was then read as any other row.

**Fix.** The line just below a total that was left out stops the import if it has no number where that total has one. The refusal names both lines, and says to take totals and notes out of the input, which is safe whichever the line is. No flag turns it off, since a script may pass `--no-totals` for another line.

**Cost.** A row that lacks all those numbers, such as a delete, cannot stand just below a subtotal. A note in a table that has no total is still a row, as any line with an id is.

**Test.** `TotalLinesTest.aNoteBelowATotalIsNoRow`, whose five cases failed without the fix.
