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

**Cost.** Checking 600,000 rows took 4.3 s against 3.5, as medians of three runs on a busy machine that ranged from 3.4 to 5.0. A row with the values `ID` and another column's name, and an id that starts with no digit, needs `--format csv`. A header that shares only the id's name in another place or case, or at most half of the other names, still cannot be told from a row. Such a file is also a valid table with that row, so no rule can be right for both: `aJoinedHeaderThatSharesFewNamesIsKnownToo` is expected to fail.
