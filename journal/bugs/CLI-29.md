# The fix of CLI-27 let joined tables through that CLI-26's had refused

**Found by** a model that tested the clients, while 0.5.0 was being made.

**How it showed.** Under `sku,product_name,brand_name`, a second header `SKU,Brand Name,Product Name` was saved as a row, and the rows below it filled the wrong fields. So was `brand,id,material,finish` under `id,title,brand,colour`. In text, `<sup>1</sup>25` was saved as `125`, `10<sup>-3</sup>` as `10-3`, and `<del>25</del><ins>19</ins>` as `2519`.

**Cause.** [CLI-27](CLI-27.md) put its test for a header in the place of [CLI-26](CLI-26.md)'s, and compared names by case alone. It marked only the start of raised text.

**Fix.** `HeaderNames` counts the columns that a line names, whatever their case and punctuation. Several make a header if they are most of its cells or include the id's, and so does the id's exact name in its place. `Markup` marks both edges of raised, lowered, small, struck and inserted text, and no number runs across one.

| also weighed | why not |
| --- | --- |
| Any two names make a header. | It refuses ordinary rows: a Shopify product with the options `Title` and `Type`, or `en,de` in a table of translations. |
| Both earlier tests as they were. | They refuse `jakarta,ID,id` under `id,country,language`, and a `County` in the state `ID` beside a column `county`. So the id's name counts once, and for no more than another's where the line's id starts with a digit. |
| No number runs across any tag. | `<i>20</i><i>24</i>` shows as 2024. |

**Test.** `MisreadsTest.aJoinedHeaderIsKnownHoweverItIsSpelled` and `neitherEdgeOfTextThatIsSetApartJoinsNumbers`: six cases of each failed without the fix. `aRowMayHaveColumnsNamesAsValues` has the ordinary rows. 196 variants of three CSV files read as before.

**Cost.** Checking 600,000 rows took 4.3 s against 3.5, as medians of three runs on a busy machine that ranged from 3.4 to 5.0. A row with the values `ID` and another column's name, and an id that starts with no digit, needs `--format csv`.

**What was left,** as a known issue of 0.5.0. A header that shares only the id's name in another place or case, or at most half of the other names, could not be told from a row. The argument was that such a file is also a valid table with that row, so that no rule can be right for both.

**Verdict,** by a model that had not written that argument: it stands, but for fewer files than it claimed.

- It stands at its core. `cat` leaves no mark, so two joined tables have the same bytes as one table with one more row. If every column holds words, any line may be a header, and the only rule that never misreads refuses every such table.
- It overlooked that a refusal need not be right for both readings. It is enough that the refused row is rare and has a way on, which `--format csv` is. The test's own example, `sku,maker,title`, is such a case: hardly any product has the id `sku`.

So `HeaderNames` now also knows the names that catalogues usually have. It refuses a line whose id is a name for ids and that has one more name, and a line that is mostly names, among them its id and a name for ids. Six more headers of `aJoinedHeaderIsKnownHoweverItIsSpelled` are refused by that, and `aRowMayHaveColumnsNamesAsValues` has four more rows that are not.

To judge a line by how unlike its neighbours it is, such as an id without a digit, was weighed. It refuses `giftcard` among numbered products, and the answer would depend on the order of the rows.

The rest is a limit, stated in [the manual](../../docs/import.md#what-it-cannot-tell). `aJoinedHeaderThatSharesFewNamesIsKnownToo` stays as its test, with `article,maker,title` in place of the example that is now refused.

**Checked again** by another model, and a part fell. Both rules looked only at the line itself, but the lines around it are evidence too. `ColumnKinds` refuses a line of words across a column that held only numbers, if the next line also has words there, and a number in a column that held only words. That needs no names, so it works in any language: see `aJoinedHeaderIsKnownByTheNumbersThatMoveBelowIt`. Past its first rows, a stream has saved the header as a row by then, and the error says so. The core stands: where the columns keep their kinds, nothing but the names differs from one table.

**Checked a third time,** after a tester got two headers past `ColumnKinds`. It looked only at the next line, so an empty price there hid the move, and so did one title `1984` above. It now takes each column's first value below the line, and the kind that most of its values had. It also refuses a line without digits that has words in every column that always had digits, if it has a column's name, or if those are two and one is a field of numbers in three rows. The ids are usually one of them, so this needs no column to move, and a stream stops before it saves that line. `orByBeingWordsWhereTheRowsHaveNumbers` and two more cases of the test above failed without it. At first any two columns with digits were enough, which refused `nintendo-switch,Nintendo Switch` under `playstation-5,PlayStation 5`: see `digitsInIdsAndTitlesAreNoSignOfAHeader`. The cost is that `hat,Hat,S` under three rows like `A-1,Boot,42` needs `--format csv`. What is left are tables without such columns, where no numbers move.

That narrowing also lost two tables that had been refused, each with a single row above the second header, such as `tuote,koodi,koko` under `oak,42,1`. They are expected failures, in `soIsOneBelowASingleRowOfNumbers`.
