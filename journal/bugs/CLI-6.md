# Five ways to misread a file in silence

**Found by** a model that tested the clients, the command line and engines.

**How it showed.** Each file below gave wrong rows, with exit code 0.

**Cause.** Each is a guess that was never checked against the rest of the input.

| input | what went wrong | now |
| --- | --- | --- |
| `a,TV,1,299,` under four columns | Empty cells past the header were dropped, so the price was 1. | All rows must be as wide as the first. |
| A patch with `"offer": null` | No field is called `offer`, so nothing was removed. | It removes every field within `offer`. |
| `data.items` and `deleted.items` | Rows were known by their last name alone. | `RowPlace` refuses a second place, in JSON and XML, unless `--rows` says which. |
| Shopify's `Price / International` | A list of names said which columns are a variant's. | Any column that a later variant fills is a variant's, but for images and the product's usual ones. |
| `1.250` after `12,50`, late in a pipe | The first 10,000 rows settled the decimal mark for good. | `Guesses` learns from every clear value, and stops if one shows an earlier guess to be wrong. Dates too. |

**Fix.** As in the table.

The first version of two of these fixes was wrong, as a model that was asked to break them showed. A null for `Sale Price` also removed `sale_price_end`, because the keys of an object with a space in its name get fields without a dot. That lost confirmed values. Only a dot now counts, and the unclear case is refused. And every column that began with `Price` was taken for a variant's, so a product's `Price tier` reached one variant. `butNoFieldThatOnlyBeginsAlike` and `everyVariantHasWhatItsProductSays` show them.

**Test.** The tests of `MisreadsTest` from `aRowThatASeparatorHasShiftedIsRefused` to `aValueThatShowsAnEarlierGuessWrongStopsAStream`. Every case failed without the fix.

**Cost.** A file in which only some rows end with a separator is refused, as is `1.250` in a column that has both marks. A number with a mark is parsed once more, which was not timed.
