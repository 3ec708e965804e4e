# CLI-35: one JSON row with a field let all the others erase it

**Found by** a model that tried other examples of [CLI-32](CLI-32.md), on real processes.

**How it showed.** A catalogue in JSON had 50 known products without `stock`, and one new product with it. The import erased the stock of all 50, made no remark and exited 0.

**Cause.** A key of any one whole row counted as a column of the whole input.

**Fix.** Each row speaks only for itself. Among the stored rows that an input replaces, no more may lose a field's value by leaving it out than name that field. CLI-32 is the case in which none names it. A loss that is allowed gets a remark.

| also weighed | why not |
| --- | --- |
| Refuse every row that leaves out a stored value. | That is also how JSON ends a discount. Most nightly imports would need `--clear`. |
| Let any one known row with the field speak for all. | The same bug, with a known product in place of the new one. |
| Require a share of all rows to have the key. | A discount on one product in a thousand is ordinary. |
| Count new rows too. | A large delivery of new products would let the known ones lose their stock. |

**Tests.** In `ImportErasureTest`, `oneJsonRowWithTheFieldDoesNotLetAllOthersEraseIt` was expected to fail. The tests after it have many new rows, a few known ones, a repeated id, XML, nulls, and an optional field that moves, in a file and in a stream.

**What it cannot tell.** A file that keeps a field on half of its rows and leaves it out of the rest looks like the end of a sale, and passes with the remark. Past its first rows, a stream counts the rows that it has saved, new ones too. Otherwise it could not take back a discount that it had given itself. An id that is repeated counts once in each look-up.

**Cost.** An input with optional keys now costs one search for each thousand rows. One that ends most of a field's values needs `--clear`, or nulls.
