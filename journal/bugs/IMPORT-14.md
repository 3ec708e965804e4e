# IMPORT-14: a total with the count of rows as its id replaced a row

**Found by** a model that tested `import`. Rank 1.

**How it showed.** Under `name,id,price,currency` and three rows, `Total,3,60.75,EUR` replaced product 3, even with `--total Total`. The import exited 0.

**Cause.** `--total` was compared only with the id, unless the line was suspect already. And any word beside the label, such as a currency, cleared the line.

**The first fix.** `--total` names a label in any column, and such a line [must add up](IMPORT-12.md). Without the flag, the import stops at a line that starts with a known label and has only sums or means, or that has the count of rows as its id and sums of three digits.

**Cost.** A subtotal that has words of its own, or a count as its id, must be taken out of the file.

**What the first fix broke.** It left out a product of the brand Total whose pack of 2 stood below two of 1, and the real total still added up within its tolerance. So a line with an id of its own is never left out: it is a row, or stops the import if it adds up. A line that has words or a count is left out only if no row follows it.

**What the second fix broke,** as another tester found. It took `Total,-,1368`, the sum of a filtered sheet, for a product of that brand, and saved it with no remark. A named line that does not add up now stops the import if it is the last, or if its id is only punctuation or a count such as `50 items`. And where ids start at 0, each is the count of the rows above it, so a last product `2,Total,Oil,2` was left out. Such a line now stops the import too. The cost is that these files need `--no-totals` in place of `--total`.

**Test.** In `TotalLinesTest`, `aTotalThatHasTheCountOfRowsAsItsIdReplacesNoRow` and `aNamedLabelCountsInAnyColumn`, which failed without the fix, as did all six cases of `aNamedLineThatCouldBeEitherStopsTheImport`.

## The rule that replaced those fixes

**What they left.** A product that had the named label and was a sum by chance was left out, as in `Advil,4`, `Bayer,5`, `Total,9`, `Zinc,1`. A subtotal such as `Total,all,77`, which is no sum, was saved as a row. Each fix had guessed between two readings of the same bytes.

**Fix.** `--total` leaves out a line that has an id only if that id is the label, it adds up, and it ends its table. Every other line that has an id and the label stops the import. So does a line whose label comes again before the next row, since a product may stand just above the real total. The rules for counts, dashes and brands are gone.

| also weighed | why not |
| --- | --- |
| Leave out a subtotal if the last total adds up without it. | A small product hides within that total's tolerance, and a stream would have to hold back all the rows between. |
| Keep a line whose id looks like the others. | `all` looks like `oak`. |

**Cost.** Subtotals that have an id, and totals that have a count as their id, must be taken out of the file. So must a total that has an id, if a row has its label as a value, such as a brand.

A last line that has the named id and adds up is left out even if it was meant as a product. The flag says exactly that such a line is a total, and without the flag the import stops there.

**Test.** `TotalLinesTest.aNamedLineThatCouldBeEitherStopsTheImport` has the three cases that were expected to fail, and three new ones. All six failed without the fix. Four tests that required one of the two readings now require the refusal, and the brand's rows must import whole in the way that it recommends.

## The end of `--total`

That rule still dropped a last product that had the named id and added up. Now [a guess may only stop the import](../import-guesses.md): `--total` is gone, and no line is left out, with or without an id. `TotalLinesTest.aTotalWithoutAnIdIsNotLeftOutEither` failed before that.
