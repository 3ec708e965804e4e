# IMPORT-16: a total whose label was written in another way became a row

**Found by** a model that tested `import`.

**How it showed.** With `--total Total`, a line such as `TOTAL,-,1368`, which is no sum, was saved as a row. So were `Total:` and `Total` with a no-break space after it.

**Cause.** `--total` was compared with a cell exactly. The known labels were compared in any case and without a colon, but not without a no-break space.

**Fix.** `TotalLines.asLabel` is the one form in which labels are compared: in lower case, and without the spaces and marks around it. A line that has an id and a named label in any spelling stops the import, by [the rule for named lines](IMPORT-14.md). It is left out by its id only if `--total` spells that id exactly, since `total` may be a product beside `Total`.

**Cost.** A row with a cell such as `total` or `(Total)` now stops an import that has `--total Total`. An id such as `_total` is now a known label, and may need `--no-totals`.

**Test.** In `TotalLinesTest`, `aNamedLabelCountsHoweverItIsWritten` and `aKnownLabelCountsHoweverItIsWritten`. All nine cases failed without the fix.
