# CLI-35: one JSON row with a field lets all the others erase it

**Found by** a model that tried other examples of [CLI-32](CLI-32.md), on real processes. It is open.

**How it showed.** A catalogue in JSON had 50 known products without `stock`, and one new product with it. The import erased the stock of all 50, made no remark and exited 0.

**Cause.** A key of any one whole row counts as a column of the whole input.

**Why it is open.** Leaving a key out is also how JSON says that a product has lost its discount. Refusing every such row would be safe, but most nightly imports would then need `--clear`. A share of rows above which a key counts would be a guess.

**Test.** `ImportErasureTest.oneJsonRowWithTheFieldDoesNotLetAllOthersEraseIt` is expected to fail.
