# IMPORT-17: a note beside a total is saved as a row

**Found by** a model that tested the fix of [IMPORT-15](IMPORT-15.md). Rank 1. Fixed in part.

**How it showed.** In a table of `id,title,price`, each of these saved a note as a product and exited 0:

- `Items listed,,2` below `,Total,30.75`, with no flags. 367849ef refused that file, since the total has no id.
- `Prices include VAT,,` above `Total,,30.75`, with `--total Total`.
- `Printed on,3 May,` below `,Q1 Total,30.75`, with `--total "Q1 Total"`.

**Cause.** Any digit in a column where the total had one proved a line to be a row, even if the total's digit was in its label. The line above a total was not looked at.

**Fix.** A line just above or below a total stops the import if it has no words but its id, and lacks a cell that every earlier row has. A total's label no longer counts as a number.

**Cost.** A real row of that form cannot stand beside a total. A column that earlier rows left empty does not count, so tables with optional columns import as before.

**Test.** In `TotalLinesTest`: `aNoteBelowATotalIsNoRow`, `aNoteAboveATotalIsNoRow` and `aDigitInItsLabelIsNoNumberOfATotal`. `rowsBesideATotalMayHaveEmptyCells` guards ordinary files.

**Still open.** A note is saved if it has the form of a row, as `Items,in all,2` has, or if it does not touch the total. Only its meaning tells it from a product, and refusing every line beside a total would refuse every table that has subtotals. `aNoteThatHasTheFormOfARowStopsTheImport` is expected to fail. A stream may also have saved a note before the total below it stops the import.

**Not changed.** With `--total Total --total "Grand Total"`, a product `Total,Cereal,9` that is the sum of the rows above it and stands just above `,Grand Total,18` is left out, with a remark. That is what the manual says of `--total`.

## Since no total is left out

Now [a guess may only stop the import](../import-guesses.md), so every file above stops at its total, and the checks for notes beside one are gone. What remains has no fix: `Items,in all,2` could be a product. [The manual](../../docs/import.md#what-it-cannot-tell) says so, and `aNoteThatHasTheFormOfARowIsNotImported` is expected to fail.
