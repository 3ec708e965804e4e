# CLI-35: JSON rows with a field let the others erase it

**Found by** a model that tried other examples of [CLI-32](CLI-32.md), on real processes.

**How it showed.** A catalogue in JSON had 50 known products without `stock`, and one new product with it. The import erased the stock of all 50, made no remark and exited 0. A row's first stock was also erased if it arrived between the look-up and the row's batch.

**Cause.** A key of any one whole row counted as a column of the whole input. And the look-up and the write were two steps.

**Fix.** An import erases a value only if the row or `--clear` names its field. `ErasureCheck` refuses a row that leaves out a stored value. `UnnamedFields` sends every row as an upsert, which keeps a value that comes later. Only `--replace` and `--clear '*'` send rows whole.

| also weighed | why not |
| --- | --- |
| Let as many rows lose a field as name it. | This was the first fix, meant to spare nightly imports a flag. A file with stock on half its rows erased the rest's. That file and the end of a sale have the same bytes, so no margin can tell them apart. |
| Refuse nothing, and always upsert. | A feed that ends a discount by leaving its key out would keep that discount, without a word. |
| Upsert only the rows that leave out a known field. | This was the second fix, meant to spare the query nodes from building every import's indexes. It still erased a value whose field was added while the batch was under way, one in a collection that the file had just created, and one that another feed wrote to the same draft. A repeated id also erased fields that only other ids named. |
| Guard each row with `_if`. | No filter can ask whether a text or a vector exists, and a line that fails its condition is dropped silently. |

**Tests.** In `ImportErasureTest`, `norDoAllTheOtherRows` has one row of 1,101 that leaves the field out, and `aFirstValueThatArrivesAfterTheLookUpIsKept` lets another feed overtake the batch in a proxy. The four tests after it do so for what the second fix left.

**Cost.** A feed that drops optional keys needs `--clear`, or nulls. With `--clear`, each batch costs a status call. 200,000 rows of 30 words took a node 4.9 and 9.6 CPU-seconds as whole rows, and 26 and 32 as upserts. They settled after 41 and 43 s, against 39 and 54. These are two runs each, on a very busy machine.

A later measure had 50,000 rows of uneven length, in three alternating rounds of a first and a second import, on a busy machine. Whole rows took 5.1 to 7.6 s, and upserts 8.3 to 10.5. Once warm, the node spent 0.5 CPU-seconds against 4.0 to 5.7. Just after the import, the collection took 14 MB against 24 to 48.
