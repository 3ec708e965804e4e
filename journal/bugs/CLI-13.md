# Four more misreads: an operator, inline tags, columns and a stray quote

**Found by** models that tested the importer and the command line. The last two were known from [the importer's design](../import.md).

**How it showed.** `delete --filter 'brand<>Elm'` deleted the brands that sort below `>Elm`. `A <b>solid</b> table` in XML lost a word to another field. An object of columns was read as rows. A stray quote joined rows, with only a warning.

**Cause.** Each took the first reading that parsed.

**Fix.** An operator that is followed by `<`, `>` or `=` is refused. Formatting tags amid an element's text are part of that text. At first that was any tag that HTML has, and a model that tested the fix got a stock of 714 from `7<time>14</time>`. An object whose keys are columns' names, such as `title` or `brand`, is refused unless `--rows` names it. Columns with unusual names cannot be told from ids, and still get only the remark that says how the object was read. A quote that joins lines which each look like a row is refused, unless `--format csv` is given.

**Test.** `CommandOutcomesTest.anOperatorThatFiltersLackIsNotTakenForPartOfTheValue`, and in `MisreadsTest` `anElementWithInlineTagsKeepsAllItsWords`, `columnsThatLookLikeKeyedRowsAreRefused` and `aQuoteThatSwallowsRowsIsRefusedUnlessTheFormatIsNamed`. All failed without the fix.

**Cost.** A filter's value that starts with an operator needs a space before it.

## Columns with unusual names

Those still became one row for each column. Now [a guess may only stop the import](../import-guesses.md): an object's keys are ids only if `--rows` names it, and the list of columns' names is gone. See `GuessesTest.keysAreIdsOnlyOnTheUsersWord`.
