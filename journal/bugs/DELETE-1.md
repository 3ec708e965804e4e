# DELETE-1: a delete whose filter had no condition deleted every row

**Found by** a model that used 0.6.0 as a marketplace would.

**How it showed.** `{"filter": [{"all": []}]}` deleted all 100 rows, where `{"filter": []}` got 400.

**Cause.** Only the outermost list had to have something in it. A program that wraps its conditions in `all`, and has none by a slip, passed that check.

**Fix.** `WriteFilters` judges the filters of a delete and of `_if` alike. Any empty `all` or `any` is refused, even beside a real condition, since the part that went missing would have narrowed the delete. An empty `in`, or a range whose ends are swapped, is a condition that no row passes. It is refused only if it makes the whole filter pass every row, as in "delete all that are not in this list".

| also weighed | why not |
| --- | --- |
| Refuse every empty `in`. | "Delete these brands", with none today, is an ordinary call and deletes nothing. |
| Refuse a delete that matches every row. | A real condition may, and the same call would be refused or not by the data. |
| Find every filter that all rows pass. | `exists` true or false is how to delete all rows on purpose. |

A `_revision` of `null` was the same slip in another guard: the line passed unchecked. It is refused too. Lines that were saved with either still read as they did.

**Test.** `WriteFiltersTest`.
