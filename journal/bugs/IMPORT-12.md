# IMPORT-12: `--total` left out a product with that id

**Found by** a model that tested the fix of [CLI-38](CLI-38.md), before its release. Rank 1.

**How it showed.** `--total Total` left out `Total,Cereal,3.5,70`, called it a sum of the others, and exited 0. With `--replace`, that deleted the product.

**Cause.** The label alone decided, although a file can have both a product and a line of totals with that id.

**Fix.** A named line that has an id is left out only if it holds a sum or the means of the rows above it. Otherwise the import stops. [IMPORT-14](IMPORT-14.md) has the rule for a product that is a sum by chance. A refusal recommends `--total` only for a line that it would leave out.

**Cost.** A total that does not add up, or that stands above its rows, must be taken out of the file.

**Test.** `TotalLinesTest.aRowWhoseIdIsTheNamedLabelStopsTheImport`. Its cases failed without the fix.
