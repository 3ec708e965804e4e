# IMPORT-4: products were left out as lines of totals

**Found by** a model that tested the fix of [CLI-38](CLI-38.md) on real processes, before its release.

**How it showed.** Products of the brand Total, the id `soma` and the id `Colgate Total` were each left out with a remark, and the import exited 0. With `--replace`, that deleted them. `--format csv` did not help.

**Cause.** A label and one cell near its column's sum were enough. That cell could be the id, the sum could be of one number, and every other column could contradict it.

**Fix.** A line is left out only if it has no id of its own, no words but its label, and the sum of several numbers. It must also lack words that every row had, or have nothing but sums, with three digits other than 0 among them. With less evidence the import stops, and `--format csv` makes the line a row.

**Cost.** Some true totals now stop the import: one of a single row, one that does not add up, and a group's `Elm Total`.

**Test.** In `TotalLinesTest`, `noLineThatCouldBeARowIsLeftOut` and `rowsThatAreOnlyCalledSoAreKept`.
