# IMPORT-7: a product was left out as a total, though its price was no sum

**Found by** a model that tested the fixes of `import` on real processes, before their release.

**How it showed.** `soma,,9,19.99`, after stocks of 4 and 5, was left out with a remark. The import exited 0.

**Cause.** In a line that lacked the words of the rows, [one sum was enough](IMPORT-4.md), whatever its other numbers were.

**Fix.** A line whose id is a label is left out only if all its numbers are sums. Otherwise the import stops, and names it.

**Cost.** A true total that also has an average stops the import.

**Test.** `TotalLinesTest.noLineThatCouldBeARowIsLeftOut`.
