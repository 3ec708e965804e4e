# `import` put values in the wrong field

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** A patch of `Price ($)` overwrote the price in euros. `_id` was taken for `--id id`. `H&M;Zara` stayed one tag. A column `_PATCH` became a field, so each line replaced its row.

**Cause.** Columns with one key were numbered by their place in that day's file. Anything between `&` and `;` counted as an entity. The keys of a line matched only in small letters, unlike every other column.

**Fix.** With [`Closeness`](CLI-4.md), such columns get their symbols' names, `price_euro` and `price_dollar`, and find those fields again alone or in any order. Two currencies never share a field within one import. The id's column is never renumbered. Only a real entity keeps its semicolon. `_PATCH` is refused: to obey it would start deleting rows for someone who has a field called `_Delete`.

A collection that has only `price` takes `Price ($)` on one day and `Price (€)` on the next. A field has no currency, so the importer cannot tell that from the same file again, and to refuse it would stop every nightly import of such a column. Each value is saved as written, and the import now names the column and its field in a remark (`aCurrencyThatItsFieldDoesNotNameIsRemarkedOn`). To refuse only a change would need a unit in the field's definition, which is a feature.

**Test.** `MisreadsTest`: `aColumnFindsItsFieldWithoutItsNamesake`, `twoCurrenciesDoNotShareAField`, `aMiswrittenKeyIsNotTakenForAField` and `onlyAnEntitysSemicolonSeparatesNothing` all failed without the fix. `ExportsTest` had asked for `preis` and `preis_2`, and now asks for the new names.

**Cost.** A collection with the old names needs `--rename`, and the import says so.
