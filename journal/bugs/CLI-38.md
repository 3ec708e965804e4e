# CLI-38: a line of totals was imported as a row

**Found by** a model that imported a spreadsheet with `--upsert`.

**How it showed.** The last line, `Total,,,1310.74,1512,,`, became a product. The import made a remark, and exited 0.

**Cause.** A total was known only by lacking words where the row before it had some. A patch may lack them too, so patches and upserts were not looked at. The rule also missed tables of numbers alone, a line cut short, a last row with an empty title, and any label but an English one.

**Fix.** `TotalLines` adds up each column, which is evidence however the rows are saved. A labelled line is left out if [its sums and its form agree](IMPORT-4.md), and otherwise the import stops and names it. It also stops at a sum under an unknown label, if that line is unlike the rows: it lacks their words, its id lacks their digits, or it is the last line and has only the sum of three or more numbers.

| also weighed | why not |
| --- | --- |
| Leave out every labelled line of numbers. | It would drop a patch of a product called Total, and the word "sum" from a table of word counts. |
| Trust the sum under any label. | In a short file of stock, 1, 2 and 3 are usual. |

**Test.** `TotalLinesTest`. Two of its cases came from importing 193 generated variants of three tables: a label in the last column, and sums with exponents.

**What is left.** A total is still a row if it looks just like one, as in `oak,1`, `ash,2`, `Jumlah,3`. That has the same form as a third product with a stock of 3, so only a refusal of both could catch it. So is one with no sum, and either other words or no empty cell. With a known label as its id, it gets a remark. `aTotalThatLooksJustLikeARowIsNotImported` is expected to fail.
