# CLI-38: a line of totals was imported as a row

**Found by** a model that imported a spreadsheet with `--upsert`.

**How it showed.** The last line, `Total,,,1310.74,1512,,`, became a product. The import made a remark, and exited 0.

**Cause.** A total was known only by lacking words where the row before it had some. A patch may lack them too, so patches and upserts were not looked at. The rule also missed tables of numbers alone, a line cut short, a last row with an empty title, and any label but an English one.

**Fix.** `TotalLines` adds up each column, which is evidence however the rows are saved. The first fixes left a line out if [enough signs agreed](IMPORT-4.md). But `soma,30.75` under 10.25 and 20.50 has all the signs and may be a product, so no threshold is right. A line with an id is now left out only if `--total` names it and [it adds up](IMPORT-12.md). Otherwise the import stops at:

- a known label as the id, with a sum or with no words of its own;
- a sum of several numbers whose id has such a label as a word, as in `Total EUR`, which a tester found missing;
- a sum of several numbers under another label, if it is the last line with numbers, unless it has all the rows' words, an id like theirs and a sum of one or two digits;
- such a sum further up, if it lacks the rows' words, and its id or its three digits set it apart.

`--no-totals` says that these are rows. `--format csv` no longer does, since a script that always passes it would get totals as rows. A stream holds back a line that is suspect if it is the last: it used to save that line, and then stop.

**Cost.** A table that ends in `Total` needs `--total Total`, where it needed nothing. A table such as `oak,1`, `ash,2`, `elm,3` needs `--no-totals`, and in a stream that last line waits for the next.

| also weighed | why not |
| --- | --- |
| Leave out every labelled line of numbers. | It would drop a patch of a product called Total, and the word "sum" from a table of word counts. |
| Trust the sum under any label. | In a short file of stock, 1, 2 and 3 are usual. |

**Test.** `TotalLinesTest`. Two of its cases came from importing 193 generated variants of three tables: a label in the last column, and sums with exponents.

**The limit.** A total is still a row if none of these holds, as in `oak,Oak,1`, `ash,Ash,2`, `jumlah,Semua,3`. Any line can be some spreadsheet's count or average under a label that we do not know, so the only rule that never misreads refuses every table of numbers. `aTotalThatLooksJustLikeARowIsNotImported` is expected to fail.

**Checked again** by another model, and two parts fell. A last line now also stops the import if it holds the means of the columns, or if it is a sum of any size under an id in mixed case where no row had one. That covers `Average,,4.5` and `Jumlah,Semua,3`, and `aLastLineThatAddsUpUnderAnIdUnlikeTheOthersStopsTheImport` failed without it. What is left has the bytes of `oak,Oak,1`, `ash,Ash,2`, `elm,Elm,3` but for the spelling of two words, or holds numbers that follow from no others.

**Since then,** [a guess may only stop the import](../import-guesses.md). `--total` is gone, and the checks that stop are frozen. The rest has no fix, and [the manual](../../docs/import.md#what-it-cannot-tell) states it.
